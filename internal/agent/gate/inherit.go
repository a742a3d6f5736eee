package gate

import "siteshift.example/siteshift/internal/domain"

// inheritance makes the sessions that a gate has forwarded to an unmanaged server part of that server's first managed epoch.
type inheritance struct {
	// epoch includes every earlier one. driverEpoch is what its sessions' drivers see, and stays the same for one server process.
	epoch, driverEpoch domain.Epoch
}

func (i inheritance) resolveEpoch(epoch domain.Epoch) domain.Epoch { return max(epoch, i.epoch) }

// getDriverEpoch never returns 0, the epoch of a server that has never been managed.
func (i inheritance) getDriverEpoch(epoch domain.Epoch) domain.Epoch {
	if epoch <= i.epoch {
		epoch = i.driverEpoch
	}
	return max(epoch, 1)
}

// InheritSessions moves the gate to epoch with all its sessions, also those in flight. The server must be the same process.
func (g *Gate) InheritSessions(epoch domain.Epoch) {
	g.updateStatus(func(next *status) {
		next.inheritance, next.epoch = inheritance{epoch: epoch, driverEpoch: next.inheritance.getDriverEpoch(next.epoch)}, epoch
	})
}

// belongsToEpoch reports whether a session of sessionEpoch is one of the epoch that is open or held.
func (s *status) belongsToEpoch(sessionEpoch domain.Epoch) bool {
	return s.epoch == s.inheritance.resolveEpoch(sessionEpoch)
}

// observeRequest reports whether the gate forwards to an unmanaged primary.
func (g *Gate) observeRequest() (isForwarding bool) {
	return g.config.ObserveRequest != nil && g.config.ObserveRequest()
}
