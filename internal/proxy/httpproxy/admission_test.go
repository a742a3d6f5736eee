package httpproxy_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestACallIsUnansweredUntilItsResponseBodyBeginsIfItsOperationWorksAfterTheHeaders(t *testing.T) {
	for _, contentType := range []string{"application/json", "application/grpc", "text/event-stream"} {
		parts := make(chan string)
		f := newFixtureWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", contentType)
			_ = http.NewResponseController(writer).Flush()
			for part := <-parts; part != ""; part = <-parts {
				_, _ = io.WriteString(writer, part)
				_ = http.NewResponseController(writer).Flush()
			}
		})
		defer close(parts)
		var response *http.Response
		var err error
		for callCount := 1; ; callCount++ {
			startedAt := time.Now()
			response, err = f.client.Do(newRequest(t, f.north.ingress, "GET /report", nil))
			require.NoError(t, err)
			defer response.Body.Close()
			if f.north.CountAdmittedCalls("orders") == 1 {
				break
			}
			require.Less(t, callCount, 200, contentType)
			// The pause is the service's work, which takes longer than the headers did.
			time.Sleep(time.Since(startedAt) + 2*time.Millisecond)
			parts <- ""
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
		}
		parts <- "\x00\x00\x00\x00\x00"
		_, err = io.ReadFull(response.Body, make([]byte, 1))
		require.NoError(t, err)
		require.Zero(t, f.north.CountAdmittedCalls("orders"), contentType)

		watch, err := f.client.Do(newRequest(t, f.north.ingress, "GET /watch", nil))
		require.NoError(t, err)
		defer watch.Body.Close()
		require.Zero(t, f.north.CountAdmittedCalls("orders"), contentType)
	}
}

// queuedUpload is an HTTP/1.1 request that waits in the admission queue of one proxy.
type queuedUpload struct {
	*fixture
	client        *net.TCPConn
	reader        *bufio.Reader
	queueOwner    *siteProxy
	releaseQueue  func()
	completeCount atomic.Int32
}

// startQueuedUpload sends a request to north's ingress. fields ends without a line break.
func startQueuedUpload(t *testing.T, isCrossSite bool, fields, body string) *queuedUpload {
	u := &queuedUpload{}
	u.fixture = newFixtureWithHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Header["Siteshift-Shed"])
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			u.completeCount.Add(1)
		}
	})
	if u.queueOwner = u.north; isCrossSite {
		u.setWeight(100)
		u.queueOwner = u.ridge
	}
	u.releaseQueue = u.queueOwner.BlockQueue("orders", 1)
	var err error
	u.client, err = net.DialTCP("tcp", nil, u.north.ingress.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = u.client.Close() })
	u.reader = bufio.NewReader(u.client)
	require.NoError(t, errors.Join(u.client.SetWriteBuffer(1<<20), u.client.SetDeadline(time.Now().Add(testTimeout))))
	_, err = io.WriteString(u.client, "PUT / HTTP/1.1\r\nHost: orders\r\n"+fields+"\r\n\r\n")
	require.NoError(t, err)
	if strings.Contains(fields, "Expect") {
		require.Equal(t, http.StatusContinue, u.readStatus())
	}
	_, err = io.WriteString(u.client, body)
	require.NoError(t, err)
	u.waitForQueuedCount(2)
	if isCrossSite && len(body) > 64<<10 {
		require.Eventually(t, func() bool { return u.north.CountDelayedUploads("check out") == 1 }, testTimeout, pollInterval)
	}
	return u
}

func (u *queuedUpload) readStatus() int {
	response, err := http.ReadResponse(u.reader, nil)
	require.NoError(u.t, err)
	require.NoError(u.t, response.Body.Close())
	return response.StatusCode
}

func (u *queuedUpload) waitForQueuedCount(expected int) {
	require.Eventually(u.t, func() bool { return u.queueOwner.ListOverloads()[0].QueuedCount == expected }, testTimeout, pollInterval)
}

func TestAQueuedUploadRunsOnlyIfItsClientStillWaits(t *testing.T) {
	largeBody := strings.Repeat("x", 300000)
	for name, upload := range map[string]struct{ fields, body string }{
		"small":          {"Content-Length: 5", "order"},
		"small expected": {"Content-Length: 5\r\nExpect: 100-continue", "order"},
		"large":          {"Content-Length: 300000", largeBody},
		"large expected": {"Content-Length: 300000\r\nExpect: 100-continue", largeBody},
		"large chunked":  {"Transfer-Encoding: chunked", "493e0\r\n" + largeBody + "\r\n0\r\n\r\n"},
	} {
		for route, isCrossSite := range map[string]bool{"local": false, "across sites": true} {
			t.Run(name+"/"+route+"/closed", func(t *testing.T) {
				u := startQueuedUpload(t, isCrossSite, upload.fields, upload.body)
				require.NoError(t, u.client.Close())
				if len(upload.body) < len(largeBody) {
					u.waitForQueuedCount(1)
				}
				u.releaseQueue()
				u.waitForTraffic(1)
				require.Zero(t, u.completeCount.Load())
			})
			t.Run(name+"/"+route+"/half-closed", func(t *testing.T) {
				u := startQueuedUpload(t, isCrossSite, upload.fields, upload.body)
				require.NoError(t, u.client.CloseWrite())
				u.releaseQueue()
				require.Equal(t, http.StatusOK, u.readStatus(), "the peer's interim response must not reach the client")
				require.EqualValues(t, 1, u.completeCount.Load())
			})
		}
	}
}
