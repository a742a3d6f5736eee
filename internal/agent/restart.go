package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	suspensionFormatVersion = 1
	// suspendTimeout and sessionReturnTimeout keep a busy server and a paused proxy from using up
	// ownership.RestartTimeout.
	suspendTimeout       = 250 * time.Millisecond
	sessionReturnTimeout = 400 * time.Millisecond
)

// suspension names the primary that an agent has left running at its exit. While that process lives, its
// disk cannot have been replaced, so the next run continues its incarnation. For the same reason the file
// needs no fsync.
type suspension struct {
	FormatVersion int                   `json:"format_version"`
	BootID        string                `json:"boot_id"`
	Process       engine.ProcessID      `json:"process"`
	Incarnation   ownership.Incarnation `json:"incarnation"`
	Epoch         domain.Epoch          `json:"epoch"`
}

func writeSuspension(path string, suspended suspension) error {
	bootID, err := clock.ReadBootID()
	if err != nil {
		return err
	}
	suspended.FormatVersion, suspended.BootID = suspensionFormatVersion, bootID
	content, err := json.Marshal(suspended)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// takeSuspension reads and removes the file at path, and returns the zero value if there is none. A run
// that follows a crash must not find it, since the crashed run may have requested a release.
func takeSuspension(path string) (suspended suspension, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return suspension{}, nil
	}
	bootID, bootErr := clock.ReadBootID()
	err = errors.Join(err, bootErr, os.Remove(path), json.Unmarshal(content, &suspended))
	switch {
	case err != nil:
		return suspension{}, fmt.Errorf("%s: %w", path, err)
	case suspended.FormatVersion != suspensionFormatVersion:
		return suspension{}, fmt.Errorf("%s has format version %d, expected %d", path, suspended.FormatVersion, suspensionFormatVersion)
	case suspended.BootID != bootID:
		return suspension{}, errors.New("the host has restarted")
	}
	return suspended, nil
}

// isOwnerPrimary reports whether the record names this replica as the one that writes.
func (r *replica) isOwnerPrimary() bool {
	return r.getNodeStatus().Record.GetRoute(r.agent.config.Site).Agent == r.agent.config.Name
}

// leaveServer keeps the engine's Close from stopping a server that the next run can take over.
func (r *replica) leaveServer(ctx context.Context) {
	goal, canResume := r.previous.Goal, r.previous.CanResume
	if resumed := r.supervisor.resumedGoal; goal.Mode == ownership.ModeIdle && goal.Incarnation == resumed.Incarnation {
		// This run has read no record, and so has changed nothing.
		goal, canResume = resumed, true
	}
	// A former primary that is still suspended is no standby, and the engine could not close its connections to it.
	keepsRunning := r.agent.keepsStandbys.Load() && goal.Mode == ownership.ModeFollow && r.supervisor.sealedAt.IsZero()
	if canResume {
		err := r.supervisor.suspendPrimary(ctx, goal)
		if err != nil {
			r.logger.Warn("stopping the primary, which the next run could not resume", "error", err)
		}
		keepsRunning = err == nil
	}
	if keepsRunning {
		r.supervisor.process.SetOwned(false)
	}
}

func (s *supervisor) suspendPrimary(ctx context.Context, goal ownership.Goal) error {
	if s.getReport().Incarnation != goal.Incarnation {
		return errors.New("the server has failed")
	}
	ctx, cancel := context.WithTimeout(ctx, suspendTimeout)
	defer cancel()
	if err := s.engine.SuspendPrimary(ctx); err != nil {
		s.logger.Warn("the primary has not stored the agent's state", "error", err)
	}
	s.logger.Info("leaving the primary running", "pid", s.process.GetPID(), "failover_after", ownership.RestartTimeout)
	suspended := suspension{Process: s.process.GetID(), Incarnation: goal.Incarnation, Epoch: goal.Epoch}
	return writeSuspension(s.management.GetSuspensionPath(), suspended)
}

// resumePrimary continues the incarnation that the previous run has suspended, if any. It precedes the
// node's first step. The record then decides whether the server is still the primary.
func (s *supervisor) resumePrimary(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ownership.RestartTimeout)
	defer cancel()
	suspended, err := takeSuspension(s.management.GetSuspensionPath())
	if err == nil && suspended == (suspension{}) {
		return
	}
	if err == nil {
		err = s.engine.ResumePrimary(ctx, suspended.Process)
	}
	if err != nil {
		s.logger.Warn("cannot resume the primary of the previous run", "error", err)
		return
	}
	s.logger.Info("attached to the running primary", "pid", suspended.Process.PID, "epoch", suspended.Epoch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.ReplicaState = ownership.ReplicaState{Incarnation: suspended.Incarnation, CaughtUp: true}
	s.resumedGoal = ownership.Goal{Incarnation: suspended.Incarnation, Mode: ownership.ModeLead, Epoch: suspended.Epoch}
}

// returnSessions sends the held sessions back to their proxies, which keep them until a gate opens. It
// waits until the proxies have disconnected, since a request that is on its way when a connection breaks
// has an unknown outcome.
func (a *agent) returnSessions(gateListener net.Listener, gateStopped <-chan struct{}) {
	_ = gateListener.Close()
	for _, r := range a.listAllReplicas() {
		r.gate.Redirect(r.previous.Gate.Route)
		r.readOnly.setRole(roleNone)
	}
	select {
	case <-gateStopped:
	case <-time.After(sessionReturnTimeout):
	}
}
