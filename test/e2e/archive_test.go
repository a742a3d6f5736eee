package e2e

import (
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

func TestTheWALArchiveHasNoGapAcrossHandoffsAndAFailoverWithAStalledArchiver(t *testing.T) {
	t.Parallel()
	archive := labtest.CreateSharedDirectory(t)
	stallPath := filepath.Join(archive, "stall")
	l := startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) {
		// Like the example in PostgreSQL's manual, the command fails for a file that is already archived.
		resource.Settings["archive_mode"] = "on"
		resource.Settings["archive_command"] = fmt.Sprintf("if test -e %s; then sleep 7; exit 1; fi; test ! -e %[2]s/%%f && cp %%p %[2]s/%%f.tmp && mv %[2]s/%%f.tmp %[2]s/%%f", stallPath, archive)
	})
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), createTableSQL)
	finishSegment := func() string {
		direct := labtest.ConnectPostgres(t, l.WaitForPrimary(t, database).DirectURL)
		defer direct.Close(t.Context())
		executeSQL(t, direct, insertSQL, 0)
		return queryValue[string](t, direct, "SELECT pg_walfile_name(pg_switch_wal())")
	}
	firstSegment := finishSegment()
	waitForArchive := func() {
		labtest.WaitUntil(t, func() error { return findArchiveGap(archive, firstSegment, firstSegment) })
		lastSegment := finishSegment()
		labtest.WaitUntil(t, func() error { return findArchiveGap(archive, firstSegment, lastSegment) })
	}
	waitForArchive()

	for name, changePrimary := range map[string]func(){
		"handoff": func() {
			site := lab.Ridge
			if l.WaitForPrimary(t, database).Site == site {
				site = lab.North
			}
			runWhileWriting(t, l.GetURL(database, lab.North), func() { handOverDatabase(t, l, site).RequireExitCode(t, exitDone) })
		},
		"loss of the primary's disk": func() {
			primary := l.WaitForPrimary(t, database)
			runLabCommand(t, l, "wipe", primary.Agent)
			runLabCommand(t, l, "wipe", primary.Name)
			l.WaitForPrimary(t, database)
			runLabCommand(t, l, "start", primary.Agent)
		},
	} {
		t.Log(name)
		require.NoError(t, os.WriteFile(stallPath, nil, 0o644))
		finishSegment()
		finishSegment()
		changePrimary()
		require.NoError(t, os.Remove(stallPath))
		l.RequireHealthy(t)
		waitForArchive()
	}
}
