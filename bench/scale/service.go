package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/bench/internal/fleet"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/generated"
)

const (
	checkoutPath = "/checkout"
	// sitePath is an operation of the checkout service that calls nothing, so it follows the weight.
	sitePath        = "/site"
	requestTimeout  = 15 * time.Second
	maxResponseSize = 4096
)

// service is one instance of a generated service. It uses stock drivers and never retries.
type service struct {
	*generated.Handler
	deployment *deployment
	host       *host
	transport  http.RoundTripper
	tracer     trace.Tracer
	databases  map[string]*pgxpool.Pool
	caches     map[string]*redis.Client
}

// request is an incoming call.
type request struct {
	*service
	query, baggage string
}

type operationHandler func(ctx context.Context, r request) (answer string, err error)

// globalSource is a rand.Source that is safe for concurrent use.
type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

// runServices serves each service of h on its own listener until ctx ends.
func runServices(ctx context.Context, d *deployment, h *host) error {
	newTracer, stopTracing, err := startTracing(ctx, d, h)
	if err != nil {
		return err
	}
	defer stopTracing()
	transport := newTransport()
	transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: h.FormatAddress(fleet.EgressPort)})
	defer transport.CloseIdleConnections()
	servers, ctx := errgroup.WithContext(ctx)
	for index, handler := range h.services {
		s := &service{Handler: handler, deployment: d, host: h, transport: transport, tracer: newTracer(handler.Node)}
		servers.Go(func() error { return s.serveRequests(ctx, h.FormatAddress(firstServicePort+index)) })
	}
	return servers.Wait()
}

func newTransport() *http.Transport {
	return &http.Transport{
		MaxIdleConnsPerHost: 2048, IdleConnTimeout: time.Minute, DisableCompression: true, DialContext: (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
	}
}

func (s *service) serveRequests(ctx context.Context, address string) error {
	defer s.closeStores()
	if err := s.openStores(ctx); err != nil {
		return err
	}
	server := &http.Server{Addr: address, Handler: s.buildRoutes(), ReadHeaderTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *service) buildRoutes() http.Handler {
	mux, workload := http.NewServeMux(), s.deployment.workload
	// share is the route's share of the requests at the ingress.
	addRoute := func(method, path string, share float64, handle operationHandler) {
		mux.Handle(method+" "+path, s.buildHandler(method, path, share*s.deployment.RequestRate, handle))
	}
	addRoute(http.MethodGet, "/call", 0, func(ctx context.Context, r request) (string, error) { return "", r.runSteps(ctx) })
	if s.Handler == workload.Checkout {
		addRoute(http.MethodPost, checkoutPath, workload.CheckoutShare, runCheckout)
		addRoute(http.MethodGet, sitePath, 0, func(context.Context, request) (string, error) { return "", nil })
	}
	for _, database := range workload.Databases {
		switch path := "/" + database.Name; s.Handler {
		case database.Entry:
			addRoute(http.MethodGet, path, database.ReadShare, func(ctx context.Context, r request) (string, error) {
				if err := r.runSteps(ctx); err != nil {
					return "", err
				}
				return r.callService(ctx, http.MethodGet, database.Owner.Node, path)
			})
			addRoute(http.MethodPost, path, database.WriteShare, func(ctx context.Context, r request) (string, error) {
				return r.callService(ctx, http.MethodPost, database.Owner.Node, path)
			})
		case database.Owner:
			addRoute(http.MethodGet, path, 0, func(ctx context.Context, r request) (string, error) { return r.readCounter(ctx, database) })
			addRoute(http.MethodPost, path, 0, func(ctx context.Context, r request) (string, error) { return r.writeCounter(ctx, database) })
		}
	}
	return mux
}

func (s *service) buildHandler(method, path string, ingressRate float64, handle operationHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, incoming *http.Request) {
		// A client that disconnects does not interrupt a write between its commit and its invalidation.
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		ctx, span := s.startServerSpan(ctx, incoming.Header, method, path, ingressRate)
		defer span.End()
		writer.Header().Set(estate.SiteHeader, string(s.host.Site))
		answer, err := handle(ctx, request{s, incoming.URL.RawQuery, incoming.Header.Get("Baggage")})
		if err != nil {
			http.Error(writer, fmt.Sprintf("%s: %v", s.Node, err), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/plain")
		_, _ = io.WriteString(writer, answer) // The client may have disconnected.
	}
}

// runSteps makes the calls of the service's call tree, stage by stage.
func (r request) runSteps(ctx context.Context) error {
	random := rand.New(globalSource{})
	var stage []generated.Step
	for _, step := range r.Steps {
		for range step.DrawCallCount(random) {
			if !step.JoinsStage {
				if err := r.runStage(ctx, stage); err != nil {
					return err
				}
				stage = stage[:0]
			}
			stage = append(stage, step)
		}
	}
	return r.runStage(ctx, stage)
}

func (r request) runStage(ctx context.Context, stage []generated.Step) error {
	if len(stage) == 0 {
		return nil
	}
	var others errgroup.Group
	for _, step := range stage[1:] {
		others.Go(func() error { return r.callNode(ctx, step.Target) })
	}
	return errors.Join(r.callNode(ctx, stage[0].Target), others.Wait())
}

// callNode waits also for an asynchronous step, so that every error reaches the client.
func (r request) callNode(ctx context.Context, target *generated.Handler) (err error) {
	switch {
	case target.IsDatabase():
		err = r.readItem(ctx, r.databases[target.Node])
	case target.IsCache():
		err = r.callCache(ctx, target.Node, "EXISTS", r.query).Err()
	default:
		_, err = r.callService(ctx, http.MethodGet, target.Node, "/call")
	}
	return err
}

func (r request) callService(ctx context.Context, method, name, path string) (string, error) {
	ctx, span := r.startClientSpan(ctx, method, "http.request.method", method, "server.address", name)
	defer span.End()
	outgoing, err := http.NewRequestWithContext(ctx, method, "http://"+name+path+"?"+r.query, nil)
	if err != nil {
		return "", err
	}
	outgoing.Header.Set("Baggage", r.baggage)
	propagation.TraceContext{}.Inject(ctx, propagation.HeaderCarrier(outgoing.Header))
	answer, _, err := fetchAnswer(r.transport, outgoing)
	return answer, err
}

// fetchAnswer returns the body and the site of a response with status 200.
func fetchAnswer(transport http.RoundTripper, outgoing *http.Request) (answer, site string, err error) {
	response, err := transport.RoundTrip(outgoing)
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, strings.TrimSpace(string(body)))
	}
	return string(body), response.Header.Get(estate.SiteHeader), err
}
