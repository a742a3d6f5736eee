package gate

// A lock can outlast its transaction. A drain that held its holder would wait for the lock's waiters in vain.

// tryExemptFromHold reports whether the parked session may start its next transaction, for which the drain then waits.
func (s *session) tryExemptFromHold(current *status) bool {
	holder := s.protocol.LockHolder
	_, needsLogin := s.findLogin()
	if holder == nil || s.server == nil && !needsLogin || !current.belongsToEpoch(s.route.Epoch) {
		return false
	}
	// The drain also waits until a session has removed the state that blocks the handoff, such as a held cursor.
	isAwaited := !needsLogin && (s.gate.report.Load().isBlockedBy(s.stateErr) || holder.MayUnblockOthers(s.input.Bytes()))
	g := s.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// Once no session is undrained, WaitDrained may have returned.
	if g.drainingStatus != current || g.status.Load() != current || len(g.undrained) == 0 || !isAwaited && !g.nesting.takeSelection(s, current) {
		return false
	}
	g.undrained[s] = struct{}{}
	return true
}

// forwardExemptRequest follows tryExemptFromHold.
func (s *session) forwardExemptRequest(current *status) error {
	if login, isPending := s.findLogin(); isPending {
		return s.continueLogin(login, current)
	}
	s.exemptStatus = current
	defer func() { s.exemptStatus = nil }()
	s.startReplies()
	return s.forwardRequests()
}
