package httpproxy_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func markCritical(operation string) func(*inventory.Inventory) {
	return func(inv *inventory.Inventory) { inv.Services[0].CriticalOperations = []string{operation} }
}

func TestShedCallIsRetryableReachesNoInstanceAndCountsOnlyAsShed(t *testing.T) {
	var servedCount atomic.Int32
	f := newFixtureWithHandler(t, func(http.ResponseWriter, *http.Request) { servedCount.Add(1) }, markCritical("POST /checkout"))
	client, err := grpc.NewClient("passthrough:///"+f.north.egress.Addr().String(),
		grpc.WithAuthority("orders"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer client.Close()
	f.north.FillQueue("orders")
	f.ridge.FillQueue("orders")
	f.runAtBothSites(t, func(t *testing.T) {
		for _, operation := range []string{"GET /items", "POST /checkout"} {
			response := f.callIngress(operation, "")
			require.Equal(t, http.StatusServiceUnavailable, response.status)
			require.Contains(t, response.body, "overloaded; the request was not sent")
			require.Equal(t, "1", response.header.Get("Retry-After"))
			require.Empty(t, response.header.Get("Siteshift-Shed"))
		}
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		err := client.Invoke(ctx, "/shop.Orders/Get", wrapperspb.String("get"), new(wrapperspb.StringValue))
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "overloaded")

		var sample api.CallSample
		require.Eventually(t, func() bool {
			stratum := f.north.BuildReport().Strata["check out"][api.EntryStratum]
			sample = api.AddSamples(stratum.Source, api.AddSamples(stratum.Target, stratum.WarmUp))
			return sample.ShedCount == 3
		}, testTimeout, pollInterval)
		require.Zero(t, sample.CallCount+sample.ErrorCount)
	})
	require.Zero(t, servedCount.Load())
	var shedCount, criticalShedCount uint64
	for _, proxy := range f.proxies {
		shedCount += proxy.ListOverloads()[0].ShedCount
		criticalShedCount += proxy.ListOverloads()[0].CriticalShedCount
	}
	require.Equal(t, [2]uint64{4, 2}, [2]uint64{shedCount, criticalShedCount}, "no call is tried twice, and its priority crosses the link")
}

func TestCriticalityPassesToLaterCallsButNotFromOutside(t *testing.T) {
	const member = "siteshift.critical=true"
	f := newFixtureWithHandler(t, echoHeader("Baggage"), markCritical("POST /checkout/{id}"))
	require.Contains(t, f.callIngress("POST /checkout/7", "").body, member)
	require.NotContains(t, f.callIngress("GET /checkout/7", "", "Baggage", member).body, member)
	require.Contains(t, f.sendRequest(newRequest(t, f.north.egress, "GET /stock", nil, "Baggage", member)).body, member)
	require.Contains(t, newFixtureWithHandler(t, echoHeader("Baggage"), markCritical(inventory.AllOperations)).callIngress("GET /", "").body, member)
}

func TestServiceWithoutOverloadControlGetsEveryCall(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) { inv.Services[0].DisableOverloadControl = true })
	f.north.FillQueue("orders")
	require.Equal(t, http.StatusOK, f.callIngress("GET /", "").status)
}

func TestACallIsUnansweredUntilItsResponseBodyBegins(t *testing.T) {
	parts := make(chan string)
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		for part := range parts {
			_, _ = io.WriteString(writer, part)
			_ = http.NewResponseController(writer).Flush()
		}
	})
	defer close(parts)
	response, err := f.client.Do(newRequest(t, f.north.ingress, "GET /report", nil))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 1, f.north.CountAdmittedCalls("orders"))
	parts <- "a"
	_, err = io.ReadFull(response.Body, make([]byte, 1))
	require.NoError(t, err)
	require.Zero(t, f.north.CountAdmittedCalls("orders"))
}
