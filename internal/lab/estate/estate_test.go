package estate_test

import (
	"cmp"
	"go/build"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/estate/estatetest"
)

const waitTimeout, pollInterval = time.Minute, 10 * time.Millisecond

func sendRequest(t *testing.T, shop *estatetest.Shop, route string, header http.Header) (estate.Answer, http.Header, error) {
	t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, shop.GatewayURL+path, nil)
	require.NoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := estate.DecodeAnswer(response)
	return answer, response.Header, err
}

func TestShopInterface(t *testing.T) {
	var baggageByService sync.Map
	shop := estatetest.StartShop(t, "", func(request *http.Request) { baggageByService.Store(request.Host, request.Header.Get("Baggage")) })
	session := http.Header{estate.SessionHeader: {"Zoë'; DROP TABLE orders"}}

	t.Run("checkout and browse need only a session and name the serving site", func(t *testing.T) {
		for route, expected := range map[string]estate.Answer{
			"POST /checkout": {Key: session.Get(estate.SessionHeader), Version: 1, AmountCents: 6*100 + 37*21},
			"GET /browse":    {Key: "1", AmountCents: 137},
		} {
			answer, header, err := sendRequest(t, shop, route, session)
			require.NoError(t, err)
			assert.Equal(t, expected, answer)
			assert.Equal(t, []string{"north"}, header.Values(estate.SiteHeader))
		}
	})
	t.Run("baggage reaches services on and off the request path", func(t *testing.T) {
		_, _, err := sendRequest(t, shop, "POST /checkout", http.Header{"Baggage": {"bucket=7"}})
		require.NoError(t, err)
		for _, service := range []string{"fraud", "shipping"} {
			assert.Eventually(t, func() bool {
				baggage, _ := baggageByService.Load(service)
				return baggage == "bucket=7"
			}, waitTimeout, pollInterval, service)
		}
	})
	t.Run("an unknown product is rejected by value", func(t *testing.T) {
		_, _, err := sendRequest(t, shop, "GET /browse?product=1001", session)
		assert.ErrorContains(t, err, `status 400: browse at north: parameter product is "1001"`)
	})
	t.Run("an error is marked as not committed only before the first commit", func(t *testing.T) {
		for _, testCase := range []struct{ table, expectedHeader string }{{"invoices", ""}, {"order_lines", "true"}} {
			estatetest.ExecuteSQL(t, shop.StoreURLs[estate.OrdersDatabase], "DROP TABLE "+testCase.table)
			_, header, err := sendRequest(t, shop, "POST /checkout", session)
			require.ErrorContains(t, err, testCase.table)
			assert.Equal(t, testCase.expectedHeader, header.Get(estate.NotCommittedHeader))
		}
	})
}

func TestCheckoutTracesThirtySequentialDatabaseCallsAndAPayment(t *testing.T) {
	var mutex sync.Mutex
	spansByStore := map[string][]ptrace.Span{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
		assert.NoError(t, err)
		mutex.Lock()
		defer mutex.Unlock()
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					if store, found := span.Attributes().Get("db.namespace"); found {
						spansByStore[store.Str()] = append(spansByStore[store.Str()], span)
					}
				}
			}
		}
	}))
	t.Cleanup(receiver.Close)
	_, _, err := sendRequest(t, estatetest.StartShop(t, receiver.URL, nil), "POST /checkout", http.Header{})
	require.NoError(t, err)

	var spans []ptrace.Span
	require.Eventually(t, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		spans = slices.Clone(spansByStore[estate.OrdersDatabase])
		return len(spans) >= 30 && len(spansByStore[estate.PaymentsDatabase]) == 6
	}, waitTimeout, pollInterval)
	require.Len(t, spans, 30)
	slices.SortFunc(spans, func(a, b ptrace.Span) int { return cmp.Compare(a.StartTimestamp(), b.StartTimestamp()) })
	for index, span := range spans[1:] {
		assert.Equal(t, spans[0].ParentSpanID(), span.ParentSpanID())
		assert.LessOrEqual(t, spans[index].EndTimestamp(), span.StartTimestamp())
	}
}

func TestEnvironmentReproducesTheConfiguration(t *testing.T) {
	expected := estate.Config{
		Service: "browse", Site: "ridge", ListenAddress: "127.0.0.1:1", ProxyURL: "http://127.0.0.1:2", OTLPEndpoint: "http://127.0.0.1:3",
		StoreURLs: map[string]string{estate.CatalogDatabase: "postgres://127.0.0.1:4/shop?sslmode=disable", estate.CatalogCache: "redis://127.0.0.1:5"},
	}
	for _, pair := range expected.BuildEnvironment() {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
	assert.Equal(t, expected, estate.ReadEnvironment())
}

func TestIncompleteConfigurationNamesTheVariable(t *testing.T) {
	for variable, config := range map[string]estate.Config{
		"SHOP_LISTEN_ADDRESS": {},
		"SHOP_SERVICE":        {ListenAddress: "127.0.0.1:0", Service: "bakery"},
		"HTTP_PROXY":          {ListenAddress: "127.0.0.1:0", Service: "checkout"},
		"SHOP_ORDERS_DB_URL":  {ListenAddress: "127.0.0.1:0", Service: "checkout", ProxyURL: "http://127.0.0.1:1"},
	} {
		assert.ErrorContains(t, estate.Run(t.Context(), config), variable)
	}
}

func TestServicesImportNoSiteshiftPackage(t *testing.T) {
	estatePackage, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	for _, path := range estatePackage.Imports {
		assert.NotContains(t, path, "siteshift")
	}
}
