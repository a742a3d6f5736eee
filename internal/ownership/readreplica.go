package ownership

// stepReadReplica is Step for Config.IsReadReplica. The node follows the primary that its site's record names. It sends no
// status and changes no record, so no other node knows of it, counts it or can appoint it.
func (n *Node) stepReadReplica() Output {
	n.advanceAdoption()
	n.updateGoal()
	rebuild := RebuildDecision{Request: n.replica.Rebuild, IsAllowed: n.replica.Rebuild.Phase == RebuildRequested}
	output := Output{
		Adoption: n.adoption, Gate: GateGoal{Mode: GateRedirect}, Goal: n.goal,
		Tunnel:  TunnelPolicy{DialEpoch: n.record.Epoch, CanRestart: n.replica.Restart == RestartRequested, Rebuild: rebuild, Takeovers: n.takeovers},
		CanExit: n.leaving, StepInterval: steadyTickInterval,
	}
	if !n.store.isCallInFlight && n.now >= n.store.nextCallAt && !n.store.hasRead(n.store.requestedReads) {
		output.Transition = &Transition{Kind: Read}
		n.store.isCallInFlight, n.store.submittedReads = true, n.store.requestedReads
	}
	return output
}

// chooseReadReplicaGoal keeps the server running during an election, with no upstream.
func (n *Node) chooseReadReplicaGoal() Goal {
	switch {
	case n.isAttaching():
		return Goal{Mode: ModeFollow, Upstream: n.adoption.Primary}
	case !n.record.isVerified():
		return Goal{Mode: ModeIdle}
	case n.isClosed():
		return Goal{Mode: ModeStop}
	default:
		return Goal{Mode: ModeFollow, Upstream: n.record.Primary}
	}
}
