package gate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// preparedLifetime covers the longest catch-up between the preparation and the hold.
	preparedLifetime = 2 * time.Minute
	// unclaimedLifetime is how long a prepared connection waits for its session once the gate has opened, and
	// reservedLifetime how long a reserved one does. That one's proxy is then taken for dead.
	unclaimedLifetime = 10 * time.Second
	reservedLifetime  = 5 * time.Minute
)

var errNotReserved = errors.New("its locks or subscriptions were not kept for it")

// preparedServers holds the server connections that wait for their sessions.
type preparedServers struct {
	// beginMutex makes a preparation wait until the connections of the previous one have ended. closeMutex
	// lets them expire one at a time, so that the exits of their processes do not delay transactions.
	beginMutex, closeMutex, mutex sync.Mutex
	preparationID                 uint64
	// entries is indexed by driver.Preparer.GetID.
	entries map[string]*preparedServer
	// baseStates maps a digest, as a string, to the *gatewire.BaseState of an entry.
	baseStates sync.Map
	// claimDeadline is the time by which the live sessions have claimed their entries.
	claimDeadline atomic.Pointer[time.Time]
	slots         slotLedger
}

// preparedServer is the connection of one session.
type preparedServer struct {
	id         string
	isReserved atomic.Bool
	// awaitsSuccessor is that of api.ReservedSession.
	awaitsSuccessor atomic.Bool
	closeTimer      *time.Timer

	mutex sync.Mutex
	// placeholder is a parked session without a proxy. It is nil before the first connection and after the last.
	placeholder *session
	isRemoved   bool
	// claimDigest is that of api.ReservedSession.
	claimDigest []byte
	// baseKey is the entry's key in baseStates.
	baseKey string
}

// PrepareServer applies a state from a SessionReplicator to a connection to the local standby, which becomes
// writable with the promotion. It closes the connections of any other preparation.
func (g *Gate) PrepareServer(request *api.SessionRequest) error {
	if g.status.Load().mode != modeRedirecting {
		return fmt.Errorf("the server of resource %q is not a standby", g.config.Resource)
	}
	g.prepared.beginPreparation(request.PreparationID)
	var closes sync.WaitGroup
	for _, id := range request.EndedIDs {
		closes.Go(func() { g.prepared.closeEntry(g.prepared.findEntry(string(id))) })
	}
	closes.Wait()
	if request.State == nil {
		return nil
	}
	return g.prepareServer(api.ReservedSession{State: request.State}, driver.StagePrepared)
}

// DiscardPreparedServers frees the slots that are kept for the sessions of a lost primary. Reserved connections stay.
func (g *Gate) DiscardPreparedServers() {
	g.prepared.expectSessions(nil)
	for _, entry := range g.prepared.listEntries() {
		if !entry.isReserved.Load() {
			go closePlaceholder(g.prepared.takePlaceholder(entry))
		}
	}
}

// ListPreparedIDs identifies the sessions whose prepared connections the server has not closed.
func (g *Gate) ListPreparedIDs() (ids [][]byte) {
	for _, entry := range g.prepared.listEntries() {
		entry.mutex.Lock()
		if placeholder := entry.placeholder; placeholder != nil && isServerAlive(placeholder.protocol.Preparer, placeholder.server) {
			ids = append(ids, []byte(entry.id))
		}
		entry.mutex.Unlock()
	}
	return ids
}

func (g *Gate) newPlaceholder(state []byte) (placeholder *session, err error) {
	placeholder = &session{sessionIdentity: sessionIdentity{gate: g}, capturedState: capturedState{encodedState: state}}
	placeholder.ctx, placeholder.stop = context.WithCancelCause(context.Background())
	endpoints := driver.Endpoints{GateAddress: g.getOwnAddress(), IsFromAgent: func() bool { return true }}
	placeholder.protocol, err = resolveProtocol(g.config.Driver.NewSession(placeholder.ctx, endpoints, state))
	if err != nil || placeholder.getID() == "" {
		placeholder.stop(nil)
		return nil, errors.Join(errors.New("the state is not that of a session which has logged in"), err)
	}
	return placeholder, nil
}

// getID is empty unless the session is a driver.Preparer and has logged in.
func (s *session) getID() string {
	if preparer := s.protocol.Preparer; preparer != nil {
		return preparer.GetID()
	}
	return ""
}

// prepareServer brings the connection for sent to stage. It reuses that of an earlier state of the session.
func (g *Gate) prepareServer(sent api.ReservedSession, stage driver.Stage) (err error) {
	next, err := g.newPlaceholder(sent.State)
	if err != nil {
		return err
	}
	entry := g.prepared.lockEntry(next.getID())
	defer entry.mutex.Unlock()
	defer panics.Recover(func(cause error) {
		g.prepared.removeLocked(entry)
		next.stop(cause)
		err = cause
	})
	if entry.isReserved.Load() {
		next.stop(nil)
		return nil // The state has been overtaken by the final one.
	}
	preparer := next.protocol.Preparer
	if !next.adoptServer(entry.placeholder) || preparer.ApplyState(next.server, stage) != nil {
		_, err = preparer.Connect(next.newDialer(g.status.Load()))
		if err == nil {
			err = preparer.ApplyState(next.server, stage)
		}
	}
	if err == nil && stage == driver.StagePrepared {
		err = preparer.WarmCaches(next.server)
		base := gatewire.NewBaseState(sent.State)
		g.prepared.baseStates.Delete(entry.baseKey)
		entry.baseKey = string(base.Digest[:])
		g.prepared.baseStates.Store(entry.baseKey, base)
	}
	entry.placeholder, entry.claimDigest = next, sent.ClaimDigest
	entry.awaitsSuccessor.Store(sent.AwaitsSuccessor)
	if err != nil {
		g.prepared.removeLocked(entry).stop(err)
		return errors.New(g.config.Driver.RedactError(err))
	}
	entry.isReserved.Store(stage == driver.StageReserved)
	// Open activates only the entries that are reserved when it changes the status. A later one could miss a notification or another holder.
	if current := g.status.Load(); entry.isReserved.Load() && (current.mode == modeOpen || current.openingID != 0) {
		g.prepared.removeLocked(entry).stop(errNotReserved)
		return errors.New("the gate has opened before the reservation was complete")
	}
	entry.closeTimer.Reset(entry.getLifetime(preparedLifetime))
	return nil
}

func (e *preparedServer) getLifetime(unreserved time.Duration) time.Duration {
	if e.isReserved.Load() && !e.awaitsSuccessor.Load() {
		return reservedLifetime
	}
	return unreserved
}

// adoptServer ends previous, which may be nil, and reports whether s has taken over a live connection from it.
func (s *session) adoptServer(previous *session) bool {
	if previous == nil {
		return false
	}
	defer previous.stop(errRedirected)
	preparer := s.protocol.Preparer
	if preparer.AdoptServer(previous.protocol.Preparer) != nil {
		return false
	}
	server := previous.server
	server.stopWatching()
	server.stopWatching = context.AfterFunc(s.ctx, server.closeSocket)
	s.server, server.detachCount = server, s.gate.status.Load().detachCount
	if !isServerAlive(preparer, server) {
		s.closeServer()
	}
	return s.server != nil
}

// retainServer turns the connection of a session that will return to this gate into a prepared one.
func (s *session) retainServer() {
	if s.server == nil || s.getID() == "" {
		return
	}
	placeholder, err := s.gate.newPlaceholder(s.encodedState)
	if err != nil {
		return
	}
	if !placeholder.adoptServer(s) {
		placeholder.stop(nil)
		return
	}
	s.gate.prepared.closeEntry(s.gate.prepared.findEntry(s.getID()))
	entry := s.gate.prepared.lockEntry(s.getID())
	defer entry.mutex.Unlock()
	entry.placeholder, entry.claimDigest = placeholder, computeDigest(s.encodedState)
	entry.isReserved.Store(s.needsReservation.Load())
	entry.awaitsSuccessor.Store(s.isClosing.Load())
	entry.closeTimer.Reset(entry.getLifetime(unclaimedLifetime))
	s.gate.prepared.beginClaimPeriod(claimPeriod)
}

func (p *preparedServers) beginPreparation(preparationID uint64) {
	p.beginMutex.Lock()
	defer p.beginMutex.Unlock()
	if preparationID != p.preparationID {
		p.preparationID = preparationID
		for _, entry := range p.listEntries() {
			p.closeEntry(entry)
		}
	}
}

// lockEntry returns the locked entry for id, which it creates if there is none.
func (p *preparedServers) lockEntry(id string) *preparedServer {
	for {
		p.mutex.Lock()
		entry := p.entries[id]
		if entry == nil {
			entry = &preparedServer{id: id}
			entry.closeTimer = time.AfterFunc(preparedLifetime, func() {
				p.closeMutex.Lock()
				defer p.closeMutex.Unlock()
				p.closeEntry(entry)
			})
			p.entries[id] = entry
		}
		p.mutex.Unlock()
		entry.mutex.Lock()
		if !entry.isRemoved {
			return entry
		}
		entry.mutex.Unlock()
	}
}

func (p *preparedServers) findEntry(id string) *preparedServer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.entries[id]
}

// findBaseState returns nil if suffix is nil or its base is unknown.
func (p *preparedServers) findBaseState(suffix *gatewire.StateSuffix) (base *gatewire.BaseState) {
	if suffix != nil {
		found, _ := p.baseStates.Load(string(suffix.BaseDigest))
		base, _ = found.(*gatewire.BaseState)
	}
	return base
}

func (p *preparedServers) listEntries() []*preparedServer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.entries))
}

// removeLocked needs entry.mutex. It returns the placeholder, which may be nil.
func (p *preparedServers) removeLocked(entry *preparedServer) (placeholder *session) {
	if !entry.isRemoved {
		p.mutex.Lock()
		delete(p.entries, entry.id)
		p.mutex.Unlock()
		p.baseStates.Delete(entry.baseKey)
	}
	entry.closeTimer.Stop()
	placeholder, entry.placeholder, entry.isRemoved = entry.placeholder, nil, true
	return placeholder
}

// takePlaceholder returns nil if entry is nil or has been taken.
func (p *preparedServers) takePlaceholder(entry *preparedServer) *session {
	if entry == nil {
		return nil
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return p.removeLocked(entry)
}

// closeEntry returns once the server has freed the slot and the locks of entry, which may be nil.
func (p *preparedServers) closeEntry(entry *preparedServer) {
	closePlaceholder(p.takePlaceholder(entry))
}

func closePlaceholder(placeholder *session) {
	if placeholder != nil {
		defer placeholder.stop(nil)
		_ = placeholder.server.SetDeadline(time.Now().Add(serverTimeout))
		gatewire.CloseWrite(placeholder.server.Conn)
		_, _ = io.Copy(io.Discard, placeholder.server)
	}
}

// observeOpening starts the time in which the sessions have to claim their connections.
func (p *preparedServers) observeOpening() {
	for _, entry := range p.listEntries() {
		entry.closeTimer.Reset(entry.getLifetime(unclaimedLifetime))
	}
}

func (p *preparedServers) beginClaimPeriod(duration time.Duration) {
	p.claimDeadline.Store(new(time.Now().Add(duration)))
}

func (p *preparedServers) isInClaimPeriod() bool {
	deadline := p.claimDeadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

// awaitsClaims reports whether an entry may belong to a session that is still idle at its proxy.
func (p *preparedServers) awaitsClaims() bool { return p.isInClaimPeriod() && len(p.listEntries()) > 0 }

// closeOneServer reports whether there was a connection without a reservation to close.
func (p *preparedServers) closeOneServer() bool {
	for _, entry := range p.listEntries() {
		if !entry.isReserved.Load() {
			p.closeEntry(entry)
			return true
		}
	}
	return false
}

// connectServer gives the session a server connection with its state up to stage.
func (s *session) connectServer(current *status, stage driver.Stage) error {
	preparer := s.protocol.Preparer
	if preparer == nil {
		return s.protocol.Restore(s.newDialer(current))
	}
	return s.connectWithinLimits(func() error { return s.claimOrConnect(preparer, current, stage) })
}

// claimOrConnect prefers the session's prepared connection. A full server makes room by losing another, whose client may have left.
func (s *session) claimOrConnect(preparer driver.Preparer, current *status, stage driver.Stage) error {
	entry := s.gate.prepared.findEntry(preparer.GetID())
	placeholder := s.gate.prepared.takePlaceholder(entry)
	switch {
	case placeholder != nil && entry.isReserved.Load() && bytes.Equal(entry.claimDigest, computeDigest(s.encodedState)):
		return s.claimReservation(placeholder)
	case preparer.NeedsReservation():
		s.adoptServer(placeholder) // The connection ends with the session.
		return errNotReserved
	case s.adoptServer(placeholder) && preparer.ApplyState(s.server, stage) == nil:
		return nil
	}
	for {
		_, err := preparer.Connect(s.newDialer(current))
		if err == nil {
			return preparer.ApplyState(s.server, stage)
		}
		if errors.Is(err, driver.ErrServerFull) && preparer.GetID() == "" && s.gate.prepared.awaitsClaims() {
			return s.awaitClaims()
		}
		if !errors.Is(err, driver.ErrServerFull) || !s.gate.prepared.closeOneServer() {
			return err
		}
	}
}
