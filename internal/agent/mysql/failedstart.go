package mysql

import (
	"fmt"
	"regexp"

	"siteshift.example/siteshift/internal/platform/durable"
)

// maxFailedStartCount is the number of starts in a row after which a standby's data can count as damaged.
const maxFailedStartCount = 5

var (
	// dataFailurePattern matches a server's message about its files. Its settings, libraries and address fail with others.
	dataFailurePattern = regexp.MustCompile(`\[ERROR\] \[MY-\d+\] \[(InnoDB|Repl)\]|Data Dictionary initialization failed`)
	// hostFailurePattern matches the causes of such a message that a copy would not remove.
	hostFailurePattern = regexp.MustCompile(`(?i)quota exceeded|No space left|allocate memory|Unable to lock|Permission denied|access rights|must be writable|Too many open files|io_setup`)
)

// failedStarts belongs to the mode-changing methods.
type failedStarts struct {
	count int
	// isCopyUntested is set from a copy that they have caused until a server starts.
	isCopyUntested bool
}

// diagnoseFailedStarts takes an error of ensureServer. The result wraps errDiverged if a copy may repair the replica.
func (e *Engine) diagnoseFailedStarts(err error) error {
	if e.failedStarts.count < maxFailedStartCount {
		return err
	}
	if e.failedStarts.isCopyUntested {
		return fmt.Errorf("the server does not start on a fresh copy either: %w", err)
	}
	log, readErr := e.Process.ReadStartLog()
	if readErr != nil || !dataFailurePattern.MatchString(log) || hostFailurePattern.MatchString(log) || durable.CheckFreeSpace(e.Replica.DataDirectory) != nil {
		return err
	}
	return fmt.Errorf("%w: %d starts have failed: %w", errDiverged, e.failedStarts.count, err)
}
