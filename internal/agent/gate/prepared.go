package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const (
	// preparedLifetime covers the longest catch-up between the preparation and the hold.
	preparedLifetime = 2 * time.Minute
	// unclaimedLifetime is how long a prepared connection waits for its session once the gate has opened.
	unclaimedLifetime = 10 * time.Second
	// dormantLifetime is how long the states of the sessions that have not arrived are kept for a
	// rollback. Pools usually close an idle connection by then.
	dormantLifetime = 30 * time.Minute

	codeTooManyConnections = "53300"
)

// preparedServers holds the server connections that wait for the sessions of a handoff.
type preparedServers struct {
	// beginMutex makes a preparation wait until the connections of the previous one have ended.
	beginMutex, mutex sync.Mutex
	preparationID     uint64
	// placeholders and states are indexed by pgwire.Session.GetID. A placeholder is a parked session
	// without a proxy. states outlives it.
	placeholders map[string]*session
	states       map[string][]byte
	addedCount   int
	// closeTimer ends the placeholders, and forgetTimer the states.
	closeTimer, forgetTimer *time.Timer
}

// PrepareServer restores a state from PrepareHandoff on a new connection to the local standby, which
// becomes writable with the promotion. It closes the connections of any other preparationID.
func (g *Gate) PrepareServer(preparationID uint64, state []byte, isDormant bool) (err error) {
	current := g.status.Load()
	if current.mode != modeRedirecting {
		return fmt.Errorf("the server of resource %q is not a standby", g.config.Resource)
	}
	g.prepared.beginPreparation(preparationID)
	placeholder := &session{gate: g}
	placeholder.ctx, placeholder.stop = context.WithCancelCause(context.Background())
	defer func() {
		if err != nil {
			placeholder.stop(err)
		}
	}()
	if placeholder.protocol, err = g.newProtocol(placeholder.ctx, gatewire.Client{}, state); err != nil {
		return err
	}
	postgres, isPostgres := placeholder.protocol.(*pgwire.Session)
	if !isPostgres || !postgres.IsLoggedIn() {
		return errors.New("the state is not that of a PostgreSQL session which has logged in")
	}
	postgres.DiscardUnnamedStatement()
	if err = placeholder.openServer(current); err == nil {
		err = postgres.WarmCaches(placeholder.server)
	}
	if err != nil {
		return errors.New(redactServerError(err))
	}
	if isDormant {
		state = nil
	}
	return g.prepared.addPlaceholder(preparationID, postgres.GetID(), placeholder, state)
}

func (p *preparedServers) beginPreparation(preparationID uint64) {
	p.beginMutex.Lock()
	defer p.beginMutex.Unlock()
	if p.closeTimer != nil && preparationID == p.preparationID {
		return
	}
	p.closeServers()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closeTimer == nil {
		p.closeTimer, p.placeholders = time.AfterFunc(preparedLifetime, p.closeServers), map[string]*session{}
		p.forgetTimer = time.AfterFunc(dormantLifetime, func() { p.takeDormantStates() })
	}
	p.preparationID, p.states, p.addedCount = preparationID, map[string][]byte{}, 0
	p.closeTimer.Reset(preparedLifetime)
	p.forgetTimer.Reset(dormantLifetime)
}

func (p *preparedServers) addPlaceholder(preparationID uint64, sessionID string, placeholder *session, state []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if preparationID != p.preparationID || p.placeholders[sessionID] != nil {
		return errors.New("the session has been prepared again")
	}
	p.addedCount++
	if p.placeholders[sessionID] = placeholder; state != nil {
		p.states[sessionID] = state
	}
	return nil
}

func (p *preparedServers) takePlaceholder(sessionID string) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	placeholder := p.placeholders[sessionID]
	delete(p.placeholders, sessionID)
	delete(p.states, sessionID)
	return placeholder
}

// takeDormantStates returns the states of the sessions that have not arrived, and the number that were expected.
func (p *preparedServers) takeDormantStates() (states [][]byte, addedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, state := range p.states {
		states = append(states, state)
	}
	clear(p.states)
	return states, p.addedCount
}

// observeOpening shortens the lifetime of the connections to unclaimedLifetime.
func (p *preparedServers) observeOpening() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.placeholders) > 0 {
		p.closeTimer.Reset(unclaimedLifetime)
	}
}

// closeServers closes one connection at a time, so that the exits of the server processes do not delay
// running transactions.
func (p *preparedServers) closeServers() {
	for hasClosed := true; hasClosed; {
		hasClosed = p.closeOneServer()
	}
}

// closeOneServer reports whether there was a connection to close. It returns once its slot is free.
func (p *preparedServers) closeOneServer() bool {
	var placeholder *session
	p.mutex.Lock()
	for sessionID := range p.placeholders {
		placeholder = p.placeholders[sessionID]
		delete(p.placeholders, sessionID)
		break
	}
	p.mutex.Unlock()
	if placeholder == nil {
		return false
	}
	defer placeholder.stop(nil)
	_ = placeholder.server.SetDeadline(time.Now().Add(serverTimeout))
	gatewire.CloseWrite(placeholder.server.Conn)
	_, _ = io.Copy(io.Discard, placeholder.server)
	return true
}

// connectServer gives the session a server connection with its state. A full server makes room by losing
// a prepared connection, whose client may have left.
func (s *session) connectServer(current *status) error {
	if postgres, isPostgres := s.protocol.(*pgwire.Session); isPostgres && s.takePreparedServer(postgres, current) {
		return nil
	}
	for {
		if err := s.openServer(current); !isServerFull(err) || !s.gate.prepared.closeOneServer() {
			return err
		}
		s.closeServer()
	}
}

// takePreparedServer reports whether the session has continued on a connection from PrepareServer.
func (s *session) takePreparedServer(postgres *pgwire.Session, current *status) bool {
	placeholder := s.gate.prepared.takePlaceholder(postgres.GetID())
	if placeholder == nil {
		return false
	}
	defer placeholder.stop(nil)
	server := placeholder.server
	server.stopWatching()
	server.stopWatching = context.AfterFunc(s.ctx, func() { _ = server.Close() })
	_ = server.SetDeadline(time.Now().Add(serverTimeout))
	if postgres.TakeOverServer(placeholder.protocol.(*pgwire.Session), server) != nil || !current.isPromoting && !isServerUsable(postgres, server) {
		server.close()
		return false
	}
	s.server, server.detachCount = server, current.detachCount
	return true
}

func isServerFull(err error) bool {
	refusal, isRefused := errors.AsType[*pgwire.RefusalError](err)
	return isRefused && refusal.Code == codeTooManyConnections
}
