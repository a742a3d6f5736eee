package e2e

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

// listStartTimes identifies the servers of site.
func listStartTimes(t *testing.T, l *labtest.Lab, site domain.Site) (startTimes []time.Time) {
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Resource == database && process.Site == site {
			startTimes = append(startTimes, queryValue[time.Time](t, labtest.ConnectPostgres(t, process.SocketURL), "SELECT pg_postmaster_start_time()"))
		}
	}
	return startTimes
}

// The write sleeps at the other site only. Like a host that runs short of CPU time after the release, the target then serves less
// than half of the clients' rate, and no earlier measurement shows that. A negative id writes nothing.
func TestACutoverToATargetThatIsTooSlowIsUndone(t *testing.T) {
	t.Parallel()
	const (
		sessionCount, warmUpCount = 16, 8
		requestInterval           = 400 * time.Millisecond
		writeSQL                  = "INSERT INTO entries (id) SELECT $1::int FROM pg_sleep(" +
			"CASE WHEN pg_postmaster_start_time() = ANY ($2) THEN 1 ELSE 0 END) WHERE $1 >= 0"
	)
	l := startLabWithTable(t)
	slowServers := listStartTimes(t, l, lab.Ridge)
	observer := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	// The gate learns that the statement is short, whatever a commit takes on this host.
	for range 1000 {
		executeSQL(t, observer, writeSQL, -1, slowServers)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var clients, warmUps sync.WaitGroup
	acknowledged := make([][]int, sessionCount)
	for index := range sessionCount {
		client := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
		warmUps.Add(1)
		clients.Go(func() {
			time.Sleep(time.Duration(index) * requestInterval / sessionCount)
			for range warmUpCount {
				_, err := client.Exec(t.Context(), writeSQL, -1, slowServers)
				assert.NoError(t, err)
				time.Sleep(requestInterval)
			}
			warmUps.Done()
			for id, dueTime := index, time.Now(); ctx.Err() == nil && clock.Sleep(ctx, time.Until(dueTime)) == nil; id += sessionCount {
				if _, err := client.Exec(t.Context(), writeSQL, id, slowServers); !assert.NoError(t, err) {
					return
				}
				acknowledged[index], dueTime = append(acknowledged[index], id), dueTime.Add(requestInterval)
			}
		})
	}
	warmUps.Wait()
	result := handOverDatabase(t, l, lab.Ridge)
	stop()
	clients.Wait()
	result.RequireExitCode(t, exitAborted)
	require.Contains(t, result.Stdout+result.Stderr, "answered too slowly for its clients")
	require.Equal(t, lab.North, l.WaitForPrimary(t, database).Site)
	require.Equal(t, slices.Sorted(slices.Values(slices.Concat(acknowledged...))), listEntries(t, observer))
}

// Only the command follows the backlog, and this client starts after it. The host is healthy, so the primary stays there too.
func TestKnownBugABacklogGrowsAtASlowTargetAfterTheCutover(t *testing.T) {
	t.Parallel()
	const requestInterval = 500 * time.Millisecond
	const writeSQL = "INSERT INTO entries (id) SELECT $1 FROM pg_sleep(CASE WHEN pg_postmaster_start_time() = ANY ($2) THEN 1.5 ELSE 0 END)"
	l := startLabWithTable(t)
	slowServers := listStartTimes(t, l, lab.Ridge)
	client := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	var longestWait time.Duration
	for id, dueTime := 0, time.Now(); id < 20 && longestWait <= stallLimit; id, dueTime = id+1, dueTime.Add(requestInterval) {
		time.Sleep(time.Until(dueTime))
		executeSQL(t, client, writeSQL, id, slowServers)
		longestWait = max(longestWait, time.Since(dueTime))
	}
	knownbug.Expect(t, "T3", longestWait > stallLimit, "writes queue for over 5 s at a target that becomes too slow after the cutover, which is not undone")
}
