package slots

import (
	"context"
	"errors"
	"os"
)

// RetentionSlotName is the physical slot of package retention.
const RetentionSlotName = "siteshift_wal_retention"

// RemoveManagedSlots removes what nothing would advance after a detach: the agent's physical slots, and a standby's copies.
func (s *Server) RemoveManagedSlots(ctx context.Context, isPrimary, isRunning bool) (err error) {
	names := []string{HorizonSlotName, RetentionSlotName}
	if !isPrimary {
		names = append(names, s.listReplicatedNames()...)
	}
	if isPrimary {
		err = s.removeMarkers()
	}
	for _, name := range names {
		switch _, statError := os.Stat(s.getSlotPath(name)); {
		case errors.Is(statError, os.ErrNotExist):
		case isRunning:
			err = errors.Join(err, s.dropSlot(ctx, name))
		default:
			// A server does not start with a partly removed slot, unless its directory has this suffix.
			err = errors.Join(err, os.Rename(s.getSlotPath(name), s.getSlotPath(name+".tmp")), os.RemoveAll(s.getSlotPath(name+".tmp")))
		}
	}
	return err
}
