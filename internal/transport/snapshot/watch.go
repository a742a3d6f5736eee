package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// silenceTimeout is the time without a message after which a stream counts as broken.
	silenceTimeout = 3 * api.SnapshotHeartbeatInterval
	// retryDelay separates two passes over the list of control nodes.
	retryDelay = 50 * time.Millisecond
)

var errSilentStream = errors.New("no snapshot or heartbeat within " + silenceTimeout.String())

// Watch passes the full snapshot of node to receive at the start of each stream and after each
// change, until ctx ends. It moves to the next of controlAddresses when a stream fails or misses
// its heartbeats. Calls of receive are sequential.
func Watch(ctx context.Context, client *rpc.Client, controlAddresses []string, node string, receive func(api.Snapshot)) {
	WatchWithAddress(ctx, client, controlAddresses, node, api.Snapshot{}, func(_ string, current api.Snapshot) { receive(current) })
}

// WatchWithAddress is Watch that also passes the address of the control node that sent the snapshot.
// No control node sends what known, or a later snapshot, already holds.
func WatchWithAddress(
	ctx context.Context, client *rpc.Client, controlAddresses []string, node string, known api.Snapshot, receive func(controlAddress string, current api.Snapshot),
) {
	followStreams(ctx, client, controlAddresses, node, known, receive, func(time.Duration) error { return nil })
}

// WatchWithConfirmation is WatchWithAddress that also calls confirm after each message, including a heartbeat. gap is the time since the
// previous call or the start of the stream, so a message that has waited for a paused process has a long one. An error ends the stream.
func WatchWithConfirmation(
	ctx context.Context, client *rpc.Client, controlAddresses []string, node string, known api.Snapshot,
	receive func(controlAddress string, current api.Snapshot), confirm func(gap time.Duration) error,
) {
	followStreams(ctx, client, controlAddresses, node, known, receive, confirm)
}

// WatchWithHeartbeats is Watch that also calls notifyMessage for each message, including a heartbeat.
func WatchWithHeartbeats(ctx context.Context, client *rpc.Client, controlAddresses []string, node string, receive func(api.Snapshot), notifyMessage func()) {
	followStreams(ctx, client, controlAddresses, node, api.Snapshot{}, func(_ string, current api.Snapshot) { receive(current) }, func(time.Duration) error {
		notifyMessage()
		return nil
	})
}

func followStreams(
	ctx context.Context, client *rpc.Client, controlAddresses []string, node string, known api.Snapshot, receive func(string, api.Snapshot),
	confirm func(gap time.Duration) error,
) {
	if len(controlAddresses) == 0 {
		<-ctx.Done()
		return
	}
	// A random order spreads the watchers over the control nodes.
	order := rand.Perm(len(controlAddresses))
	isOutageLogged, request := false, &api.WatchSnapshotRequest{Node: node, Known: ComputeDigests(known)}
	for {
		for _, index := range order {
			address := controlAddresses[index]
			err := readStream(ctx, client, address, request, known, confirm, func(current api.Snapshot) {
				known, isOutageLogged = current, false
				receive(address, current)
			})
			if ctx.Err() != nil {
				return
			}
			if !isOutageLogged {
				slog.Warn("snapshot stream ended; trying the other control nodes", "address", address, "error", err)
				isOutageLogged, request.Known = true, ComputeDigests(known)
			}
		}
		if clock.Sleep(ctx, retryDelay+rand.N(retryDelay)) != nil {
			return
		}
	}
}

func readStream(
	ctx context.Context, client *rpc.Client, address string, request *api.WatchSnapshotRequest, known api.Snapshot,
	confirm func(gap time.Duration) error, receive func(api.Snapshot),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silenceTimer := time.AfterFunc(silenceTimeout, func() { cancel(errSilentStream) })
	defer silenceTimer.Stop()

	var current api.Snapshot
	isFirstMessage, previousTime := true, clock.ReadBootTime()
	err := rpc.WatchSnapshot.Call(ctx, client, address, request, func(delta *api.Snapshot) error {
		// The time spent in receive is not silence of the control node.
		silenceTimer.Stop()
		defer silenceTimer.Reset(silenceTimeout)
		switch {
		case isFirstMessage:
			current, isFirstMessage = RestoreKnown(*delta, known), false
			receive(current)
		case !IsEmpty(*delta):
			current = Merge(current, *delta)
			receive(current)
		}
		gap := clock.ReadBootTime() - previousTime
		previousTime += gap
		return confirm(gap)
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
