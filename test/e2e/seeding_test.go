package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/test/labtest"
)

const seededDatabase = estate.PaymentsDatabase

func startLabWithBudget(t *testing.T, budget domain.Bandwidth) *labtest.Lab {
	return labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) { inv.Link.SeedingBudget = budget }})
}

// buildIncompressibleTableSQL returns a statement that writes about megabyteCount MB of data and of WAL.
func buildIncompressibleTableSQL(table string, megabyteCount int) string {
	return fmt.Sprintf("CREATE TABLE %s AS SELECT string_agg(sha512(int4send(n)), '') FROM generate_series(1, %d) n GROUP BY n / 16", table, megabyteCount*1e6/64)
}

func getResourceStatus(t *testing.T, l *labtest.Lab, name string) api.ResourceStatus {
	var status api.Status
	if result := l.RunCommand(t, "status", "--json"); result.ExitCode == exitDone {
		result.DecodeJSON(t, &status)
	}
	for _, resource := range status.Resources {
		if resource.Name == name {
			return resource
		}
	}
	return api.ResourceStatus{}
}

// waitForRemoteCopy returns the copy from north to ridge once isExpected holds. No replica at ridge
// may count as healthy while it runs.
func waitForRemoteCopy(t *testing.T, l *labtest.Lab, isExpected func(api.CopyStatus) bool) (found api.CopyStatus) {
	t.Helper()
	labtest.WaitUntil(t, func() error {
		resource := getResourceStatus(t, l, seededDatabase)
		for _, replica := range resource.Replicas {
			for _, found = range replica.Copies {
				if replica.Site == lab.North && strings.HasPrefix(found.Receiver, string(lab.Ridge)) && isExpected(found) {
					require.LessOrEqual(t, resource.HealthyReplicaCount, 3, "%+v", resource.Replicas)
					return nil
				}
			}
		}
		return fmt.Errorf("the last copy was %+v", found)
	})
	return found
}

func countBytesFromNorth(t *testing.T, l *labtest.Lab) (byteCount uint64) {
	state, err := l.ChangeLink(t.Context(), linkemulator.Change{})
	require.NoError(t, err)
	for route, count := range state.RouteBytes {
		if strings.HasPrefix(route, "north-") && strings.HasSuffix(route, "/replication") {
			byteCount += count
		}
	}
	return byteCount
}

func TestCopyAcrossTheLinkResumesAfterEachFaultAndPausesForAHandoff(t *testing.T) {
	t.Parallel()
	const megabyteCount = 100
	l := startLabWithBudget(t, 60*domain.Mbit)
	connection := labtest.ConnectPostgres(t, l.GetURL(seededDatabase, lab.North))
	// An autovacuum during the copy would write the whole table to the WAL again.
	for _, sql := range []string{createTableSQL, buildIncompressibleTableSQL("archive", megabyteCount), "VACUUM FREEZE archive"} {
		executeSQL(t, connection, sql)
	}
	l.WipeRidgeReplicas(t, seededDatabase)
	current := waitForRemoteCopy(t, l, func(sent api.CopyStatus) bool { return sent.CopiedBytes > 0 })
	startBytes, receiver := countBytesFromNorth(t, l), current.Receiver
	waitForProgress := func() {
		t.Helper()
		minBytes := current.CopiedBytes + current.TotalBytes/10
		current = waitForRemoteCopy(t, l, func(sent api.CopyStatus) bool { return sent.CopiedBytes > minBytes && sent.RemainingTime > 0 })
		require.Equal(t, receiver, current.Receiver)
	}
	restartAgent := func(name string, whileDown func()) {
		runLabCommand(t, l, "kill", name)
		whileDown()
		runLabCommand(t, l, "start", name)
	}
	current.CopiedBytes = current.TotalBytes / 4
	waitForProgress()
	require.Regexp(t, `payments-db +ridge-agent-\d +\d+% of \d+ MB +\S+ [kM]B/s +\S+ +running +the replica is empty`, l.MustRunCommand(t, "status").Stdout)

	restartAgent(receiver, func() { time.Sleep(3 * time.Second) })
	waitForProgress()
	runLabCommand(t, l, "link", "cut")
	executeSQL(t, connection, insertSQL, 1)
	time.Sleep(time.Second)
	runLabCommand(t, l, "link", "heal")
	sender := l.WaitForPrimary(t, seededDatabase)
	restartAgent(sender.Agent, func() {})
	waitForProgress()

	// An open transaction keeps the handoff of the other database running.
	labtest.WaitUntil(t, func() error { return checkHealthyCount(getResourceStatus(t, l, database), 6) })
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), "BEGIN; CREATE TABLE uncommitted ()")
	handoff := make(chan labtest.Result, 1)
	go func() { handoff <- handOverDatabase(t, l, lab.Ridge) }()
	waitForRemoteCopy(t, l, func(sent api.CopyStatus) bool { return sent.Blocker == "paused for a handoff" })
	<-handoff

	for number := 1; number <= 3; number++ {
		runLabCommand(t, l, "kill", fmt.Sprintf("north-control-%d", number))
	}
	labtest.WaitUntil(t, func() error {
		if l.GetProcess(t, "ridge-"+seededDatabase+strings.TrimPrefix(receiver, "ridge-agent")).PID == 0 {
			return errors.New("the copy has not ended")
		}
		return nil
	})
	for number := 1; number <= 3; number++ {
		runLabCommand(t, l, "start", fmt.Sprintf("north-control-%d", number))
	}
	l.RequireHealthy(t)
	sentBytes := countBytesFromNorth(t, l) - startBytes
	t.Logf("%d bytes crossed the link", sentBytes)
	require.Less(t, sentBytes, uint64(1.4*megabyteCount*1e6), "a restart of the copy or a second copy would exceed this")
	l.MustRunCommand(t, "resource", "handoff", seededDatabase, "--to", string(lab.Ridge))
	require.Equal(t, []int{1}, listEntries(t, labtest.ConnectPostgres(t, l.GetURL(seededDatabase, lab.Ridge))))
}

func checkHealthyCount(resource api.ResourceStatus, expected int) error {
	if resource.HealthyReplicaCount != expected {
		return fmt.Errorf("%d replicas are healthy, expected %d: %q", resource.HealthyReplicaCount, expected, resource.Blockers)
	}
	return nil
}

func TestFollowerBeyondTheRetainedWALIsReportedAndReseeded(t *testing.T) {
	t.Parallel()
	l := startEditedLab(t, lab.SizeMinimal)
	setBudget := func(budget domain.Bandwidth) {
		l.Inventory.Link.SeedingBudget = budget
		l.applyInventory(t, exitDone)
	}
	// At this budget the copy outlasts the checks of its report.
	setBudget(domain.Mbit / 10)
	primary := labtest.ConnectPostgres(t, l.WaitForPrimary(t, seededDatabase).DirectURL)
	for number := 1; number <= 3; number++ {
		runLabCommand(t, l.Lab, "kill", fmt.Sprintf("ridge-agent-%d", number))
	}
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(seededDatabase, lab.North)), createTableSQL)
	var northURLs []string
	// The lab then retains 32 segments.
	for _, server := range l.MustGetStatus(t).Processes {
		if server.Resource == seededDatabase && server.Site == lab.North {
			waitForStatement(t, server.SocketURL, "ALTER SYSTEM SET max_slot_wal_keep_size = 0")
			waitForStatement(t, server.SocketURL, "SELECT pg_reload_conf()")
			northURLs = append(northURLs, server.SocketURL)
		}
	}
	const segmentCount = 36
	for id := range segmentCount {
		executeSQL(t, primary, insertSQL, id)
		executeSQL(t, primary, "SELECT pg_switch_wal()")
	}
	executeSQL(t, primary, "CHECKPOINT; CREATE TABLE after_checkpoint ()")
	for _, url := range northURLs {
		waitForStatement(t, url, "TABLE after_checkpoint; CHECKPOINT")
	}
	for number := 1; number <= 3; number++ {
		runLabCommand(t, l.Lab, "start", fmt.Sprintf("ridge-agent-%d", number))
	}
	labtest.WaitUntil(t, func() error { return checkHealthyCount(getResourceStatus(t, l.Lab, seededDatabase), 3) })
	waitForRemoteCopy(t, l.Lab, func(sent api.CopyStatus) bool { return strings.Contains(sent.Reason, "no longer has the WAL") })
	setBudget(20 * domain.Mbit)
	l.RequireHealthy(t)
	l.MustRunCommand(t, "resource", "handoff", seededDatabase, "--to", string(lab.Ridge))
	require.Len(t, listEntries(t, labtest.ConnectPostgres(t, l.GetURL(seededDatabase, lab.Ridge))), segmentCount)
}

func TestHandoffWaitsForAFallingLagAndSaysSo(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	runLabCommand(t, l, "link", "set", "--bandwidth", "8Mbit")
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), buildIncompressibleTableSQL("backlog", 12))
	runWhileWriting(t, l.GetURL(database, lab.North), func() {
		handoff := make(chan labtest.Result, 1)
		go func() { handoff <- handOverDatabase(t, l, lab.Ridge) }()
		labtest.WaitUntil(t, func() error {
			if text := l.MustRunCommand(t, "status").Stdout; !strings.Contains(text, "waiting for the other site to replay") {
				return errors.New(text)
			}
			return nil
		})
		(<-handoff).RequireExitCode(t, exitDone)
	})
}
