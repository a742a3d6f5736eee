package upgrade

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/labtest"
)

const insertInterval = 20 * time.Millisecond

// mysqlCluster is a minimal lab with a MySQL.
type mysqlCluster struct {
	cluster
	// confirmedIDs holds the keys that the MySQL has generated, in order.
	confirmedIDs []int64
}

func (c *mysqlCluster) connect(t *testing.T, site domain.Site) *sql.Conn {
	pool, err := labtest.OpenMySQL(c.GetURL(lab.MySQLDatabase, site))
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() })
	connection, err := pool.Conn(t.Context())
	require.NoError(t, err)
	return connection
}

// runWithWriter runs steps beside one session at site. No insert may fail, exceed the stall limit or lose the session's variable.
func (c *mysqlCluster) runWithWriter(t *testing.T, site domain.Site, steps func()) {
	connection := c.connect(t, site)
	defer connection.Close()
	_, err := connection.ExecContext(t.Context(), "SET @site = '"+string(site)+"'")
	require.NoError(t, err)
	statement, err := connection.PrepareContext(t.Context(), "INSERT INTO entries (site) VALUES (@site)")
	require.NoError(t, err)
	defer statement.Close()
	insertRow := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), ownership.StallLimit)
		defer cancel()
		result, err := statement.ExecContext(ctx)
		if err != nil {
			return fmt.Errorf("insert at %s: %w", time.Now().UTC().Format(time.StampMilli), err)
		}
		id, err := result.LastInsertId()
		c.confirmedIDs = append(c.confirmedIDs, id)
		return err
	}
	require.NoError(t, insertRow())
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for err == nil && clock.Sleep(ctx, insertInterval) == nil {
			err = insertRow()
		}
		return err
	})
	steps()
	stopWriter()
	require.NoError(t, writer.Wait())
	require.NoError(t, insertRow())
	require.Equal(t, c.confirmedIDs, readIDs(t, connection))
}

func readIDs(t *testing.T, connection *sql.Conn) (ids []int64) {
	rows, err := connection.QueryContext(t.Context(), "SELECT id FROM entries ORDER BY id")
	require.NoError(t, err)
	defer rows.Close()
	for id := int64(0); err == nil && rows.Next(); ids = append(ids, id) {
		err = rows.Scan(&id)
	}
	require.NoError(t, errors.Join(err, rows.Err()))
	return ids
}

func (c *mysqlCluster) listProcesses(t *testing.T, site domain.Site) []lab.Process {
	return slices.DeleteFunc(c.MustGetStatus(t).Processes, func(process lab.Process) bool { return process.Site != site })
}

func (c *mysqlCluster) handOverAll(t *testing.T, site domain.Site) {
	for _, resource := range c.readStatus(t).Resources {
		c.MustRunCommand(t, "resource", "handoff", resource.Name, "--to", string(site))
	}
	c.RequireHealthy(t)
}

// takeOverNorth leaves every resource at ridge, with a record of ownership.EraFormatVersion.
func (c *mysqlCluster) takeOverNorth(t *testing.T) {
	processes := c.listProcesses(t, lab.North)
	c.killProcesses(t, processes)
	c.MustRunCommand(t, "site", "takeover", "--lost", string(lab.North), "--yes")
	c.startNodes(t, processes)
	// The command is declined until the site's control nodes and agents are back.
	labtest.WaitUntil(t, func() error { return c.BuildCommand(t.Context(), "site", "open", string(lab.North)).Run() })
	c.MustRunCommand(t, "site", "rejoin", string(lab.North))
	c.RequireHealthy(t)
	for _, resource := range c.readStatus(t).Resources {
		require.Positive(t, resource.Epoch.GetEra(), resource.Name)
	}
}

// The formats that latestRelease has introduced are MySQL's, and those that a takeover writes.
func TestAClusterWithAMySQLAndATakeoverIsUpgraded(t *testing.T) {
	t.Parallel()
	if err := labtest.CheckMySQL(t); err != nil {
		t.Skip(err)
	}
	c := &mysqlCluster{cluster: startReleasedLab(t, latestRelease, lab.SizeMinimal, "--mysql")}
	c.takeOverNorth(t)
	_, err := c.connect(t, lab.Ridge).ExecContext(t.Context(), "CREATE TABLE entries (id bigint AUTO_INCREMENT PRIMARY KEY, site text NOT NULL)")
	require.NoError(t, err)
	c.runWithWriter(t, lab.Ridge, func() {})
	copyCount := c.countCopies(t)

	t.Log("ridge opens the stored data after a crash")
	processes := c.listProcesses(t, lab.Ridge)
	c.killProcesses(t, processes)
	installExecutable(t, labtest.GetExecutable(t), c.executablePath)
	c.startNodes(t, processes)
	c.RequireHealthy(t)
	c.upgradeNodes(t, func(node lab.Process) bool { return node.Site == lab.North && node.Role == lab.RoleControl })

	c.runWithWriter(t, lab.North, func() {
		t.Log("sites of different versions hand over in both directions")
		c.handOverAll(t, lab.North)
		c.handOverAll(t, lab.Ridge)
		c.handOverAll(t, lab.North)

		t.Log("a restart keeps the primary at north and its sessions")
		expectedPID := c.WaitForPrimary(t, lab.MySQLDatabase).PID
		c.restartAgentsInPlace(t, lab.North)
		require.Equal(t, expectedPID, c.WaitForPrimary(t, lab.MySQLDatabase).PID)
	})

	c.runWithWriter(t, lab.Ridge, func() {
		c.upgradeNodes(t, func(node lab.Process) bool { return node.Site == lab.North && node.Role == lab.RoleProxy })
		c.handOverAll(t, lab.Ridge)
		c.handOverAll(t, lab.North)
	})
	require.Contains(t, c.MustRunCommand(t, "verify", lab.MySQLDatabase).Stdout, "with 5 standbys, 0 differences")
	require.Equal(t, copyCount, c.countCopies(t), "no replica is copied again")
}
