package slots

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/platform/clock"
)

// RetentionSlotName is the physical slot of package retention.
const RetentionSlotName = "siteshift_wal_retention"

// RemoveManagedSlots removes what nothing would advance after a detach: the agent's physical slots, and a standby's copies.
func (s *Server) RemoveManagedSlots(ctx context.Context, isPrimary, isRunning bool) (err error) {
	names := []string{HorizonSlotName, RetentionSlotName}
	if !isPrimary {
		var copies []string
		copies, err = s.listReplicatedNames()
		names = append(names, copies...)
	}
	if isPrimary {
		err = s.removeMarkers()
	}
	for _, name := range names {
		switch _, statError := os.Stat(s.getSlotPath(name)); {
		case errors.Is(statError, os.ErrNotExist):
		case isRunning:
			err = errors.Join(err, s.dropSlotWhenReleased(ctx, name))
		default:
			err = errors.Join(err, s.removeSlotFiles(name))
		}
	}
	return err
}

// removeSlotFiles needs a stopped server. That does not start with a partly removed slot, unless its directory has the suffix .tmp.
func (s *Server) removeSlotFiles(name string) error {
	return errors.Join(os.Rename(s.getSlotPath(name), s.getSlotPath(name+".tmp")), os.RemoveAll(s.getSlotPath(name+".tmp")))
}

// dropSlotWhenReleased waits for a backend that outlives the agent's connection or its cancelled query, and still holds the slot.
func (s *Server) dropSlotWhenReleased(ctx context.Context, name string) error {
	const releaseTimeout, retryInterval = 10 * time.Second, 20 * time.Millisecond
	// A temporary slot can also end between the query's lookup and its drop.
	const objectInUse, undefinedObject = "55006", "42704"
	for deadline := time.Now().Add(releaseTimeout); ; {
		err := s.dropSlot(ctx, name)
		refusal, isRefused := errors.AsType[*pgconn.PgError](err)
		if !isRefused || refusal.Code != objectInUse && refusal.Code != undefinedObject || time.Now().After(deadline) || clock.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}
