package session

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A lookup in the Performance Schema visits every thread, and the Inspector has few connections. So the sessions that wait for the same
// query share one execution. That begins after each of them has asked, and so is as current as one of its own.

const (
	// maxBatchSize keeps one execution far below inspectionTimeout.
	maxBatchSize = 256
	// maxBatchConcurrency leaves a connection of the Inspector to the logins.
	maxBatchConcurrency = 3
)

// threadQuery has the columns thread id, kind, name and value. Its first verb takes a list of thread ids, and its optional second
// one the result of formatSchemaChecks.
type threadQuery string

// threadRequest is the part of one session in a batch. Closing done publishes found and err.
type threadRequest struct {
	threadID uint64
	schema   string
	found    inspection
	err      error
	done     chan struct{}
}

// batchQueue has the requests that wait for one threadQuery.
type batchQueue struct {
	mutex       sync.Mutex
	pending     []*threadRequest
	workerCount int
}

// inspectThread runs query for the session's thread.
func (s *Session) inspectThread(query threadQuery) (inspection, error) {
	request := &threadRequest{threadID: s.threadID, schema: s.state.Context.Schema, done: make(chan struct{})}
	stored, _ := s.server.batchQueues.LoadOrStore(query, new(batchQueue))
	if queue := stored.(*batchQueue); queue.addRequest(request) {
		go s.server.runBatches(context.WithoutCancel(s.ctx), query, queue)
	}
	select {
	case <-request.done:
		return request.found, request.err
	case <-s.ctx.Done():
		return inspection{}, s.ctx.Err()
	}
}

func (q *batchQueue) addRequest(request *threadRequest) (needsWorker bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, request)
	if needsWorker = q.workerCount < maxBatchConcurrency; needsWorker {
		q.workerCount++
	}
	return needsWorker
}

// takeBatch ends the calling worker if it returns no request.
func (q *batchQueue) takeBatch() []*threadRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := slices.Clone(q.pending[:min(len(q.pending), maxBatchSize)])
	if q.pending = slices.Delete(q.pending, 0, len(batch)); len(batch) == 0 {
		q.workerCount--
	}
	return batch
}

// runBatches fails all waiting requests after an error, so that none waits for the timeouts of several executions.
func (s *Server) runBatches(ctx context.Context, query threadQuery, queue *batchQueue) {
	for batch := queue.takeBatch(); len(batch) > 0; batch = queue.takeBatch() {
		err := s.runBatch(ctx, query, batch)
		if err != nil {
			queue.mutex.Lock()
			batch, queue.pending = append(batch, queue.pending...), nil
			queue.mutex.Unlock()
		}
		for _, request := range batch {
			request.err = err
			close(request.done)
		}
	}
}

func (s *Server) runBatch(ctx context.Context, query threadQuery, batch []*threadRequest) error {
	var ids []string
	requests, idsBySchema := map[string]*threadRequest{}, map[string][]string{}
	for _, request := range batch {
		id := strconv.FormatUint(request.threadID, 10)
		ids, requests[id], idsBySchema[request.schema] = append(ids, id), request, append(idsBySchema[request.schema], id)
	}
	return scanColumns(ctx, s.Inspector, fmt.Sprintf(string(query), strings.Join(ids, ","), formatSchemaChecks(idsBySchema)), func(row []sql.RawBytes) {
		requests[string(row[0])].found.addRow(string(row[1]), string(row[2]), string(row[3]))
	})
}

// formatSchemaChecks returns the branches of a union that name each thread whose default schema has been dropped.
func formatSchemaChecks(idsBySchema map[string][]string) string {
	var branches strings.Builder
	for schema, ids := range idsBySchema {
		if schema != "" {
			fmt.Fprintf(&branches, ` UNION ALL SELECT THREAD_ID, 'obstacle', 'a default schema that has been dropped', 0 FROM performance_schema.threads
				WHERE THREAD_ID IN (%s) AND NOT EXISTS (SELECT 1 FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = _utf8mb3 X'%x')`, strings.Join(ids, ","), schema)
		}
	}
	return branches.String()
}
