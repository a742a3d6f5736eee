package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// findArchiveGap returns the first file that a recovery from firstSegment to lastSegment needs and lacks.
func findArchiveGap(directory, firstSegment, lastSegment string) error {
	var timeline, first, last, ignored int
	_, _ = fmt.Sscanf(firstSegment, "%08X%08X%08X", &ignored, &ignored, &first)
	_, _ = fmt.Sscanf(lastSegment, "%08X%08X%08X", &timeline, &ignored, &last)
	// A recovery finds the latest timeline by trying each number.
	var history []byte
	for number := 2; number <= timeline; number++ {
		var err error
		if history, err = os.ReadFile(filepath.Join(directory, fmt.Sprintf("%08X.history", number))); err != nil {
			return err
		}
	}
	for segment := first; segment <= last; segment++ {
		writer := timeline
		for line := range strings.Lines(string(history)) {
			var ancestor, end int
			if count, _ := fmt.Sscanf(line, "%d 0/%X", &ancestor, &end); count == 2 && end>>24 > segment {
				writer = min(writer, ancestor)
			}
		}
		if _, err := os.Stat(filepath.Join(directory, fmt.Sprintf("%08X%08X%08X", writer, 0, segment))); err != nil {
			return err
		}
	}
	return nil
}

// archivingLab is a lab whose database archives its WAL, except while a file exists at stallPath.
type archivingLab struct {
	*labtest.Lab
	directory, stallPath, firstSegment string
}

func startArchivingLab(t *testing.T) archivingLab {
	l := startLabWithStalledArchiver(t)
	require.NoError(t, os.Remove(l.stallPath))
	l.waitForArchive(t)
	return l
}

func startLabWithStalledArchiver(t *testing.T) archivingLab {
	l := archivingLab{directory: labtest.CreateSharedDirectory(t)}
	l.stallPath = filepath.Join(l.directory, "stall")
	require.NoError(t, os.WriteFile(l.stallPath, nil, 0o644))
	l.Lab = startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) {
		// Like the example in PostgreSQL's manual, the command fails for a file that is already archived.
		resource.Settings["archive_mode"] = "on"
		resource.Settings["archive_command"] = fmt.Sprintf("if test -e %s; then sleep 7; exit 1; fi; "+
			"test ! -e %[2]s/%%f.rejected && test ! -e %[2]s/%%f && cp %%p %[2]s/%%f.tmp && mv %[2]s/%%f.tmp %[2]s/%%f", l.stallPath, l.directory)
	})
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), createTableSQL)
	l.firstSegment = l.finishSegment(t)
	return l
}

func (l archivingLab) finishSegment(t *testing.T) (name string) {
	direct := labtest.ConnectPostgres(t, l.WaitForPrimary(t, database).DirectURL)
	defer direct.Close(t.Context())
	executeSQL(t, direct, insertSQL, 0)
	return queryValue[string](t, direct, "SELECT pg_walfile_name(pg_switch_wal())")
}

func (l archivingLab) waitForArchive(t *testing.T) {
	labtest.WaitUntil(t, func() error { return findArchiveGap(l.directory, l.firstSegment, l.firstSegment) })
	lastSegment := l.finishSegment(t)
	labtest.WaitUntil(t, func() error { return findArchiveGap(l.directory, l.firstSegment, lastSegment) })
}

func (l archivingLab) wipePrimary(t *testing.T) {
	primary := l.WaitForPrimary(t, database)
	runLabCommand(t, l.Lab, "wipe", primary.Agent)
	runLabCommand(t, l.Lab, "wipe", primary.Name)
	l.WaitForPrimary(t, database)
	runLabCommand(t, l.Lab, "start", primary.Agent)
}

func TestTheWALArchiveHasNoGapAcrossHandoffsAndAFailoverWithAStalledArchiver(t *testing.T) {
	t.Parallel()
	l := startArchivingLab(t)
	for name, changePrimary := range map[string]func(){
		"handoff": func() {
			site := lab.Ridge
			if l.WaitForPrimary(t, database).Site == site {
				site = lab.North
			}
			runWhileWriting(t, l.GetURL(database, lab.North), func() { handOverDatabase(t, l.Lab, site).RequireExitCode(t, exitDone) })
		},
		"loss of the primary's disk": func() { l.wipePrimary(t) },
	} {
		t.Log(name)
		require.NoError(t, os.WriteFile(l.stallPath, nil, 0o644))
		l.finishSegment(t)
		l.finishSegment(t)
		changePrimary()
		require.NoError(t, os.Remove(l.stallPath))
		l.RequireHealthy(t)
		l.waitForArchive(t)
	}
}

// A copy begins at a checkpoint, so the new primary has never received the segments that await archiving.
func TestTheWALArchiveHasNoGapAfterAHandoffToAFreshCopy(t *testing.T) {
	t.Parallel()
	l := startArchivingLab(t)
	require.NoError(t, os.WriteFile(l.stallPath, nil, 0o644))
	l.finishSegment(t)
	l.finishSegment(t)
	direct := labtest.ConnectPostgres(t, l.WaitForPrimary(t, database).DirectURL)
	executeSQL(t, direct, "CHECKPOINT")
	require.NoError(t, direct.Close(t.Context()))
	l.WipeRidgeReplicas(t, database)
	l.RequireHealthy(t)
	handOverDatabase(t, l.Lab, lab.Ridge).RequireExitCode(t, exitDone)
	require.NoError(t, os.Remove(l.stallPath))
	l.waitForArchive(t)
}

func TestTheWALArchiveHasNoGapIfNothingWasArchivedBeforeAHandoff(t *testing.T) {
	t.Parallel()
	l := startLabWithStalledArchiver(t)
	l.finishSegment(t)
	labtest.WaitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(l.GetDirectory(), "disks", l.WaitForPrimary(t, database).Agent, database+".archived"))
		return err
	})
	handOverDatabase(t, l.Lab, lab.Ridge).RequireExitCode(t, exitDone)
	require.NoError(t, os.Remove(l.stallPath))
	l.waitForArchive(t)
}

func TestASegmentThatTheArchiveRejectsIsArchivedAfterALaterHandoff(t *testing.T) {
	t.Parallel()
	l := startArchivingLab(t)
	direct := labtest.ConnectPostgres(t, l.WaitForPrimary(t, database).DirectURL)
	executeSQL(t, direct, insertSQL, 0)
	name := queryValue[string](t, direct, "SELECT pg_walfile_name(pg_current_wal_lsn())")
	rejectionPath := filepath.Join(l.directory, name+".rejected")
	require.NoError(t, errors.Join(direct.Close(t.Context()), os.WriteFile(rejectionPath, nil, 0o644)))
	l.finishSegment(t)
	statePath := filepath.Join(l.GetDirectory(), "disks", l.WaitForPrimary(t, database).Agent, database+".archived")
	handOverDatabase(t, l.Lab, lab.Ridge).RequireExitCode(t, exitDone)
	labtest.WaitUntil(t, func() error {
		later := l.finishSegment(t)
		labtest.WaitUntil(t, func() error { return findArchiveGap(l.directory, later, later) })
		if state, _ := os.ReadFile(statePath); !strings.Contains(string(state), name) {
			return fmt.Errorf("north does not know %s as unconfirmed: %s", name, state)
		}
		return nil
	})
	l.RequireHealthy(t)
	for _, process := range l.MustGetStatus(t).Processes {
		if process.DataDirectory != "" && process.Site == lab.North {
			require.NoError(t, os.RemoveAll(filepath.Join(process.DataDirectory, "pg_wal", name)))
		}
	}
	handOverDatabase(t, l.Lab, lab.North).RequireExitCode(t, exitDone)
	require.NoError(t, os.Remove(rejectionPath))
	l.waitForArchive(t)
}

func TestArchivingGoesOnAfterADetachThatFollowsADuplicateSegment(t *testing.T) {
	t.Parallel()
	l := startArchivingLab(t)
	require.NoError(t, os.WriteFile(l.stallPath, nil, 0o644))
	name := l.finishSegment(t)
	require.NoError(t, os.WriteFile(filepath.Join(l.directory, name), nil, 0o644))
	handOverDatabase(t, l.Lab, lab.Ridge).RequireExitCode(t, exitDone)
	require.NoError(t, os.Remove(l.stallPath))
	primary := l.WaitForPrimary(t, database)
	require.Contains(t, l.MustRunCommand(t, "detach", database).Stdout, name)
	// Without this file, a checkpoint would offer the segment again, and the archiver would never get past it.
	require.FileExists(t, filepath.Join(primary.DataDirectory, "pg_wal", "archive_status", name+".done"))
	direct := labtest.ConnectPostgres(t, primary.DirectURL)
	executeSQL(t, direct, insertSQL, 0)
	last := queryValue[string](t, direct, "SELECT pg_walfile_name(pg_switch_wal())")
	labtest.WaitUntil(t, func() error { return findArchiveGap(l.directory, l.firstSegment, last) })
}
