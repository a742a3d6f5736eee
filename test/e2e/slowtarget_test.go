package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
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

// startPacedWriters returns once the gate knows the clients' pace. Their write sleeps for sleepSeconds at the other site only. Like
// a host that runs short of CPU time, the target then serves less than half of their rate, and no earlier measurement shows that.
// stopAndCheck compares the table with the acknowledged writes.
func startPacedWriters(t *testing.T, l *labtest.Lab, sleepSeconds *atomic.Int32) (stopAndCheck func()) {
	const (
		sessionCount, warmUpCount = 16, 8
		requestInterval           = 400 * time.Millisecond
		// A negative id writes nothing.
		writeSQL = "INSERT INTO entries (id) SELECT $1::int FROM pg_sleep(" +
			"CASE WHEN pg_postmaster_start_time() = ANY ($2) THEN $3::int ELSE 0 END) WHERE $1 >= 0"
	)
	slowServers := listStartTimes(t, l, lab.Ridge)
	observer := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	// The gate learns that the statement is short, whatever a commit takes on this host.
	for range 1000 {
		executeSQL(t, observer, writeSQL, -1, slowServers, 0)
	}
	ctx, stop := context.WithCancel(t.Context())
	var clients, warmUps sync.WaitGroup
	acknowledged := make([][]int, sessionCount)
	for index := range sessionCount {
		client := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
		warmUps.Add(1)
		clients.Go(func() {
			time.Sleep(time.Duration(index) * requestInterval / sessionCount)
			for range warmUpCount {
				_, err := client.Exec(t.Context(), writeSQL, -1, slowServers, 0)
				assert.NoError(t, err)
				time.Sleep(requestInterval)
			}
			warmUps.Done()
			for id, dueTime := index, time.Now(); ctx.Err() == nil && clock.Sleep(ctx, time.Until(dueTime)) == nil; id += sessionCount {
				if _, err := client.Exec(t.Context(), writeSQL, id, slowServers, sleepSeconds.Load()); !assert.NoError(t, err) {
					return
				}
				acknowledged[index], dueTime = append(acknowledged[index], id), dueTime.Add(requestInterval)
			}
		})
	}
	warmUps.Wait()
	return func() {
		stop()
		clients.Wait()
		require.Equal(t, slices.Sorted(slices.Values(slices.Concat(acknowledged...))), listEntries(t, observer))
	}
}

func TestACutoverToATargetThatIsTooSlowIsUndone(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	var sleepSeconds atomic.Int32
	sleepSeconds.Store(1)
	stopAndCheck := startPacedWriters(t, l, &sleepSeconds)
	result := handOverDatabase(t, l, lab.Ridge)
	stopAndCheck()
	result.RequireExitCode(t, exitAborted)
	require.Contains(t, result.Stdout+result.Stderr, "answered too slowly for its clients")
	require.Equal(t, lab.North, l.WaitForPrimary(t, database).Site)
}

// The host is healthy, so the primary does not leave it within its site.
func TestATargetThatBecomesTooSlowAfterTheCutoverIsLeft(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	var sleepSeconds atomic.Int32
	stopAndCheck := startPacedWriters(t, l, &sleepSeconds)
	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	sleepSeconds.Store(2)
	labtest.WaitUntil(t, func() error {
		if site := l.WaitForPrimary(t, database).Site; site != lab.North {
			return fmt.Errorf("site %s owns the database", site)
		}
		return nil
	})
	stopAndCheck()
}
