package adoption

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const restoreCommandTimeout = time.Minute

// FindArchivedTimeline returns the last timeline that the archive has after known and the server's own, or known. Like
// a promotion, it asks restore_command for consecutive history files.
func (a *Adopter) FindArchivedTimeline(ctx context.Context, known domain.Timeline) (last domain.Timeline, err error) {
	timeline, _, err := pgdata.ReadNewestHistory(a.WALDirectory)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, restoreCommandTimeout, fmt.Errorf("restore_command has not ended within %s; correct or clear it", restoreCommandTimeout))
	defer cancel()
	for last, timeline = known, max(known, timeline); ; last = timeline {
		timeline++
		if _, isFound, err := a.ReadArchivedFile(ctx, pgdata.GetHistoryPath("", timeline)); err != nil || !isFound {
			return last, err
		}
	}
}

// ReadArchivedFile runs the operator's restore_command for the file name. Its failure, or its absence, counts as the absence of the file.
func (a *Adopter) ReadArchivedFile(ctx context.Context, name string) (content []byte, isFound bool, err error) {
	template, err := a.findRestoreCommand(ctx)
	if err != nil || template == "" {
		return nil, false, err
	}
	// PostgreSQL removes the files with this prefix after a crash.
	outputName := fmt.Sprintf("pg_wal/xlogtemp.siteshift%d", a.restoreCount.Add(1))
	outputPath := filepath.Join(a.DataDirectory, outputName)
	if err := files.RemoveIfPresent(outputPath); err != nil {
		return nil, false, err
	}
	script := strings.NewReplacer("%%", "%", "%f", name, "%p", outputName, "%r", strings.Repeat("0", 24)).Replace(template)
	command := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	command.Dir, command.SysProcAttr = a.DataDirectory, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if command.Run() == nil {
		content, err = os.ReadFile(outputPath)
		isFound = err == nil
	}
	return content, isFound, cmp.Or(files.RemoveIfPresent(outputPath), context.Cause(ctx))
}
