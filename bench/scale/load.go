package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os/signal"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/proxy/routing"
)

const (
	// keyCount is the number of counters that each load generator has in each database.
	keyCount = 1000
	// hostProbeInterval is the time between two writes of a load generator that has a host of its own.
	hostProbeInterval = time.Second
	pollInterval      = 500 * time.Millisecond
	// A generator fails a request, as a load balancer would, if its database has maxBacklog of its requests
	// open through that site's ingress. A cut link would otherwise exhaust the hosts' file descriptors.
	maxBacklog          = 1500 * time.Millisecond
	minOpenRequestLimit = 8
)

// loadGenerator sends its share of the requests.
type loadGenerator struct {
	*deployment
	*recorder
	drawIngress func() *host
}

// runLoad sends requests until ctx or the duration ends. Each goes to a random ingress of either site,
// and after SIGUSR1 of the target site. With a host, all go to its proxy, as do probes of one database.
func runLoad(ctx context.Context, d *deployment, o options) (err error) {
	if o.generatorCount < 1 || o.generatorIndex < 0 || !(o.requestRate >= 0) {
		return fmt.Errorf("--count, --index and --rate are %d, %d and %g, expected at least 1, 0 and 0", o.generatorCount, o.generatorIndex, o.requestRate)
	}
	targetHosts := d.listHosts(lab.Ridge, roleServices)
	allHosts := slices.Concat(d.listHosts(lab.North, roleServices), targetHosts)
	if o.site != "" {
		if allHosts = d.listHosts(domain.Site(o.site), roleServices); len(allHosts) == 0 {
			return fmt.Errorf("--site is %q, expected one of %v", o.site, sites)
		}
	}
	if o.hostAddress != "" {
		h, err := d.findHost(o.hostAddress)
		if err != nil {
			return err
		}
		targetHosts, allHosts = []*host{h}, []*host{h}
	}
	redirection, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	defer stop()
	g := &loadGenerator{deployment: d, drawIngress: func() *host {
		hosts := allHosts
		if redirection.Err() != nil {
			hosts = targetHosts
		}
		return hosts[rand.IntN(len(hosts))]
	}}
	if g.recorder, err = startRecorder(o.outputDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.Close()) }()
	if err := g.waitForRoutes(ctx); err != nil {
		return err
	}
	slog.Info("every route answers; starting the load", "client_id", g.clientID)
	ctx, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	var schedules sync.WaitGroup
	defer schedules.Wait()
	if o.hostAddress != "" {
		runProbes, err := g.startWriteProbes(ctx, 0, d.formatResourceURL(allHosts[0], generated.CheckoutDatabase), 1, hostProbeInterval)
		if err != nil {
			return err
		}
		schedules.Go(func() { runProbes(ctx) })
	}
	schedules.Go(func() { g.probeSite(ctx, max(time.Millisecond, o.siteProbeInterval)) })
	g.sendRequests(ctx, rand.New(rand.NewPCG(d.Seed, uint64(o.generatorIndex))),
		cmp.Or(o.requestRate, d.RequestRate)/float64(o.generatorCount), max(0, o.rampDuration))
	return nil
}

// waitUntil calls check until it returns nil, and logs every 20th failure.
func waitUntil(ctx context.Context, check func() error) error {
	attemptCount := 0
	return clock.WaitUntil(ctx, pollInterval, func() error {
		err := check()
		attemptCount++
		if err != nil && attemptCount%20 == 0 {
			slog.Info("still waiting", "error", fmt.Sprintf("%.400v", err))
		}
		return err
	})
}

func (g *loadGenerator) waitForRoutes(ctx context.Context) error {
	var reads errgroup.Group
	reads.SetLimit(1 + len(g.workload.Databases)/32)
	for _, database := range g.workload.Databases {
		reads.Go(func() error {
			return waitUntil(ctx, func() error {
				ctx, cancel := context.WithTimeout(ctx, operationTimeout)
				defer cancel()
				_, err := g.sendRequest(ctx, &operation{}, g.drawIngress(), "/"+database.Name+"?0.0.0", "warm-up")
				return err
			})
		})
	}
	return reads.Wait()
}

// sendRequests has Poisson arrivals, and Zipf-distributed databases and keys. Each key is one session.
func (g *loadGenerator) sendRequests(ctx context.Context, random *rand.Rand, requestRate float64, rampDuration time.Duration) {
	keys := rand.NewZipf(random, 1.1, 20, keyCount-1)
	routes, cumulativeShares, total := []operation{{Kind: kindCheckout}}, []float64{g.CheckoutShare}, g.CheckoutShare
	for index, database := range g.workload.Databases {
		routes = append(routes, operation{Kind: kindRead, Database: uint16(index)}, operation{Kind: kindWrite, Database: uint16(index)})
		cumulativeShares = append(cumulativeShares, total+database.ReadShare, total+database.ReadShare+database.WriteShare)
		total = cumulativeShares[len(routes)-1]
	}
	openCounts := make([][2]atomic.Int32, len(g.workload.Databases))
	var elapsed time.Duration
	g.runSchedule(ctx, func() (operation, time.Duration) {
		o := routes[sort.SearchFloat64s(cumulativeShares, random.Float64()*total)]
		o.Key = int32(keys.Uint64())
		rampFactor := min(1, 0.05+float64(elapsed+1)/float64(rampDuration))
		interval := time.Duration(random.ExpFloat64() / (rampFactor * requestRate) * float64(time.Second))
		elapsed += interval
		return o, interval
	}, func(ctx context.Context, o *operation, query string) (string, error) {
		path := checkoutPath
		if o.Kind != kindCheckout {
			path = "/" + g.resourceNames[o.Database]
		}
		ingress := g.drawIngress()
		openCount := &openCounts[o.Database][slices.Index(sites, ingress.Site)]
		defer openCount.Add(-1)
		if limit := minOpenRequestLimit + int32(g.getRequestShare(o.Database)*requestRate*maxBacklog.Seconds()); openCount.Add(1) > limit {
			return "", fmt.Errorf("%w: %d requests are open", errNotSent, limit)
		}
		return g.sendRequest(ctx, o, ingress, path+"?"+query, fmt.Sprint(g.clientID, "-", o.Database, "-", o.Key))
	})
}

func (g *loadGenerator) getRequestShare(databaseIndex uint16) float64 {
	database := &g.workload.Databases[databaseIndex]
	if databaseIndex == 0 {
		return database.ReadShare + database.WriteShare + g.CheckoutShare
	}
	return database.ReadShare + database.WriteShare
}

// probeSite asks which site serves a session that every weight above 0 shifts.
func (g *loadGenerator) probeSite(ctx context.Context, interval time.Duration) {
	session := 0
	for routing.HashSessionKey(strconv.Itoa(session)) != 1 {
		session++
	}
	g.runSchedule(ctx, func() (operation, time.Duration) { return operation{Kind: kindSiteProbe}, interval },
		func(ctx context.Context, o *operation, _ string) (string, error) {
			return g.sendRequest(ctx, o, g.drawIngress(), sitePath, strconv.Itoa(session))
		})
}
