package postgres

import (
	"context"
	"errors"
	"os"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
)

// SetAsideData implements engine.DataKeeper. The result is a data directory that includes the WAL and the tablespaces.
func (e *Engine) SetAsideData(ctx context.Context, destination string) error {
	if err := e.AwaitArchiveCommand(ctx); err != nil {
		return err
	}
	if !e.IsEmpty() {
		if err := engine.LinkFiles(ctx, e.DataDirectory, destination, e.WalkServerFiles); err != nil {
			return err
		}
	}
	if e.HasForeignFiles() {
		return nil // The copy reports them.
	}
	// A flag without a position makes the replica empty, and keeps its divergent position out of later elections.
	if err := errors.Join(os.MkdirAll(e.DataDirectory, 0o700), durable.WriteFile(e.GetRebuildFlagPath(), nil)); err != nil {
		return err
	}
	e.failedStartCount.Store(0)
	// Without a control file, an earlier call has begun to clear the directory.
	control, _ := pgdata.ReadControlFile(e.DataDirectory)
	return e.ClearDataDirectory(max(control.SystemID, e.Management.Get().Lineage.SystemID))
}

// HasUnloggedTables implements engine.UnloggedTableFinder. It counts unlogged sequences too, which a promotion resets.
func (e *Engine) HasUnloggedTables() (bool, error) {
	index := pgdata.NewInitForkIndex(e.DataDirectory, false)
	err := index.UpdatePaths()
	return len(index.Paths) > 0, err
}
