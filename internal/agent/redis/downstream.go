package redis

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	// disklessPrefix begins a snapshot after which the server sends nothing until the replica's first acknowledgement.
	disklessPrefix = "$EOF:"
	// backlogRetention is how long a replica has to connect again after a copy, whatever the size of the backlog.
	backlogRetention  = 5 * time.Second
	barrierRetryDelay = 100 * time.Millisecond
)

var errOutdatedConfiguration = errors.New("the configuration has changed during the copy")

// copySet holds the connections that carry a snapshot. It precedes any later change of the configuration, so such a
// connection is closed for the change only once the replica has loaded it.
type copySet struct {
	mutex      sync.Mutex
	isOutdated map[*engine.Downstream]bool
}

func (c *copySet) addCopy(downstream *engine.Downstream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isOutdated[downstream] = false
}

func (c *copySet) removeCopy(downstream *engine.Downstream) (isOutdated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer delete(c.isOutdated, downstream)
	return c.isOutdated[downstream]
}

// closeOutdatedStreams makes every downstream replica fetch the configuration before any later write.
func (e *Engine) closeOutdatedStreams() {
	e.copies.mutex.Lock()
	defer e.copies.mutex.Unlock()
	e.Downstreams.CloseSelected(func(downstream *engine.Downstream) bool {
		_, isCopy := e.copies.isOutdated[downstream]
		if isCopy {
			e.copies.isOutdated[downstream] = true
		}
		return !isCopy
	})
}

// ServeDownstream implements engine.Engine.
func (e *Engine) ServeDownstream(ctx context.Context, connection net.Conn, downstream *engine.Downstream) error {
	server, releaseAddress, err := e.dialServer(ctx)
	if err != nil {
		return err
	}
	defer releaseAddress()
	defer e.copies.removeCopy(downstream)
	relay := &downstreamRelay{engine: e, connection: connection, downstream: downstream, isVoter: !e.Resource.Cache && !downstream.IsRemote}
	if downstream.IsUrgent != nil {
		server = engine.ReadInBatches(server, func() bool { return !relay.isStreaming.Load() || downstream.IsUrgent() })
	}
	return engine.Relay(ctx, connection, server, relay.forwardCommands, relay.forwardStream)
}

// downstreamRelay is the upstream's end of one replication connection.
type downstreamRelay struct {
	engine     *Engine
	connection net.Conn
	downstream *engine.Downstream
	isVoter    bool
	timeline   atomic.Uint64
	// isStreaming is set by the first acknowledgement, which follows the handshake and any snapshot.
	isStreaming atomic.Bool
}

func (r *downstreamRelay) forwardStream(ctx context.Context, replica io.Writer, server io.Reader) error {
	var isFull bool
	stream, err := forwardHandshake(replica, server, func(start streamStart) {
		// The server sends this reply before it forks, which takes long for a large one.
		if isFull = start.isFull; isFull {
			r.engine.copies.addCopy(r.downstream)
		}
		r.timeline.Store(uint64(start.timeline))
		if r.isVoter {
			r.engine.majority.beginTimeline(start.timeline)
		}
	})
	if err != nil {
		return err
	}
	if isFull {
		if prefix, _ := stream.Peek(len(disklessPrefix)); string(prefix) != disklessPrefix && r.engine.copies.removeCopy(r.downstream) {
			return errOutdatedConfiguration
		}
	}
	if r.downstream.IsRemote && !r.engine.Resource.Cache {
		return engine.CopyAfterBarrier(ctx, replica, stream, r.engine.awaitSavedStream)
	}
	return engine.CopyBytes(ctx, replica, stream)
}

// awaitSavedStream returns once no failover can discard what the primary has sent, so that the other site shows only saved data.
// It outlasts a busy server, since the end of the stream would restart a copy.
func (e *Engine) awaitSavedStream(ctx context.Context) error {
	for {
		_, err := e.WriteMarker(ctx)
		if err == nil || errors.Is(err, errNotPrimary) || clock.Sleep(ctx, barrierRetryDelay) != nil {
			return err
		}
	}
}

func (r *downstreamRelay) forwardCommands(ctx context.Context, server io.Writer, replica io.Reader) error {
	return readReplicaCommands(replica, func(command resp.Value) error {
		offset, isAcknowledgement := parseAcknowledgement(command)
		if isAcknowledgement {
			r.isStreaming.Store(true)
		}
		switch {
		case !isAcknowledgement:
			command = r.engine.fork.Load().translateRequest(command)
		case r.engine.copies.removeCopy(r.downstream):
			// The server keeps the writes since the snapshot in its backlog for as long as its connection stays open.
			return errors.Join(errOutdatedConfiguration, r.connection.Close(), clock.Sleep(ctx, backlogRetention))
		case r.isVoter && ctx.Err() == nil:
			r.engine.majority.advancePosition(domain.Position{Timeline: domain.Timeline(r.timeline.Load()), LSN: offset})
		}
		_, err := server.Write(command)
		return err
	})
}
