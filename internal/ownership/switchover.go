package ownership

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// switchover is the progress of a planned change of the primary within its site. The primary drains and
// seals as in a handoff, so that its sessions survive. It starts an election only once a standby has its
// whole log: it would otherwise diverge from its successor, and need a rewind or a copy.
type switchover struct {
	// basis is zero unless a switchover runs.
	basis     Record
	startedAt time.Duration
	// terminatesSessions ends a drain after leaveDrainTimeout.
	terminatesSessions bool
	// preferredAgent, if set, is the only possible successor until preferenceTimeout.
	preferredAgent string
	// isChecked allows the seal.
	isChecked bool
	// needsSealCheck delays the choice of a successor until ObserveSealCheck.
	needsSealCheck bool
	// storeTicket shows that the site store has answered since the seal, which ended at sealedAt.
	storeTicket uint64
	sealedAt    time.Duration
	// successor is the commit point. Once it is set, an election may begin at any time.
	successor Incarnation
}

// StartSwitchover makes the writable primary pass its duties to a standby of its site. If it has not drained, or none has
// caught up, within SwitchoverTimeout, the primary reopens in its epoch.
func (n *Node) StartSwitchover(now time.Duration, terminatesSessions bool) error {
	n.now = now
	if err := n.CheckSwitchover(); err != nil {
		return err
	}
	n.switchover = switchover{basis: n.record, startedAt: now, terminatesSessions: terminatesSessions}
	return nil
}

// CheckSwitchover returns the reason that StartSwitchover would fail.
func (n *Node) CheckSwitchover() error {
	switch {
	case n.handoff != nil:
		return fmt.Errorf("agent %s is running a handoff", n.config.Agent)
	case !n.isOpen() || !n.hasLease() || n.record.Detached || n.isLeavingOrSwitchingOver():
		return fmt.Errorf("agent %s is not the writable primary", n.config.Agent)
	case !slices.ContainsFunc(n.listRecentStatuses(n.config.LocalPeers, LeaseDuration), Status.isReplicating):
		return fmt.Errorf("none of %v has a standby that replicates", n.config.LocalPeers)
	}
	return nil
}

func (s Status) isReplicating() bool { return s.Ready && !s.Disconnected && !s.Leaving }

// ListSuccessors returns the agents to which a switchover could pass the primary now.
func (n *Node) ListSuccessors() (agents []string) {
	if n.CheckSwitchover() != nil {
		return nil
	}
	for _, status := range n.listRecentStatuses(n.config.LocalPeers, LeaseDuration) {
		if status.isReplicating() && !status.Damaged && !status.DiskFull {
			agents = append(agents, status.Agent)
		}
	}
	return agents
}

// PreferSuccessor follows StartSwitchover, which then passes the primary to agent unless that one is late.
func (n *Node) PreferSuccessor(agent string) { n.switchover.preferredAgent = agent }

// IsSwitchingOver is true from StartSwitchover until it is aborted or the election has ended.
func (n *Node) IsSwitchingOver() bool { return n.switchover.basis != Record{} }

// SwitchoverPhase says what a switchover waits for.
type SwitchoverPhase string

// The phases of a switchover, in order.
const (
	SwitchoverDraining SwitchoverPhase = "draining"
	// SwitchoverChecking asks for a call of ObserveSwitchoverCheck.
	SwitchoverChecking SwitchoverPhase = "checking"
	// SwitchoverSealing and SwitchoverSealed occur only after RequireSealCheck. The latter asks for a call of ObserveSealCheck.
	SwitchoverSealing SwitchoverPhase = "sealing"
	SwitchoverSealed  SwitchoverPhase = "sealed"
	SwitchoverMoving  SwitchoverPhase = "moving"
)

// GetSwitchoverPhase returns "" unless a switchover runs.
func (n *Node) GetSwitchoverPhase() SwitchoverPhase {
	switch {
	case !n.IsSwitchingOver():
		return ""
	case n.switchover.isChecked && n.switchover.needsSealCheck && n.hasReached(ModeSeal):
		return SwitchoverSealed
	case n.switchover.isChecked && n.switchover.needsSealCheck:
		return SwitchoverSealing
	case n.switchover.isChecked:
		return SwitchoverMoving
	case n.drain.isComplete:
		return SwitchoverChecking
	}
	return SwitchoverDraining
}

// ObserveSwitchoverCheck continues a switchover whose drained primary holds nothing that a standby lacks,
// and otherwise aborts it.
func (n *Node) ObserveSwitchoverCheck(hasPassed bool) {
	if hasPassed && n.GetSwitchoverPhase() == SwitchoverChecking {
		n.switchover.isChecked = true
	} else if !n.switchover.isChecked {
		n.switchover = switchover{}
	}
}

// RequireSealCheck follows StartSwitchover, if the standbys need more than the sealed log.
func (n *Node) RequireSealCheck() { n.switchover.needsSealCheck = true }

// ObserveSealCheck continues a switchover whose standbys have that, and otherwise aborts it.
func (n *Node) ObserveSealCheck(hasPassed bool) {
	if hasPassed && n.GetSwitchoverPhase() == SwitchoverSealed {
		n.switchover.needsSealCheck = false
	} else if n.switchover.needsSealCheck {
		n.switchover = switchover{}
	}
}

func (n *Node) advanceSwitchover() {
	s := &n.switchover
	switch {
	case !n.IsSwitchingOver():
	case !n.record.IsElecting() && !n.record.hasSamePrimary(s.basis):
		*s = switchover{}
	case s.successor != 0:
	case n.now-s.startedAt >= SwitchoverTimeout:
		*s = switchover{}
	case !n.hasReached(ModeSeal) || s.needsSealCheck:
	case s.storeTicket == 0:
		s.storeTicket, s.sealedAt = n.store.requestRead(), n.now
	case n.store.hasRead(s.storeTicket):
		s.successor = n.findSuccessor()
	}
}

// findSuccessor returns the least loaded standby that has replayed the sealed log, or 0. One that is still replaying gets
// maxLag, or the primary would go to whichever host reports first.
func (n *Node) findSuccessor() Incarnation {
	s := &n.switchover
	for _, status := range slices.SortedFunc(slices.Values(n.listRecentStatuses(n.config.LocalPeers, LeaseDuration)), compareHostLoads) {
		isAllowed := cmp.Or(s.preferredAgent, status.Agent) == status.Agent || n.now-s.startedAt >= preferenceTimeout
		switch {
		case !isAllowed || !status.Ready || status.Leaving || status.Damaged:
		case status.Position.Covers(n.replica.Position):
			return status.Incarnation
		case status.isReplicating() && n.now-s.sealedAt < maxLag && n.now-s.startedAt < preferenceTimeout:
			return 0
		}
	}
	return 0
}

// isPrimaryLeaving reports whether the owner's primary may be waiting for this standby's position.
func (n *Node) isPrimaryLeaving() bool { return n.now < n.lease.restartDeadline }
