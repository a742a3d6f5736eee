package httpproxy_test

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/test/knownbug"
)

// bodyDelay is far above any delay of a loaded host.
const bodyDelay = 3 * time.Second

// sendLateBody sends the head and half of the body at once.
func sendLateBody(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	size, _ := strconv.Atoi(query.Get("size"))
	delay, _ := time.ParseDuration(query.Get("delay"))
	writer.Header().Set("Content-Type", query.Get("type"))
	if query.Has("sized") {
		writer.Header().Set("Content-Length", strconv.Itoa(size+1))
	}
	_, _ = writer.Write(make([]byte, size/2))
	_ = http.NewResponseController(writer).Flush()
	time.Sleep(delay)
	_, _ = writer.Write(make([]byte, size/2+1))
}

func TestLatencyIncludesALateBodyButNoStream(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sourceTarget, target string
		isLate               bool
	}{
		"known length":                 {"/other", "/?sized", true},
		"chunked":                      {"/?size=2&delay=0s", "/?size=2", true},
		"event stream":                 {"/?type=text/event-stream&delay=0s", "/?type=text/event-stream", false},
		"stream at the target only":    {"/other?size=2&delay=0s", "/watch?size=2", false},
		"stream by a parameter":        {"/?size=2&delay=0s", "/?watch=1", false},
		"long poll with an early head": {"/poll?size=2&delay=" + (api.OverdueAge + time.Second).String(), "/poll?size=2", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithHandler(t, sendLateBody)
			f.callIngress("GET "+test.sourceTarget, "")
			f.waitForTraffic(1)
			f.setWeight(100)
			f.callIngress("GET "+test.target+"&delay="+bodyDelay.String(), "")
			latency := f.waitForTraffic(1).Target.TotalLatency
			require.Equal(t, test.isLate, latency > bodyDelay*2/3, "latency is %s", latency)
		})
	}
}

func TestLatencyExcludesTheTimeThatAClientDoesNotRead(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHandler(t, sendLateBody)
	startTime := time.Now()
	response, err := f.client.Do(newRequest(t, f.north.ingress, "GET /?sized&size=64000000&delay=10ms", nil))
	require.NoError(t, err)
	defer response.Body.Close()
	time.Sleep(bodyDelay)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.Less(t, f.waitForTraffic(1).Source.TotalLatency, time.Since(startTime)-bodyDelay*2/3)
}

func TestLatencyIncludesAPauseInASplicedBody(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHandler(t, sendLateBody)
	f.callIngress("GET /?sized&size=4000000&delay="+bodyDelay.String(), "")
	require.Greater(t, f.waitForTraffic(1).Source.TotalLatency, bodyDelay*2/3)
}

func TestLatencyIncludesALateBodyOfAnOperationWithManyPaths(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHandler(t, sendLateBody)
	for index := range 300 {
		f.callIngress(fmt.Sprintf("GET /product/%c%c?delay=0s", 'a'+index/26, 'a'+index%26), "")
	}
	f.waitForTraffic(300)
	f.setWeight(100)
	f.callIngress("GET /product/unseen?delay="+bodyDelay.String(), "")
	require.Greater(t, f.waitForTraffic(1).Target.TotalLatency, bodyDelay*2/3)
}

func TestKnownBugLateBodyIsMissedAtAProxyThatNeverCalledTheSourceSite(t *testing.T) {
	t.Parallel()
	f := newFixtureWithHandler(t, sendLateBody)
	f.setWeight(100)
	f.callIngress("GET /?size=2&delay="+bodyDelay.String(), "")
	latency := f.waitForTraffic(1).Target.TotalLatency
	knownbug.Expect(t, "R37", latency < bodyDelay*2/3, fmt.Sprintf("a body that is %s late has a latency of %s", bodyDelay, latency))
}
