package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

// The write sleeps at any other server than the first primary. Like a host that runs short of CPU time after the
// release, the target then serves a third of the client's rate, and no earlier measurement shows that.
// The command follows the backlog, and may undo the handoff, only if a write arrives before it has ended.
func TestKnownBugABacklogGrowsAfterTheReleaseToASlowTarget(t *testing.T) {
	t.Parallel()
	const (
		requestInterval = 500 * time.Millisecond
		writeSQL        = "INSERT INTO entries (id) SELECT $1 FROM pg_sleep(CASE WHEN pg_postmaster_start_time() = $2 THEN 0 ELSE 1.5 END)"
	)
	l := startLabWithTable(t)
	client := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	sourceStartTime := queryValue[time.Time](t, client, "SELECT pg_postmaster_start_time()")
	var acknowledged []int
	var longestWait time.Duration
	dueTime := time.Now()
	writeRow := func() {
		dueTime = dueTime.Add(requestInterval)
		time.Sleep(time.Until(dueTime))
		executeSQL(t, client, writeSQL, len(acknowledged), sourceStartTime)
		acknowledged, longestWait = append(acknowledged, len(acknowledged)), max(longestWait, time.Since(dueTime))
	}
	results := make(chan labtest.Result, 1)
	go func() { results <- handOverDatabase(t, l, lab.Ridge) }()
	for len(results) == 0 {
		writeRow()
	}
	for endTime := dueTime.Add(2 * stallLimit); dueTime.Before(endTime) && longestWait <= stallLimit; {
		writeRow()
	}
	(<-results).RequireExitCode(t, exitDone, exitAborted)
	require.Equal(t, acknowledged, listEntries(t, client))
	knownbug.Expect(t, "T3", longestWait > stallLimit, "the writes of one session queue for over 5 s after the release, and the handoff is undone late or never")
}
