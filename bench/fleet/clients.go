package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	requestInterval  = 250 * time.Millisecond
	writeInterval    = time.Second
	operationTimeout = 30 * time.Second
	// connectLimit keeps the logins, each of which forks a backend, within the timeouts of the proxies.
	connectLimit = 32
)

// clientFleet runs one open-loop client for each proxy. It asks which site serves it, and writes on a connection of its own.
type clientFleet struct {
	stop    context.CancelFunc
	running sync.WaitGroup
	lastID  atomic.Int64

	mutex           sync.Mutex
	acknowledgedIDs []int64
	// failedIDs may have a row, or none.
	failedIDs    []int64
	requestCount int
	failures     map[string]int
	period       period
}

// period is what the clients have seen since the last call of takePeriod.
type period struct {
	// writeLatencies count from the intended start.
	writeLatencies []time.Duration
	// lastRequestAt is the start of the latest request that each site has served.
	lastRequestAt map[domain.Site]time.Time
}

// endpoint holds the listeners of one proxy.
type endpoint struct{ egressAddress, databaseURL string }

func startClients(ctx context.Context, endpoints []endpoint) *clientFleet {
	f := &clientFleet{failures: map[string]int{}}
	f.takePeriod()
	ctx, f.stop = context.WithCancel(ctx)
	connections, startedAt := make([]*pgx.Conn, len(endpoints)), time.Now()
	var logins errgroup.Group
	logins.SetLimit(connectLimit)
	for index, target := range endpoints {
		logins.Go(func() (err error) {
			if connections[index], err = pgx.Connect(ctx, target.databaseURL); err != nil {
				// The run fails in the end, with its measurements.
				f.countFailure(err)
			}
			return nil
		})
	}
	_ = logins.Wait()
	fmt.Printf("logins: ms=%d\n", time.Since(startedAt).Milliseconds())
	for index, connection := range connections {
		if connection != nil {
			f.running.Go(func() {
				defer connection.Close(context.WithoutCancel(ctx))
				f.repeatOperation(ctx, writeInterval, func(ctx context.Context, intendedAt time.Time) error { return f.writeRow(ctx, connection, intendedAt) })
			})
		}
		httpClient := &http.Client{Transport: &http.Transport{}}
		f.running.Go(func() {
			f.repeatOperation(ctx, requestInterval, func(ctx context.Context, _ time.Time) error {
				return f.requestSite(ctx, httpClient, endpoints[index].egressAddress)
			})
		})
	}
	return f
}

func (f *clientFleet) countFailure(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failures[err.Error()]++
}

// repeatOperation lets the last operation finish after ctx has ended.
func (f *clientFleet) repeatOperation(ctx context.Context, interval time.Duration, operate func(context.Context, time.Time) error) {
	for intendedAt := time.Now().Add(rand.N(interval)); clock.Sleep(ctx, time.Until(intendedAt)) == nil && ctx.Err() == nil; intendedAt = intendedAt.Add(interval) {
		operationContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
		if err := operate(operationContext, intendedAt); err != nil {
			f.countFailure(err)
		}
		cancel()
	}
}

func (f *clientFleet) writeRow(ctx context.Context, connection *pgx.Conn, intendedAt time.Time) error {
	if connection.IsClosed() {
		return nil // The failure that closed it has been counted.
	}
	id := f.lastID.Add(1)
	_, err := connection.Exec(ctx, "INSERT INTO entries VALUES ($1)", id)
	latency := time.Since(intendedAt)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		f.failedIDs = append(f.failedIDs, id)
		return err
	}
	f.acknowledgedIDs, f.period.writeLatencies = append(f.acknowledgedIDs, id), append(f.period.writeLatencies, latency)
	return nil
}

func (f *clientFleet) requestSite(ctx context.Context, httpClient *http.Client, egressAddress string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+egressAddress, nil)
	if err != nil {
		return err
	}
	request.Host = getServiceName(0)
	startedAt := time.Now()
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("status %d: %.100s", response.StatusCode, body), err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestCount++
	if site := domain.Site(body); startedAt.After(f.period.lastRequestAt[site]) {
		f.period.lastRequestAt[site] = startedAt
	}
	return nil
}

func (f *clientFleet) takePeriod() (ended period) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ended, f.period = f.period, period{lastRequestAt: map[domain.Site]time.Time{}}
	return ended
}

// checkResults stops the clients. It returns an error unless every operation has succeeded, and each write has exactly one row.
func (f *clientFleet) checkResults(ctx context.Context, connection *pgx.Conn) error {
	f.stop()
	f.running.Wait()
	rows, _ := connection.Query(ctx, "SELECT id FROM entries ORDER BY id")
	storedIDs, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err == nil {
		lostCount, surplusCount := compareRows(storedIDs, f.acknowledgedIDs, f.failedIDs)
		fmt.Printf("rows: stored=%d lost=%d surplus=%d failed_writes=%d\n", len(storedIDs), lostCount, surplusCount, len(f.failedIDs))
		if lostCount+surplusCount > 0 {
			err = fmt.Errorf("%d acknowledged writes have no row, and %d rows are doubled or were never written", lostCount, surplusCount)
		}
	}
	var failureCount int
	var example string
	for message, count := range f.failures {
		if failureCount += count; count > f.failures[example] {
			example = message
		}
	}
	fmt.Printf("clients: requests=%d writes=%d failures=%d\n", f.requestCount, len(f.acknowledgedIDs), failureCount)
	if failureCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d operations have failed, %d of them with: %s", failureCount, f.failures[example], example))
	}
	return err
}

// compareRows counts the acknowledged writes without a row, and the rows beyond one for each write that was sent.
func compareRows(storedIDs, acknowledgedIDs, failedIDs []int64) (lostCount, surplusCount int) {
	isStored := map[int64]bool{}
	for _, id := range storedIDs {
		isStored[id] = true
	}
	countStored := func(ids []int64) (count int) {
		for _, id := range ids {
			if isStored[id] {
				count++
			}
		}
		return count
	}
	return len(acknowledgedIDs) - countStored(acknowledgedIDs), len(storedIDs) - countStored(acknowledgedIDs) - countStored(failedIDs)
}
