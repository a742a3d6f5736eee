package session

import (
	"context"
	"strings"
	"sync"
	"time"

	goredis "github.com/redis/go-redis/v9"
)

// unblockTimeout bounds the commands of one unblockBatch.
const unblockTimeout = 2 * time.Second

// unblockRequest names one server connection that may wait in a blocking command.
type unblockRequest struct {
	clientAddress string
	command       *blockingCommand
	// result is nil if the server has no such connection.
	result *goredis.IntCmd
}

// getReplyKind returns the last argument of CLIENT UNBLOCK. A command that cannot be repeated gets an error.
func (r *unblockRequest) getReplyKind() string {
	if r.command.resolvedArguments.Load() == nil {
		return "ERROR"
	}
	return "TIMEOUT"
}

// unblockBatch holds the requests that share one CLIENT LIST, which takes time in proportion to the number of clients.
type unblockBatch struct {
	requests []*unblockRequest
	done     chan struct{}
	err      error
}

// unblockQueue runs one batch at a time, and collects the next one meanwhile.
type unblockQueue struct {
	runMutex, mutex sync.Mutex
	next            *unblockBatch
}

// PrepareInterruption implements driver.Unblocker by CLIENT UNBLOCK. Nothing is lost: the command has either
// taken an element and returns it, or takes none.
func (s *Session) PrepareInterruption(clientAddress string) func() error {
	c := s.blocking
	if !s.DelaysNextRequest() || s.transaction.isInMulti || s.sentCount != s.answeredCount+1 {
		return nil
	}
	auth, selection := s.state.Commands[commandAuth], s.state.Commands["SELECT"]
	return func() error {
		if c.countsAcknowledgements() && time.Since(c.startedAt) < acknowledgementTimeout {
			return nil
		}
		c.databaseIndex, c.auth = "0", auth
		if selection != nil {
			c.databaseIndex = selection[1]
		}
		request := &unblockRequest{clientAddress: clientAddress, command: c}
		err := s.driver.unblockClient(request)
		c.finishInterruption(s.ctx, request.result != nil && request.result.Val() == 1)
		return err
	}
}

func (d *Driver) unblockClient(request *unblockRequest) error {
	queue := &d.unblocks
	queue.mutex.Lock()
	isFirst := queue.next == nil
	if isFirst {
		queue.next = &unblockBatch{done: make(chan struct{})}
	}
	batch := queue.next
	batch.requests = append(batch.requests, request)
	queue.mutex.Unlock()
	if isFirst {
		queue.runMutex.Lock()
		defer queue.runMutex.Unlock()
		queue.mutex.Lock()
		queue.next = nil
		queue.mutex.Unlock()
		batch.err = d.unblockClients(batch.requests)
		close(batch.done)
	}
	<-batch.done
	return batch.err
}

func (d *Driver) unblockClients(requests []*unblockRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), unblockTimeout)
	defer cancel()
	clients, err := d.AdminClient.Do(ctx, commandClient, "LIST").Text()
	if err != nil {
		return err
	}
	clientIDs := map[string]string{}
	for line := range strings.Lines(clients) {
		id, rest, _ := strings.Cut(strings.TrimPrefix(line, "id="), " addr=")
		address, _, _ := strings.Cut(rest, " ")
		clientIDs[address] = id
	}
	pipeline := d.AdminClient.Pipeline()
	var resolvers []func()
	for _, request := range requests {
		if !request.command.isOversized {
			resolvers = append(resolvers, request.command.queueLastIDs(ctx, pipeline, d.AdminClient.Options().Password))
		}
	}
	if _, err := pipeline.Exec(ctx); err != nil && !goredis.HasErrorPrefix(err, "") {
		return err
	}
	for _, resolve := range resolvers {
		resolve()
	}
	for _, request := range requests {
		if id, isConnected := clientIDs[request.clientAddress]; isConnected {
			request.result = goredis.NewIntCmd(ctx, commandClient, "UNBLOCK", id, request.getReplyKind())
			_ = pipeline.Process(ctx, request.result)
		}
	}
	_, err = pipeline.Exec(ctx)
	return err
}
