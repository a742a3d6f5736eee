package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/clock"
)

const (
	branchCount = 1000
	tellerCount = 10 * branchCount
	// maxQueuedCount bounds the writes that wait for a connection, far above the backlog of a 5 s stall.
	maxQueuedCount = 1 << 20
	longDuration   = 200 * time.Millisecond
	// accountStride is below the number of accounts in a page.
	accountStride = 50
	// dirtyingRowCount bounds the rows that one transaction of dirtyAccounts locks.
	dirtyingRowCount = 500

	schemaSQL = `CREATE TABLE branches WITH (fillfactor = 20) AS SELECT id, 0::int8 AS balance FROM generate_series(0, %d) id;
		CREATE TABLE tellers WITH (fillfactor = 50) AS SELECT id, 0::int8 AS balance FROM generate_series(0, %d) id;
		CREATE TABLE accounts WITH (fillfactor = 90) AS SELECT id, 0::int8 AS balance, ''::char(84) AS filler FROM generate_series(0, %d) id;
		CREATE TABLE history (id int8, account int, delta int, written_at timestamptz DEFAULT now());
		ALTER TABLE branches ADD PRIMARY KEY (id); ALTER TABLE tellers ADD PRIMARY KEY (id); ALTER TABLE accounts ADD PRIMARY KEY (id); ANALYZE`
	// transferSQL is TPC-B in one round trip, so that a stall is not hidden in seven link crossings.
	transferSQL = `WITH account AS (UPDATE accounts SET balance = balance + $4::int WHERE id = $2 RETURNING balance),
		teller AS (UPDATE tellers SET balance = balance + $4 WHERE id = $3),
		branch AS (UPDATE branches SET balance = balance + $4 WHERE id = $3 / 10),
		entry AS (INSERT INTO history VALUES ($1, $2, $4))
		SELECT balance FROM account`
	// longSQL locks no row that a short write needs.
	longSQL = `WITH entry AS (INSERT INTO history VALUES ($1, 0, 0)) SELECT pg_sleep($2)`
)

type workloadOptions struct {
	rate, longShare               float64
	connectionCount, accountCount int
}

// divide returns the share of one of databaseCount databases, rounded up.
func (o workloadOptions) divide(databaseCount int) workloadOptions {
	o.rate /= float64(databaseCount)
	o.connectionCount, o.accountCount = 1+(o.connectionCount-1)/databaseCount, 1+(o.accountCount-1)/databaseCount
	return o
}

func (o workloadOptions) formatSchema() string {
	return fmt.Sprintf(schemaSQL, branchCount-1, tellerCount-1, o.accountCount-1)
}

type write struct {
	id, account, teller, delta int
	isLong                     bool
	intendedStart              time.Time
	latency                    time.Duration
	err                        error
}

type workload struct {
	url         string
	options     workloadOptions
	connections []*pgx.Conn
	stop        context.CancelFunc
	clients     sync.WaitGroup
	// writes belongs to the scheduler, and each element to the client that has taken it.
	writes []*write
}

// createWorkload opens the connections and creates the tables.
func createWorkload(ctx context.Context, url string, options workloadOptions) (*workload, error) {
	connections := make([]*pgx.Conn, options.connectionCount)
	for index := range connections {
		var err error
		if connections[index], err = pgx.Connect(ctx, url); err != nil {
			return nil, err
		}
	}
	if _, err := connections[0].Exec(ctx, options.formatSchema()); err != nil {
		return nil, err
	}
	return &workload{url: url, options: options, connections: connections}, nil
}

func (w *workload) start(ctx context.Context) {
	scheduleContext, stop := context.WithCancel(ctx)
	w.stop = stop
	queue := make(chan *write, maxQueuedCount)
	for _, connection := range w.connections {
		w.clients.Go(func() { w.runClient(ctx, connection, queue) })
	}
	w.clients.Go(func() { w.scheduleWrites(scheduleContext, w.options, queue) })
}

// dirtyAccounts updates a row in every page of the accounts table, and changes no balance.
func (w *workload) dirtyAccounts(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, w.url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	const query = `UPDATE accounts SET balance = balance WHERE id = ANY (ARRAY(SELECT generate_series($1::int, $2::int, $3::int)))`
	const idCount = accountStride * dirtyingRowCount
	for firstID := 0; err == nil && firstID < w.options.accountCount; firstID += idCount {
		_, err = connection.Exec(ctx, query, firstID, firstID+idCount-1, accountStride)
	}
	return err
}

// scheduleWrites draws Poisson arrivals. A fifth of them go to a few Zipf-distributed accounts.
func (w *workload) scheduleWrites(ctx context.Context, options workloadOptions, queue chan<- *write) {
	defer close(queue)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	hotAccounts := rand.NewZipf(random, 1.1, 10, uint64(options.accountCount-1))
	for next := time.Now(); clock.Sleep(ctx, time.Until(next)) == nil; next = next.Add(time.Duration(random.ExpFloat64() / options.rate * float64(time.Second))) {
		scheduled := &write{
			id: len(w.writes), account: random.IntN(options.accountCount), teller: random.IntN(tellerCount), delta: random.IntN(10001) - 5000,
			isLong: random.Float64() < options.longShare, intendedStart: next,
		}
		if scheduled.isLong {
			scheduled.delta = 0
		} else if random.IntN(5) == 0 {
			scheduled.account = int(hotAccounts.Uint64())
		}
		w.writes = append(w.writes, scheduled)
		queue <- scheduled
	}
}

func (w *workload) runClient(ctx context.Context, connection *pgx.Conn, queue <-chan *write) {
	defer func() { _ = connection.Close(ctx) }()
	for next := range queue {
		if connection.IsClosed() {
			if replacement, err := pgx.Connect(ctx, w.url); err == nil {
				connection = replacement
			}
		}
		if next.isLong {
			_, next.err = connection.Exec(ctx, longSQL, next.id, longDuration.Seconds())
		} else {
			_, next.err = connection.Exec(ctx, transferSQL, next.id, next.account, next.teller, next.delta)
		}
		next.latency = time.Since(next.intendedStart)
	}
}

// stopAndCheck returns every write. It fails if one has failed, if an acknowledged one does not exist
// exactly once, or if the balances differ from the history.
func (w *workload) stopAndCheck(ctx context.Context) (writes []write, err error) {
	w.stop()
	w.clients.Wait()
	var acknowledgedIDs []int
	var firstFailure error
	for _, finished := range w.writes {
		if writes = append(writes, *finished); finished.err == nil {
			acknowledgedIDs = append(acknowledgedIDs, finished.id)
		} else if firstFailure == nil {
			firstFailure = fmt.Errorf("write %d: %w", finished.id, finished.err)
		}
	}
	connection, err := pgx.Connect(ctx, w.url)
	if err != nil {
		return writes, err
	}
	defer connection.Close(ctx)
	const query = `SELECT (SELECT count(*) FROM (SELECT unnest($1::int8[]) EXCEPT SELECT id FROM history) AS lost), count(*) - count(DISTINCT id),
		sum(delta) = ALL (ARRAY[(SELECT sum(balance) FROM accounts), (SELECT sum(balance) FROM tellers), (SELECT sum(balance) FROM branches)]) FROM history`
	var lostCount, repeatedCount int
	var isBalanced bool
	if err = connection.QueryRow(ctx, query, acknowledgedIDs).Scan(&lostCount, &repeatedCount, &isBalanced); err == nil && (lostCount+repeatedCount > 0 || !isBalanced) {
		err = fmt.Errorf("%d acknowledged writes are lost and %d repeated; the balances match the history: %t", lostCount, repeatedCount, isBalanced)
	}
	return writes, errors.Join(err, firstFailure)
}
