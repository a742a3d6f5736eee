package fault_test

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/test/labtest"
)

var closedLoopSessionCount = flag.Int("closed-loop-sessions", 32, "sessions on each resource in the closed_loop scenarios")

const (
	maxPipelineDepth       = 8
	pipelinesPerConnection = 20
	pipelineTimeout        = time.Minute
	// largeValueSize exceeds a socket's buffer.
	largeValueSize = 300 << 10
	// A session's variant selects its behaviour. A reader writes nothing, and sends the count that its reply returns.
	largeVariant, readerVariant, reconnectingVariant = 1, 2, 7
)

var errWrongReply = errors.New("wrong reply")

// TestPipelinedSessionsKeepThePromisesAtFullSpeed saturates a PostgreSQL and a Redis that holds data. Each session increments
// its own counter, so a lost, repeated or reordered request shows in the next reply. Each write also stores the time at which it
// was sent. While both standbys are paused, no reply may have a time from after the start of that pause.
func TestPipelinedSessionsKeepThePromisesAtFullSpeed(t *testing.T) {
	buildScenario := func(name string, run func(*closedLoop)) scenario {
		return scenario{name: "closed_loop/" + name, prepare: placeBatchAtNorth, run: func(e *experiment) { e.runClosedLoop(run) }}
	}
	scenarios := selectScenarios(t, []scenario{
		buildScenario("handoffs", func(c *closedLoop) {
			for range 8 {
				c.pauseStandbys(4)
				c.moveBatch()
			}
		}),
		buildScenario("failovers", func(c *closedLoop) {
			c.allowsErrors.Store(true)
			for _, selectProcesses := range []processSelector{selectReplica(database, 0), selectAgent, selectReplica(cache, 0), selectHost, selectProxy} {
				c.injectFault(c.buildMajorityLossFault(actionPause, c.listStandbys()...))
				c.keepLoad(50 * time.Millisecond)
				c.injectFault(c.buildMajorityLossFault(actionKill, selectProcesses(c.experiment, c.owner)...))
				c.waitForRecovery()
				c.pauseStandbys(2)
				c.moveBatch()
			}
		}),
	})
	if *shardIndex != 0 {
		t.Skip("the first shard runs these scenarios")
	}
	c := startClusterWithRedis(t, "", true)
	for _, s := range scenarios {
		if !t.Run(s.name, func(t *testing.T) { c.requireScenario(t, s) }) {
			return
		}
	}
}

// closedLoop is the state that the sessions of one scenario share. Its times are microseconds since 1970.
type closedLoop struct {
	*experiment
	owner domain.Site
	// pausedAt is 0 unless the standbys of both resources are paused.
	pausedAt     atomic.Int64
	allowsErrors atomic.Bool
	sessions     []*counterSession
	// pipelineMutex is shared by the running pipelines.
	pipelineMutex sync.RWMutex
}

// counterConnection increments the counter of one session.
type counterConnection interface {
	readCounter() (int64, error)
	// runPipeline sends depth increments of count, and passes their results to check in order.
	runPipeline(count int64, depth int, check func(count, latestTime int64) error) error
	close()
}

type counterSession struct {
	name              string
	connect           func() (counterConnection, error)
	variant           int
	acknowledgedCount atomic.Int64
	// unansweredCount is the number of increments that may have run without a reply.
	unansweredCount int64
}

func (e *experiment) runClosedLoop(run func(*closedLoop)) {
	c := &closedLoop{experiment: e, owner: lab.North}
	e.connectThroughProxy("DROP TABLE IF EXISTS counters", "CREATE TABLE counters (id int PRIMARY KEY, count int8, sent_at int8)",
		fmt.Sprintf("INSERT INTO counters SELECT generate_series(0, %d), 0, 0", *closedLoopSessionCount))
	proxies, keyPrefix := e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleProxy }), rand.Int()
	for index := range *closedLoopSessionCount {
		urls, variant := proxies[index%len(proxies)].URLs, index/len(proxies)%(reconnectingVariant+1)
		for resource, connect := range map[string]func() (counterConnection, error){
			database: func() (counterConnection, error) { return connectPostgresCounter(urls[database], index, variant) },
			cache: func() (counterConnection, error) {
				return connectRedisCounter(urls[cache], fmt.Sprint(keyPrefix, "-", index), variant)
			},
		} {
			c.sessions = append(c.sessions, &counterSession{name: fmt.Sprint(resource, " session ", index), connect: connect, variant: variant})
		}
	}
	ctx, stop := context.WithCancel(e.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer e.healFaults()
	defer stop()
	for _, s := range c.sessions {
		clients.Go(func() { c.runSession(ctx, s) })
	}
	startedAt := time.Now()
	c.waitForProgress()
	run(c)
	c.waitForProgress()
	rates := map[string]float64{}
	for _, s := range c.sessions {
		rates[strings.Fields(s.name)[0]] += float64(s.acknowledgedCount.Load()) / time.Since(startedAt).Seconds()
	}
	e.t.Logf("requests a second: %.0f in PostgreSQL and %.0f in Redis", rates[database], rates[cache])
}

func (c *closedLoop) runSession(ctx context.Context, s *counterSession) {
	for ctx.Err() == nil {
		err := c.runConnection(ctx, s)
		if errors.Is(err, errWrongReply) || err != nil && !c.allowsErrors.Load() {
			c.t.Errorf("%s: %s: %v", time.Now().UTC().Format(time.StampMilli), s.name, err)
			return
		} else if err != nil {
			c.keepLoad(50 * time.Millisecond)
		}
	}
}

func (c *closedLoop) runConnection(ctx context.Context, s *counterSession) error {
	connection, err := s.connect()
	if err != nil {
		return err
	}
	defer connection.close()
	count, err := connection.readCounter()
	if err != nil {
		return err
	}
	if s.variant == readerVariant {
		count = s.acknowledgedCount.Load()
	}
	if acknowledgedCount := s.acknowledgedCount.Load(); count < acknowledgedCount || count > acknowledgedCount+s.unansweredCount {
		return fmt.Errorf("%w: the counter is %d after %d acknowledged and %d unanswered increments", errWrongReply, count, acknowledgedCount, s.unansweredCount)
	}
	s.unansweredCount -= count - s.acknowledgedCount.Swap(count)
	for index := 0; ctx.Err() == nil && err == nil && (s.variant != reconnectingVariant || index < pipelinesPerConnection); index++ {
		depth := max(1, rand.IntN(2*maxPipelineDepth)+1-maxPipelineDepth)
		s.unansweredCount += int64(depth)
		c.pipelineMutex.RLock()
		err = connection.runPipeline(s.acknowledgedCount.Load(), depth, func(count, latestTime int64) error {
			if pausedAt := c.pausedAt.Load(); pausedAt != 0 && latestTime > pausedAt {
				return fmt.Errorf("%w: it shows a write that was sent %d µs after both standbys had stopped", errWrongReply, latestTime-pausedAt)
			}
			s.unansweredCount--
			if expected := s.acknowledgedCount.Add(1); count != expected {
				return fmt.Errorf("%w: the counter is %d, expected %d", errWrongReply, count, expected)
			}
			return nil
		})
		c.pipelineMutex.RUnlock()
	}
	return err
}

func (c *closedLoop) waitForProgress() {
	for _, s := range c.sessions {
		previousCount := s.acknowledgedCount.Load()
		labtest.WaitUntil(c.t, func() error {
			if !c.t.Failed() && s.acknowledgedCount.Load() == previousCount {
				return fmt.Errorf("%s has had no reply after increment %d", s.name, previousCount)
			}
			return nil
		})
	}
	require.False(c.t, c.t.Failed(), "a session has failed")
}

func (c *closedLoop) listStandbys() []lab.Process {
	return slices.Concat(c.listReplicas(database, c.owner)[1:], c.listReplicas(cache, c.owner)[1:])
}

func (c *closedLoop) pauseStandbys(pauseCount int) {
	for range pauseCount {
		func() {
			// A session that sent during the injection would be waiting already, and send nothing that the check covers.
			c.pipelineMutex.Lock()
			defer c.pipelineMutex.Unlock()
			c.injectFault(c.buildMajorityLossFault(actionPause, c.listStandbys()...))
			c.pausedAt.Store(time.Now().UnixMicro())
		}()
		c.keepLoad(time.Duration(20+c.random.IntN(100)) * time.Millisecond)
		c.pausedAt.Store(0)
		c.healFaults()
		c.keepLoad(100 * time.Millisecond)
	}
	c.RequireHealthy(c.t)
}

func (c *closedLoop) moveBatch() {
	c.owner = getOtherSite(c.owner)
	c.placeBatch(c.owner)
	c.waitForProgress()
}

// postgresCounter has an advisory lock, and increments by a prepared statement that reads a setting.
type postgresCounter struct {
	connection  *pgconn.PgConn
	id, variant int
}

func connectPostgresCounter(proxyURL string, id, variant int) (counterConnection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), pipelineTimeout)
	defer cancel()
	connection, err := pgconn.Connect(ctx, proxyURL)
	if err != nil {
		return nil, err
	}
	// The lock also waits for the session's previous connection, whose requests may still run.
	err = connection.Exec(ctx, fmt.Sprintf("SET synchronous_commit = %s; SET test.id = %d; SELECT pg_advisory_lock(%[2]d)", []string{"on", "off", "local"}[variant%3], id)).Close()
	statement := `UPDATE counters SET count = count + 1, sent_at = $1 WHERE id = current_setting('test.id')::int RETURNING count, sent_at, $2::text`
	if variant == readerVariant {
		statement = "SELECT $1::int8, max(sent_at), $2::text FROM counters"
	}
	if err == nil {
		_, err = connection.Prepare(ctx, "increment", statement, nil)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	return &postgresCounter{connection, id, variant}, nil
}

func (p *postgresCounter) close() { _ = p.connection.Conn().Close() }

func (p *postgresCounter) readCounter() (int64, error) {
	results, err := p.connection.Exec(context.Background(), fmt.Sprint("SELECT count FROM counters WHERE id = ", p.id)).ReadAll()
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(results[0].Rows[0][0]), 10, 64)
}

func (p *postgresCounter) runPipeline(count int64, depth int, check func(count, latestTime int64) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), pipelineTimeout)
	defer cancel()
	pipeline, payload := p.connection.StartPipeline(ctx), buildPayload(count, p.variant)
	for index := range int64(depth) {
		argument := time.Now().UnixMicro()
		if p.variant == readerVariant {
			argument = count + index + 1
		}
		pipeline.SendQueryPrepared("increment", [][]byte{strconv.AppendInt(nil, argument, 10), []byte(payload)}, nil, nil)
		pipeline.SendPipelineSync()
	}
	if err := pipeline.Flush(); err != nil {
		return err
	}
	for range depth {
		reader, err := pipeline.GetResults()
		if err != nil {
			return err
		}
		result := reader.(*pgconn.ResultReader).Read()
		if result.Err != nil {
			return result.Err
		}
		// Only ReadyForQuery confirms the commit.
		if _, err := pipeline.GetResults(); err != nil {
			return err
		}
		if len(result.Rows) != 1 {
			return fmt.Errorf("%w: %d rows, expected 1", errWrongReply, len(result.Rows))
		}
		if err := checkFields(string(result.Rows[0][0]), string(result.Rows[0][1]), string(result.Rows[0][2]), payload, check); err != nil {
			return err
		}
	}
	return pipeline.Close()
}

// buildPayload returns the value that a request sends and its reply returns.
func buildPayload(count int64, variant int) string {
	if variant == largeVariant && count%50 == 0 {
		return strings.Repeat(fmt.Sprintf("%10d", count), largeValueSize/10)
	}
	return fmt.Sprint(count)
}

func checkFields(countText, timeText, payload, expectedPayload string, check func(count, latestTime int64) error) error {
	count, countErr := strconv.ParseInt(countText, 10, 64)
	latestTime, timeErr := strconv.ParseInt(timeText, 10, 64)
	if countErr != nil || timeErr != nil || payload != expectedPayload {
		return fmt.Errorf("%w: counter %.20q, time %.20q and payload %.20q, expected %.20q", errWrongReply, countText, timeText, payload, expectedPayload)
	}
	return check(count, latestTime)
}

// redisCounter has selected a database other than the default.
type redisCounter struct {
	connection net.Conn
	reader     *bufio.Reader
	key        string
	variant    int
}

func connectRedisCounter(proxyURL, key string, variant int) (counterConnection, error) {
	parsed, err := url.Parse(proxyURL)
	if err != nil {
		return nil, err
	}
	connection, err := net.DialTimeout("tcp", parsed.Host, pipelineTimeout)
	if err != nil {
		return nil, err
	}
	return &redisCounter{connection, bufio.NewReaderSize(connection, 4096), key, variant}, nil
}

func (r *redisCounter) close() { _ = r.connection.Close() }

// readValues returns the next valueCount replies, none of which has a line break.
func (r *redisCounter) readValues(valueCount int) (values []string, err error) {
	for len(values) < valueCount {
		line, err := r.reader.ReadString('\n')
		switch {
		case err != nil:
			return nil, err
		case line[0] == '-':
			return nil, errors.New(line)
		case line[0] != '$':
			values = append(values, strings.Trim(line, ":+\r\n"))
		}
	}
	return values, nil
}

func (r *redisCounter) sendRequests(requests []byte) error {
	_ = r.connection.SetDeadline(time.Now().Add(pipelineTimeout))
	_, err := r.connection.Write(requests)
	return err
}

func (r *redisCounter) readCounter() (int64, error) {
	if err := r.sendRequests(slices.Concat(resp.EncodeCommand("SELECT", "3"), resp.EncodeCommand("INCRBY", r.key, "0"),
		resp.EncodeCommand("SETNX", "sent_at", "0"))); err != nil {
		return 0, err
	}
	values, err := r.readValues(3)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(values[1], 10, 64)
}

func (r *redisCounter) runPipeline(count int64, depth int, check func(count, latestTime int64) error) error {
	var requests []byte
	payload := buildPayload(count, r.variant)
	for index := range int64(depth) {
		first, second := resp.EncodeCommand("INCR", r.key), resp.EncodeCommand("SET", "sent_at", fmt.Sprint(time.Now().UnixMicro()))
		if r.variant == readerVariant {
			first, second = resp.EncodeCommand("ECHO", fmt.Sprint(count+index+1)), resp.EncodeCommand("PING")
		}
		requests = slices.Concat(requests, first, second, resp.EncodeCommand("GET", "sent_at"), resp.EncodeCommand("ECHO", payload))
	}
	// The replies to a large pipeline would otherwise block its upload.
	sendResults := make(chan error, 1)
	go func() { sendResults <- r.sendRequests(requests) }()
	for range depth {
		values, err := r.readValues(4)
		if err == nil {
			err = checkFields(values[0], values[2], values[3], payload, check)
		}
		if err != nil {
			return err
		}
	}
	return <-sendResults
}
