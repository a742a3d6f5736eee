package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	connectionCount = 16
	// writeSQL records write $1, and updates the rows $2 of the large table.
	writeSQL = `WITH entry AS (INSERT INTO entries VALUES ($1)) UPDATE payments SET update_count = update_count + 1 WHERE id = ANY ($2)`
)

// writer writes open loop, and repeats no write.
type writer struct {
	options
	url    string
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex        sync.Mutex
	acknowledged []int64
	interval     writeSummary
}

type writeSummary struct {
	// maxLatency counts from a write's intended start.
	maxLatency   time.Duration
	failureCount int
	lastError    error
}

func startWriter(ctx context.Context, url string, o options) *writer {
	w := &writer{options: o, url: url}
	stopContext, cancel := context.WithCancel(ctx)
	w.cancel = cancel
	startTime := time.Now()
	for index := range int64(connectionCount) {
		w.tasks.Go(func() {
			var connection *pgx.Conn
			for id := index; ; id += connectionCount {
				intended := startTime.Add(time.Duration(id) * time.Second / time.Duration(o.writeRate))
				if clock.Sleep(stopContext, time.Until(intended)) != nil || stopContext.Err() != nil {
					return
				}
				var err error
				if connection == nil || connection.IsClosed() {
					connection, err = pgx.Connect(ctx, url)
				}
				if err == nil {
					_, err = connection.Exec(ctx, writeSQL, id, w.chooseRows(index))
				}
				w.recordWrite(id, time.Since(intended), err)
			}
		})
	}
	return w
}

// chooseRows returns distinct rows that only the connection at index updates, so that no write deadlocks.
func (w *writer) chooseRows(index int64) (ids []int64) {
	stripeSize := int64(w.getRowCount() / connectionCount / w.updateCount)
	for stripe := range int64(w.updateCount) {
		ids = append(ids, 1+index+connectionCount*(stripe*stripeSize+rand.Int64N(stripeSize)))
	}
	return ids
}

func (w *writer) recordWrite(id int64, latency time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.interval.maxLatency = max(w.interval.maxLatency, latency)
	if err != nil {
		w.interval.failureCount, w.interval.lastError = w.interval.failureCount+1, err
	} else {
		w.acknowledged = append(w.acknowledged, id)
	}
}

// takeSummary covers the writes that have ended since its last call.
func (w *writer) takeSummary() (summary writeSummary) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	summary, w.interval = w.interval, writeSummary{}
	return summary
}

func (w *writer) stop() {
	w.cancel()
	w.tasks.Wait()
}

// checkTables fails if a write is lost, doubled or incomplete.
func (w *writer) checkTables(ctx context.Context) error {
	const query = `SELECT ARRAY[(SELECT count(*) FROM (SELECT unnest($1::int8[]) EXCEPT TABLE entries) lost), count(*) - count(DISTINCT id),
		count(*) * $2 - (SELECT sum(update_count) FROM payments)] FROM entries`
	w.stop()
	counts, err := queryValue[[3]int64](ctx, w.url, query, w.acknowledged, w.updateCount)
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("%d acknowledged writes: %d lost, %d doubled, %d updates missing", len(w.acknowledged), counts[0], counts[1], counts[2])
	if counts != [3]int64{} {
		return fmt.Errorf("%s, expected none", summary)
	}
	fmt.Println(summary)
	return nil
}
