package testserver

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/platform/clock"
)

// waitUntilUnused returns an error if a process still runs in or below directory after timeout. Every server runs in its data directory.
func waitUntilUnused(directory string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return clock.WaitUntil(ctx, 5*pollInterval, func() error {
		processes, err := procfs.AllProcs()
		for _, process := range processes {
			// The read fails for a process that has exited, or that another user owns.
			if path, _ := process.Cwd(); strings.HasPrefix(path+string(filepath.Separator), directory+string(filepath.Separator)) {
				command, _ := process.CmdLine()
				return fmt.Errorf("process %d, %q, runs in %s", process.PID, command, path)
			}
		}
		return err
	})
}
