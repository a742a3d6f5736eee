// Package supervision decides how a server reaches the goals of its ownership.Node, and what may be reported of it. It
// performs no I/O and reads no clock. The caller runs one goal at a time: it passes each to Sequencer.Step, and carries
// out the actions in order. While a goal is ownership.ModeFollow, it passes each poll of the server to Standby.Step.
// An action that fails ends the incarnation, and the node then answers with a goal for the next one.
package supervision

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// RestartDelay slows the loop of a server that fails at each start.
const RestartDelay = 200 * time.Millisecond

// Action is one step toward a goal.
type Action string

// The actions, in the order in which Step can return them.
const (
	// OwnServer allows the agent to kill the server, and DisownServer forbids that.
	OwnServer    Action = "own_server"
	DisownServer Action = "disown_server"
	// ProbeStandby ends a list. It asks for another Step, with Observation.Probe.
	ProbeStandby Action = "probe_standby"
	// AssumeEpoch makes an attached primary that of the goal's epoch.
	AssumeEpoch Action = "assume_epoch"
	// ResetStreams closes the downstream connections and forgets their acknowledgements.
	ResetStreams Action = "reset_streams"
	// ResetServer kills the server, and AwaitRestart then waits for RestartDelay since the previous such kill.
	ResetServer  Action = "reset_server"
	AwaitRestart Action = "await_restart"
	// ForgetSeal ends the delay of a former primary's restart, and EndSealWatch the pings of a sealed server.
	ForgetSeal   Action = "forget_seal"
	EndSealWatch Action = "end_seal_watch"
	// PursueGoal reaches the goal's mode and maintains it, until the goal changes.
	PursueGoal Action = "pursue_goal"
)

// ProbeResult is the answer to ProbeStandby.
type ProbeResult int

// The results of a probe.
const (
	NotProbed ProbeResult = iota
	// StandbyAttached means that the engine has taken over a standby of the agent's previous run.
	StandbyAttached
	NoStandby
)

// Observation is the input of Sequencer.Step.
type Observation struct {
	Goal ownership.Goal
	// Incarnation is the current one. A goal of another is outdated.
	Incarnation ownership.Incarnation
	Probe       ProbeResult
}

// Sequencer decides what survives a change of the goal.
type Sequencer struct {
	Capabilities domain.Capabilities
	// Previous is the last goal that was pursued, or that of the primary which the agent's previous run has left.
	Previous ownership.Goal
}

// Step returns nothing for a goal that is outdated or has been pursued.
func (s *Sequencer) Step(observation Observation) []Action {
	goal, previous := observation.Goal, s.Previous
	if goal.Incarnation != observation.Incarnation || goal == previous {
		return nil
	}
	actions := []Action{OwnServer}
	wasAttached := previous.Mode == ownership.ModeAttach && goal.Incarnation == previous.Incarnation
	isReset := false
	switch {
	case goal.Mode == ownership.ModeAttach:
		actions = []Action{DisownServer}
	case wasAttached && goal.Mode == ownership.ModeLead:
		actions = append(actions, AssumeEpoch)
	case previous.Mode == "" && observation.Probe == NotProbed:
		return append(actions, ProbeStandby)
	case observation.Probe == StandbyAttached:
	case wasAttached || goal.Incarnation != previous.Incarnation:
		actions, isReset = append(actions, ResetStreams, ResetServer, AwaitRestart), true
	}
	if !isReset && !s.keepsStreams(previous.Mode, goal.Mode) {
		actions = append(actions, ResetStreams)
	}
	if goal.Mode != ownership.ModeFollow {
		// A site that has kept the resource may need this replica for its next write.
		actions = append(actions, ForgetSeal)
	}
	if goal.Mode != ownership.ModeLead {
		actions = append(actions, EndSealWatch)
	}
	s.Previous = goal
	return append(actions, PursueGoal)
}

// keepsStreams is true for the steps of a handoff or an adoption that keep the server running, and nothing else.
func (s *Sequencer) keepsStreams(previous, next ownership.Mode) bool {
	return next == ownership.ModeSeal || previous == ownership.ModeFollow && next != ownership.ModeFreeze ||
		next == ownership.ModeLead && (previous == ownership.ModeAttach || previous == ownership.ModeSeal && s.Capabilities.HasOrderedLog())
}
