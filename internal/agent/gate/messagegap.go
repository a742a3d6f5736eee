package gate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// The drain holds neither a direct client nor a background worker. A listener would miss their messages between its final capture
// and the seal, and between the promotion and its activation. A listener that may have missed one loses its reservation.

var errMessageMissed = errors.New("it may have missed a notification that was not sent through a proxy")

// messageWatch is a result of driver.MessageWatcher.
type messageWatch struct {
	mark          string
	hasNewMessage func() bool
}

// watchMessages returns nil if the server cannot be watched.
func (g *Gate) watchMessages(ctx context.Context, earlierMark string) *messageWatch {
	watcher, isWatcher := g.config.Driver.(driver.MessageWatcher)
	if !isWatcher {
		return nil
	}
	mark, hasNewMessage, err := watcher.WatchMessages(ctx, earlierMark)
	if err != nil {
		slog.Warn("a listener may miss a notification that is not sent through a proxy", "resource", g.config.Resource, "error", err)
		return nil
	}
	return &messageWatch{mark: mark, hasNewMessage: hasNewMessage}
}

// isListener needs the goroutine of a parked session, or the lock of a placeholder's entry.
func (s *session) isListener() bool {
	return s.protocol.Listener != nil && s.protocol.Listener.IsListening()
}

// sentReservations is what RecheckReservations needs of a call of SendReservations.
type sentReservations struct {
	api.Reservations
	send      func(context.Context, api.Reservations) error
	watch     *messageWatch
	listeners []*session
	// listenerStates has the reserved state of each listener, also of those that have not arrived.
	listenerStates map[string]bool
}

// NeedsReservationRecheck reports whether the last SendReservations has sent a listener.
func (g *Gate) NeedsReservationRecheck() bool { return g.reservations.sent.Load() != nil }

// RecheckReservations follows the seal. If a listener may have missed a message, it fails for a handoff that waits for
// sessions, and otherwise sends the reservations again without the listeners.
func (g *Gate) RecheckReservations(ctx context.Context) error {
	sent := g.reservations.sent.Load()
	if sent == nil || !sent.watch.hasNewMessage() {
		return nil
	}
	report, failure := g.report.Load(), &gatewire.ImmovableError{IsBlocking: true}
	failure.Reason = "LISTEN channels, and a direct client or a background worker has sent a notification during the hold"
	runOnEach(ctx, sent.listeners, func(index int, _ *status) error {
		report.recordCapture(sent.listeners[index], failure)
		return nil
	})
	if report.isBlockedBy(failure) {
		return failure
	}
	remaining := sent.Reservations
	remaining.Sequence, remaining.MessageMark = remaining.Sequence+1, ""
	remaining.Sessions = slices.DeleteFunc(slices.Clone(remaining.Sessions), func(reserved api.ReservedSession) bool { return sent.listenerStates[string(reserved.State)] })
	if err := sent.send(ctx, remaining); err != nil {
		return fmt.Errorf("withdraw the reservations of the listeners that may have missed a notification: %w", err)
	}
	return nil
}

// closeListenersAfterMessage follows the activation of the reserved connections.
func (g *Gate) closeListenersAfterMessage() {
	if watch := g.reservations.receivedWatch.Swap(nil); watch == nil || !watch.hasNewMessage() {
		return
	}
	g.updateReserved(func(_ *preparedServer, placeholder *session) error {
		if placeholder.isListener() {
			return errMessageMissed
		}
		return nil
	})
}
