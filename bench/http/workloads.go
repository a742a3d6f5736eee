package main

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"siteshift.example/siteshift/bench/internal/cputime"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	saturatedWorkload = "saturated"
	warmUpDuration    = 200 * time.Millisecond
	clientsPerChannel = 16
)

type workload struct {
	name        string
	clientCount int
	// rate is in requests/s, open loop with Poisson arrivals. At 0, each client sends as fast as it can.
	rate float64
	// writeShare is the share of the requests that have a body, of requestSize bytes.
	writeShare                       float64
	requestSize, responseSize        int
	isGRPC, reconnects, crossesSites bool
}

var workloads = []workload{
	{name: saturatedWorkload, clientCount: 64, writeShare: 0.4, requestSize: 256, responseSize: 512},
	{name: "paced", clientCount: 64, rate: 2000, writeShare: 0.4, requestSize: 256, responseSize: 512},
	{name: "single", clientCount: 1, writeShare: 0.4, requestSize: 256, responseSize: 512},
	{name: "connect", clientCount: 16, responseSize: 512, reconnects: true},
	{name: "download", clientCount: 8, responseSize: largeBodySize},
	{name: "upload", clientCount: 8, writeShare: 1, requestSize: largeBodySize, responseSize: 512},
	{name: "grpc", clientCount: 64, requestSize: 256, isGRPC: true},
	{name: "crossing", clientCount: 64, writeShare: 0.4, requestSize: 256, responseSize: 512, crossesSites: true},
}

// measure runs the workload through s after a warm-up on the same connections. config is nil without TLS.
func (w workload) measure(ctx context.Context, s system, config *tls.Config, duration time.Duration) (_ result, err error) {
	if w.crossesSites {
		s.address = s.crossingAddress
	}
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
		config = config.Clone()
		config.ServerName = serverName
	}
	clients := make([]*client, w.clientCount)
	var channel *grpc.ClientConn
	for index := range clients {
		if w.isGRPC && index%clientsPerChannel == 0 {
			channel, err = grpc.NewClient("passthrough:///"+s.address, grpc.WithNoProxy(),
				grpc.WithAuthority(formatServiceName(index/clientsPerChannel)), grpc.WithTransportCredentials(security))
			if err != nil {
				return result{}, err
			}
			defer channel.Close()
		}
		services := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.2, 1, calledServiceCount-1)
		clients[index] = &client{workload: w, address: s.address, config: config, channel: channel, services: services}
		defer clients[index].closeConnection()
	}
	if _, err := w.runClients(ctx, clients, warmUpDuration); err != nil {
		return result{}, err
	}
	if s.isSiteshift && !w.crossesSites {
		s.processIDs = s.processIDs[:1]
	}
	startCPUTime, startError := cputime.ReadTotal(s.processIDs...)
	startTime := time.Now()
	latencies, err := w.runClients(ctx, clients, duration)
	elapsed := time.Since(startTime)
	endCPUTime, endError := cputime.ReadTotal(s.processIDs...)
	count := float64(len(latencies))
	return result{
		count / elapsed.Seconds(), count / (endCPUTime - startCPUTime).Seconds(), load.SummarizeLatencies(latencies),
	}, errors.Join(startError, err, endError)
}

// runClients returns the latency of each request from its intended start, in microseconds.
func (w workload) runClients(ctx context.Context, clients []*client, duration time.Duration) ([]float64, error) {
	group, ctx := errgroup.WithContext(ctx)
	latencies, deadline := make([][]float64, len(clients)), time.Now().Add(duration)
	for index, c := range clients {
		group.Go(func() error {
			for start := w.getNextStart(time.Now()); start.Before(deadline) && ctx.Err() == nil; start = w.getNextStart(start) {
				sleepUntil(start)
				if err := c.sendRequest(ctx); err != nil {
					return err
				}
				latencies[index] = append(latencies[index], float64(time.Since(start))/float64(time.Microsecond))
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return slices.Concat(latencies...), err
}

func (w workload) getNextStart(previous time.Time) time.Time {
	if w.rate == 0 {
		return time.Now()
	}
	return previous.Add(time.Duration(rand.ExpFloat64() * float64(w.clientCount) / w.rate * float64(time.Second)))
}

// sleepUntil blocks its thread, because the runtime's timers can be a millisecond late.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // A signal only ends it early.
	}
}
