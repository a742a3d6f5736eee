package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/lab/load"
)

// The limited instance answers exactly overloadCapacity calls a second, in order, and finishes those that their clients have left.
const (
	overloadCapacity = 1000
	overloadWork     = 10 * time.Millisecond
	overloadTimeout  = time.Second
	// A run has baseLoad before and after its overload. criticalLoad of it is always critical.
	baseLoad, criticalLoad = 0.5, 0.25
	leadDuration           = 3 * time.Second
	recoveryDuration       = 4 * time.Second
	// A call is normal if it succeeds within normalLatency.
	normalLatency = 100 * time.Millisecond
	criticalPath  = "/checkout"
	// haproxyLimit is the fixed number of open calls of each HAProxy.
	haproxyLimit = 64
)

// limitedInstance keeps the times at which its workers become free, so that late timers cost no capacity.
type limitedInstance struct {
	mutex     sync.Mutex
	freeTimes []time.Time
}

func newLimitedInstance() *limitedInstance {
	return &limitedInstance{freeTimes: make([]time.Time, overloadCapacity*overloadWork/time.Second)}
}

func (i *limitedInstance) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodDelete {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		clear(i.freeTimes)
		return
	}
	i.mutex.Lock()
	endTime := slices.MaxFunc([]time.Time{time.Now(), i.freeTimes[0]}, time.Time.Compare).Add(overloadWork)
	i.freeTimes = append(i.freeTimes[1:], endTime)
	i.mutex.Unlock()
	select {
	case <-time.After(time.Until(endTime)):
	case <-request.Context().Done():
	}
	writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	_, _ = io.WriteString(writer, request.Header.Get(requestIDHeader)) // The client checks it.
}

type overloadCall struct {
	start, latency             time.Duration
	isCritical, isGood, isShed bool
	wrongAnswer                error
}

// runOverloads sends each multiple of the capacity through each system, which is proxyCount processes.
func runOverloads(ctx context.Context, h *host, o options) error {
	instance := []string{h.allocateAddress()}
	if _, err := h.startRole(ctx, h.otherCores, limitedRole, instance); err != nil {
		return err
	}
	fmt.Println("| Load | System | Goodput | Critical | Shed | Timed out | p99 (ms) | Normal after (s) | Memory (MiB): before, halfway, end |\n|---|---|---|---|---|---|---|---|---|")
	for _, multiple := range splitList(o.overloads) {
		factor, err := strconv.ParseFloat(multiple, 64)
		if err != nil || factor < baseLoad {
			return fmt.Errorf("-overloads has %q, expected a number from %v", multiple, baseLoad)
		}
		for range o.runCount {
			for _, name := range slices.Concat(splitList(o.systems), splitList(o.executables)) {
				if err := h.runOverload(ctx, o, name, instance, factor); err != nil {
					return fmt.Errorf("load %v through %s: %w", factor, name, err)
				}
			}
		}
	}
	return nil
}

// runOverload starts new proxies, which know nothing of earlier runs.
func (h *host) runOverload(ctx context.Context, o options, name string, instance []string, factor float64) (err error) {
	defer h.stopChildren(len(h.children))
	start := h.startPeer
	if slices.Contains(splitList(o.executables), name) {
		start = h.startSiteshift
	}
	proxies := make([]system, o.proxyCount)
	for index := range proxies {
		if proxies[index], err = start(ctx, name, instance); err != nil {
			return err
		}
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 256, Protocols: &http.Protocols{}}
	transport.Protocols.SetHTTP1(!o.usesGRPC)
	transport.Protocols.SetUnencryptedHTTP2(o.usesGRPC)
	defer transport.CloseIdleConnections()
	reset, _ := http.NewRequestWithContext(ctx, http.MethodDelete, "http://"+instance[0], nil) // The URL is valid.
	response, err := transport.RoundTrip(reset)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	// A proxy without control nodes delays its first calls.
	for _, proxy := range proxies {
		for range 10 {
			if sendOverloadCall(ctx, transport, proxy.address, time.Now(), overloadCall{}).isGood {
				break
			}
		}
	}
	memory := make(chan int, 3)
	for _, delay := range []time.Duration{leadDuration, leadDuration + o.duration/2, leadDuration + o.duration} {
		time.AfterFunc(delay, func() { memory <- int(readStatus(proxies[0]).VmRSS >> 20) })
	}
	calls := generateOverload(ctx, transport, proxies, factor, o.duration)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Printf("| %vx | %s | %s | %d, %d, %d |\n", factor, proxies[0].name, summarizeOverload(calls, o.duration), <-memory, <-memory, <-memory)
	for _, call := range calls {
		err = errors.Join(err, call.wrongAnswer)
	}
	return err
}

// generateOverload is open loop, with Poisson arrivals.
func generateOverload(ctx context.Context, transport *http.Transport, proxies []system, factor float64, duration time.Duration) (calls []*overloadCall) {
	var running sync.WaitGroup
	defer running.Wait()
	origin := time.Now()
	for start := time.Duration(0); start < leadDuration+duration+recoveryDuration && ctx.Err() == nil; {
		current := baseLoad
		if start >= leadDuration && start < leadDuration+duration {
			current = factor
		}
		start += time.Duration(rand.ExpFloat64() / current / overloadCapacity * float64(time.Second))
		time.Sleep(time.Until(origin.Add(start)))
		call := &overloadCall{start: start, isCritical: rand.Float64() < criticalLoad/current}
		calls = append(calls, call)
		running.Go(func() {
			*call = sendOverloadCall(ctx, transport, proxies[rand.N(len(proxies))].address, origin.Add(call.start), *call)
		})
	}
	return calls
}

func sendOverloadCall(ctx context.Context, transport *http.Transport, address string, start time.Time, call overloadCall) overloadCall {
	ctx, cancel := context.WithDeadline(ctx, start.Add(overloadTimeout))
	defer cancel()
	requestID, path := strconv.Itoa(rand.Int()), "/items"
	if call.isCritical {
		path = criticalPath
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, nil) // The URL is valid.
	request.Host, request.Header = formatServiceName(0), http.Header{requestIDHeader: {requestID}, "Baggage": {"siteshift.bucket=99"}}
	if call.isCritical {
		// It is what a critical caller's proxy sends. An older proxy would refuse critical_operations.
		request.Header.Add("Baggage", "siteshift.critical=true")
	}
	if transport.Protocols.UnencryptedHTTP2() {
		request.Header.Set("Content-Type", "application/grpc")
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return call
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	call.latency = time.Since(start)
	call.isShed = response.StatusCode == http.StatusServiceUnavailable || response.Header.Get("Grpc-Status") == "14"
	call.isGood = err == nil && !call.isShed && response.StatusCode == http.StatusOK
	if call.isGood && string(body) != requestID {
		call.wrongAnswer = fmt.Errorf("response is %.100q, expected %s", body, requestID)
	}
	return call
}

// summarizeOverload returns table cells. Goodput counts the answers during the overload, and the shares the calls that started in it.
func summarizeOverload(calls []*overloadCall, duration time.Duration) string {
	var answerCount, callCount, shedCount, criticalCount, goodCriticalCount float64
	var latencies []float64
	var recovery time.Duration
	isDuring := func(at time.Duration) bool { return at >= leadDuration && at < leadDuration+duration }
	for _, call := range calls {
		if call.isGood && isDuring(call.start+call.latency) {
			answerCount++
		}
		if !call.isGood || call.latency > normalLatency {
			recovery = max(recovery, call.start-leadDuration-duration)
		}
		if !isDuring(call.start) {
			continue
		}
		callCount++
		if call.isCritical {
			criticalCount++
		}
		if call.isCritical && call.isGood {
			goodCriticalCount++
		}
		if call.isShed {
			shedCount++
		} else if call.isGood {
			latencies = append(latencies, load.ConvertToMilliseconds(call.latency))
		}
	}
	recoveryText := fmt.Sprintf("%.1f", recovery.Seconds())
	if recovery > recoveryDuration-normalLatency {
		recoveryText = fmt.Sprint("over ", recoveryDuration.Seconds())
	}
	return fmt.Sprintf("%.0f%% | %.1f%% | %.0f%% | %.1f%% | %.0f | %s", 100*answerCount/duration.Seconds()/overloadCapacity, 100*goodCriticalCount/criticalCount,
		100*shedCount/callCount, 100*(1-(shedCount+float64(len(latencies)))/callCount), findP99(latencies), recoveryText)
}

func findP99(latencies []float64) float64 {
	summary := load.SummarizeLatencies(latencies)
	return cmp.Or(summary.P99, summary.Max)
}
