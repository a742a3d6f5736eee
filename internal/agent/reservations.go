package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	reservationsFormatVersion = 1
	// localReservationTimeout keeps a dead standby from delaying a restart or a switchover.
	localReservationTimeout = 300 * time.Millisecond
	reservationRetryDelay   = 20 * time.Millisecond
	// A switchover needs a standby to log each reserving session in. Its timeout leaves a second for the seal.
	reservationTimeoutPerSession = 20 * time.Millisecond
	maxLocalReservationTimeout   = 1500 * time.Millisecond
)

// storedReservations is what an agent that leaves its primary running passes to its next run.
type storedReservations struct {
	FormatVersion int `json:"format_version"`
	api.Reservations
}

// sendReservations follows a drain. handoffTarget is empty if the next primary is one of this site.
func (r *replica) sendReservations(ctx context.Context, handoffTarget string) error {
	if handoffTarget == "" {
		return r.gate.SendReservations(ctx, true, r.reserveLocally)
	}
	return r.gate.SendReservations(ctx, false, func(ctx context.Context, reservations api.Reservations) error {
		_, err := callPeer(ctx, r.agent, handoffTarget, rpc.ReserveSessions, &reservations)
		return err
	})
}

// computeReservationTimeout adds nothing for an agent that exits, since its next run takes the reservations from a file.
func computeReservationTimeout(sessionCount int, isExiting bool) time.Duration {
	if isExiting {
		return localReservationTimeout
	}
	return min(localReservationTimeout+time.Duration(sessionCount)*reservationTimeoutPerSession, maxLocalReservationTimeout)
}

// reserveLocally succeeds if any of the possible next primaries has the reservations.
func (r *replica) reserveLocally(ctx context.Context, reservations api.Reservations) error {
	isExiting := r.getNodeStatus().Leaving && !r.isLeaving.Load()
	ctx, cancel := context.WithTimeout(ctx, computeReservationTimeout(len(reservations.Sessions), isExiting))
	defer cancel()
	var calls sync.WaitGroup
	peers := r.listLocalPeers()
	results := make([]error, len(peers))
	for index, peer := range peers {
		calls.Go(func() { _, results[index] = callPeer(ctx, r.agent, peer, rpc.ReserveSessions, &reservations) })
	}
	calls.Wait()
	if isExiting {
		content, err := json.Marshal(storedReservations{reservationsFormatVersion, reservations})
		results = append(results, errors.Join(err, os.WriteFile(r.getReservationsPath(), content, 0o600)))
	}
	if slices.Contains(results, nil) {
		return nil
	}
	return errors.Join(results...)
}

func (r *replica) getReservationsPath() string {
	return filepath.Join(r.agent.config.StateDirectory, r.resource+".sessions")
}

// resumeReservations follows resumePrimary. The file holds credentials, so it is removed in any case.
func (r *replica) resumeReservations(ctx context.Context) {
	content, err := os.ReadFile(r.getReservationsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var stored storedReservations
	err = errors.Join(err, os.Remove(r.getReservationsPath()), json.Unmarshal(content, &stored))
	if err == nil && stored.FormatVersion == reservationsFormatVersion && stored.Epoch == r.supervisor.resumedGoal.Epoch {
		revocation := api.Reservations{Resource: r.resource, Epoch: stored.Epoch, Sequence: stored.Sequence + gate.RevocationSequenceGap}
		r.gate.SetRevocation(func() { _ = r.reserveLocally(ctx, revocation) }) // The standbys' reservations expire otherwise.
		// The server processes of the previous run may not have exited yet.
		retryContext, cancel := context.WithTimeout(ctx, localReservationTimeout)
		defer cancel()
		err = r.gate.ReserveServers(stored.Reservations)
		for err != nil && clock.Sleep(retryContext, reservationRetryDelay) == nil {
			err = r.gate.ReserveServers(stored.Reservations)
		}
	}
	if err != nil {
		r.logger.Warn("sessions with advisory locks or LISTEN channels may be closed", "error", err)
	}
}
