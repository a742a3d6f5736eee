package redis

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/clock"
)

// hasAppendOnlyFile reports whether the server has ever completed an append-only file. If it starts
// with appendonly and without one, it ignores a snapshot in its directory.
func (e *Engine) hasAppendOnlyFile(settings map[string]string) bool {
	manifest := filepath.Join(settings["appenddirname"], settings["appendfilename"]+".manifest")
	for _, name := range []string{manifest, settings["appendfilename"]} {
		if _, err := os.Stat(filepath.Join(e.Replica.DataDirectory, name)); err == nil {
			return true
		}
	}
	return false
}

// enablePersistence turns the append-only file on, once the server has loaded its data.
func (e *Engine) enablePersistence(ctx context.Context) error {
	if _, err := e.readMarker(ctx); err != nil {
		return err
	}
	return e.client.ConfigSet(ctx, "appendonly", "yes").Err()
}

// awaitPersistence returns once the append-only file holds the data.
func (e *Engine) awaitPersistence(ctx context.Context) error {
	if err := e.enablePersistence(ctx); err != nil {
		return err
	}
	for e.checkPersistence(ctx) != nil {
		if err := clock.Sleep(ctx, startPollDelay); err != nil {
			return err
		}
	}
	return nil
}

// checkPersistence fails while the append-only file may lack the data, as it does after a full
// synchronization until the rewrite that follows has ended.
func (e *Engine) checkPersistence(ctx context.Context) error {
	sections, err := e.client.InfoMap(ctx, "persistence").Result()
	if err != nil {
		return err
	}
	for _, field := range [][2]string{{"aof_enabled", "1"}, {"aof_rewrite_in_progress", "0"}, {"aof_rewrite_scheduled", "0"}, {"aof_last_bgrewrite_status", "ok"}} {
		if value := sections["Persistence"][field[0]]; value != field[1] {
			return fmt.Errorf("%s is %q, expected %q", field[0], value, field[1])
		}
	}
	return nil
}
