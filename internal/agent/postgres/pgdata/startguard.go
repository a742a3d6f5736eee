package pgdata

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// The start guard detects a start of the server in any mode, also in a file copy with other timestamps. It consists of a sentinel
// directory, which PostgreSQL removes at each start as the remainder of a replication slot, and a note that the sentinel is expected.
const (
	startSentinelPath = "pg_replslot/siteshift_start-guard.tmp"
	enabledNoteName   = "guard-enabled"
	disabledNoteName  = "guard-disabled"
	optionsFileName   = "postmaster.opts"
)

// StartGuardState is the result of ReadStartGuard.
type StartGuardState int

// The states of the start guard.
const (
	// StartGuardAbsent is the state of a directory that EnableStartGuard has not seen, and of a base backup.
	StartGuardAbsent StartGuardState = iota
	// StartGuardDisabled follows DisableStartGuard.
	StartGuardDisabled
	// StartGuardIntact shows that no server has started since EnableStartGuard.
	StartGuardIntact
	// StartGuardTriggered shows that one has.
	StartGuardTriggered
)

// ReadStartGuard returns the state of the start guard of dataDirectory.
func ReadStartGuard(dataDirectory string) StartGuardState {
	// The sentinel is read first, since DisableStartGuard precedes the start that removes it.
	hasSentinel := files.IsPresent(filepath.Join(dataDirectory, startSentinelPath))
	switch isEnabled := files.IsPresent(GetNotePath(dataDirectory, enabledNoteName)); {
	case isEnabled && hasSentinel && !hasChangedOptions(dataDirectory):
		return StartGuardIntact
	case isEnabled:
		return StartGuardTriggered
	case files.IsPresent(GetNotePath(dataDirectory, disabledNoteName)):
		return StartGuardDisabled
	default:
		return StartGuardAbsent
	}
}

// readCompleteLine returns "" for an unreadable file, and for one that a power loss or a full disk has truncated.
func readCompleteLine(path string) string {
	if content, _ := files.ReadIfPresent(path); strings.HasSuffix(content, "\n") {
		return content
	}
	return ""
}

// hasChangedOptions detects a clone that was started elsewhere and copied over dataDirectory, which leaves the sentinel in place.
func hasChangedOptions(dataDirectory string) bool {
	expected, actual := readCompleteLine(GetNotePath(dataDirectory, enabledNoteName)), readCompleteLine(filepath.Join(dataDirectory, optionsFileName))
	return expected != "" && actual != "" && actual != expected
}

// EnableStartGuard accepts every start so far. The running server must have reached PIDFile.IsStarted.
func EnableStartGuard(dataDirectory string) error {
	if ReadStartGuard(dataDirectory) == StartGuardIntact {
		return nil
	}
	sentinelPath := filepath.Join(dataDirectory, startSentinelPath)
	if err := os.Mkdir(sentinelPath, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := durable.SyncDirectory(filepath.Dir(sentinelPath)); err != nil {
		return err
	}
	notePath := GetNotePath(dataDirectory, enabledNoteName)
	if err := os.WriteFile(notePath, []byte(readCompleteLine(filepath.Join(dataDirectory, optionsFileName))), 0o600); err != nil {
		return err
	}
	return errors.Join(files.RemoveIfPresent(GetNotePath(dataDirectory, disabledNoteName)), durable.SyncDirectory(filepath.Dir(notePath)))
}

// DisableStartGuard must precede each start by the agent. It only renames a file, so it needs no free space.
func DisableStartGuard(dataDirectory string) error {
	path := GetNotePath(dataDirectory, enabledNoteName)
	err := os.Rename(path, GetNotePath(dataDirectory, disabledNoteName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDirectory(filepath.Dir(path)))
}
