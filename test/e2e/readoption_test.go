package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestADetachedResourceIsAdoptedAgainAfterFinalize(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	l.MustRunCommand(t, "migrate", "--skip-analysis")
	l.RequireHealthy(t)
	waitForStatus(t, l, func(status api.Status) bool { return status.Batches[0].IsReversible })
	l.MustRunCommand(t, "finalize", "--yes")
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Site == lab.North {
			require.NoError(t, l.KillProcess(t.Context(), process.Name))
		}
	}
	l.MustRunCommand(t, "detach", database)
	forwarded := labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge))
	executeSQL(t, forwarded, "BEGIN")
	executeSQL(t, forwarded, insertSQL, 0)
	l.MustRunCommand(t, "adopt", database)
	executeSQL(t, forwarded, "COMMIT")
	require.Equal(t, []int{0}, listEntries(t, forwarded))
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge)), insertSQL, 1)

	t.Log("the record of a detached resource is restored from a backup")
	l.MustRunCommand(t, "detach", database)
	backupPath := filepath.Join(labtest.CreateSharedDirectory(t), "backup.json")
	l.MustRunCommand(t, "control", "backup", "--site", string(lab.Ridge), "--output", backupPath)
	var controls []string
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Role == lab.RoleControl && process.Site == lab.Ridge {
			controls = append(controls, process.Name)
			require.NoError(t, l.StopProcess(t.Context(), process.Name))
		}
	}
	require.NoError(t, os.Chmod(backupPath, 0o644))
	for _, control := range controls {
		restore := exec.CommandContext(t.Context(), labtest.GetExecutable(t), "control", "restore", backupPath, "--inventory", l.GetInventoryPath(), "--name", control)
		restore.Stderr = t.Output()
		require.NoError(t, l.RunAsMember(restore))
	}
	for _, control := range controls {
		require.NoError(t, l.StartProcess(t.Context(), control))
	}
	waitForStatus(t, l, func(status api.Status) bool { return len(status.Batches) > 0 })
	l.MustRunCommand(t, "adopt", database, "--allow-restart")
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge)), insertSQL, 2)
}

func TestAPrimaryIsResumedAfterTheStateDirectoryHasChanged(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	primary := l.WaitForPrimary(t, database)
	deployment, err := inventory.LoadDeployment(l.GetInventoryPath())
	require.NoError(t, err)
	agent, _ := deployment.FindAgent(primary.Agent)
	content, err := os.ReadFile(l.GetInventoryPath())
	require.NoError(t, err)
	line := "state_directory: " + agent.StateDirectory
	require.Contains(t, string(content), line)
	require.NoError(t, os.WriteFile(l.GetInventoryPath(), []byte(strings.Replace(string(content), line, line+"/moved", 1)), 0o644))

	require.NoError(t, errors.Join(l.StopProcess(t.Context(), agent.Name), l.StartProcess(t.Context(), agent.Name)))
	l.RequireHealthy(t)
	require.Equal(t, primary.PID, l.WaitForPrimary(t, database).PID)
}

func TestANewUnloggedSequenceWorksAfterAnEvacuation(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	connection := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	executeSQL(t, connection, "CREATE UNLOGGED SEQUENCE identifiers")
	l.MustRunCommand(t, "evacuate", l.WaitForPrimary(t, database).Agent)
	require.Equal(t, 1, queryValue[int](t, connection, "SELECT nextval('identifiers')"))
}

func TestANewUnloggedSequenceWorksAfterAFailover(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), "CREATE UNLOGGED SEQUENCE identifiers START 7")
	primary := l.WaitForPrimary(t, database)
	require.NoError(t, l.KillProcess(t.Context(), primary.Agent))
	waitForSuccessor(t, l, primary.Agent)
	require.Equal(t, 7, queryValue[int](t, connectToPrimary(t, l, lab.North), "SELECT nextval('identifiers')"))
}

func TestCreateTablespaceFailsIfReplicasShareAHost(t *testing.T) {
	t.Parallel()
	directory := labtest.CreateSharedDirectory(t)
	l := startLabWithInventory(t, func(inv *inventory.Inventory) {
		resource, _ := inv.FindResource(database)
		for index, replica := range resource.Replicas {
			resource.Replicas[index].TablespaceDirectory = filepath.Join(directory, replica.Agent)
		}
	})
	primary, location := l.WaitForPrimary(t, database), filepath.Join(directory, "tablespace")
	labtest.WaitUntil(t, func() error {
		if info, err := os.Stat(filepath.Join(primary.DataDirectory, "pg_tblspc")); err != nil || info.Mode()&0o200 != 0 {
			return errors.Join(errors.New("pg_tblspc is writable"), err)
		}
		return nil
	})
	direct := labtest.ConnectPostgres(t, primary.DirectURL)
	executeSQL(t, direct, "COPY (SELECT) TO PROGRAM 'mkdir "+location+"; cat'")
	_, err := direct.Exec(t.Context(), "CREATE TABLESPACE later LOCATION '"+location+"'")
	require.ErrorContains(t, err, "replicas of this resource share a host")
	private := labtest.ConnectPostgres(t, primary.SocketURL)
	_, err = private.Exec(t.Context(), "CREATE TABLESPACE later LOCATION '"+location+"'")
	require.ErrorContains(t, err, "could not create symbolic link")
	require.NoError(t, private.Close(t.Context()))
	require.NoError(t, direct.Close(t.Context()))
	l.RequireHealthy(t)

	l.MustRunCommand(t, "detach", database)
	direct = labtest.ConnectPostgres(t, primary.DirectURL)
	executeSQL(t, direct, "COPY (SELECT) TO PROGRAM 'rmdir "+location+"/*; cat'")
	executeSQL(t, direct, "CREATE TABLESPACE later LOCATION '"+location+"'")
	require.NoError(t, direct.Close(t.Context()))

	t.Log("the stopped standbys are copied, since their replay would link them to the primary's files")
	l.MustRunCommand(t, "adopt", database, "--wait-for-seeding")
	var standbyLink string
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Resource != database || process.Agent == primary.Agent {
			continue
		}
		var links []string
		labtest.WaitUntil(t, func() (err error) {
			if links, err = filepath.Glob(filepath.Join(process.DataDirectory, "pg_tblspc", "[0-9]*")); len(links) != 1 {
				return errors.Join(fmt.Errorf("%s has the tablespaces %q, expected one", process.Name, links), err)
			}
			return nil
		})
		target, err := os.Readlink(links[0])
		require.NoError(t, err)
		require.Equal(t, filepath.Join(directory, process.Agent), filepath.Dir(target))
		if process.Site != primary.Site {
			standbyLink = links[0]
		}
	}

	t.Log("a standby that shares the primary's tablespace is copied, and leaves the primary's files")
	l.RequireHealthy(t)
	direct = labtest.ConnectPostgres(t, primary.DirectURL)
	executeSQL(t, direct, "CREATE TABLE placed TABLESPACE later AS SELECT generate_series(1, 1000) AS id")
	executeSQL(t, direct, "CHECKPOINT")
	placedFiles, err := filepath.Glob(filepath.Join(location, "PG_*", "[0-9]*", "[0-9]*"))
	require.NoError(t, err)
	require.NotEmpty(t, placedFiles)
	ownTarget, err := os.Readlink(standbyLink)
	require.NoError(t, err)
	labtest.WaitUntil(t, func() error {
		relativePath, _ := filepath.Rel(location, placedFiles[0])
		_, err := os.Stat(filepath.Join(ownTarget, relativePath))
		return err
	})
	temporaryLink := filepath.Join(filepath.Dir(filepath.Dir(standbyLink)), "pgsql_tmp.link")
	require.NoError(t, errors.Join(os.Symlink(location, temporaryLink), os.Rename(temporaryLink, standbyLink)))
	labtest.WaitUntil(t, func() error {
		if target, err := os.Readlink(standbyLink); target != ownTarget {
			return errors.Join(fmt.Errorf("%s links to %q, expected %s", standbyLink, target, ownTarget), err)
		}
		return nil
	})
	for _, path := range placedFiles {
		require.FileExists(t, path)
	}
}

func waitForSuccessor(t *testing.T, l *labtest.Lab, agent string) {
	waitForStatus(t, l, func(status api.Status) bool {
		return slices.ContainsFunc(status.Resources, func(resource api.ResourceStatus) bool {
			return resource.Name == database && resource.Primary != "" && resource.Primary != agent
		})
	})
}

func TestNoStandbyIsElectedAfterTheDetachedPrimaryIsReplaced(t *testing.T) {
	t.Parallel()
	l := startEditedLab(t, lab.SizeMinimal)
	primary := l.WaitForPrimary(t, database)
	require.NoError(t, l.StopProcess(t.Context(), "ridge-agent-3"))
	l.MustRunCommand(t, "detach", database)
	require.NoError(t, l.StartProcess(t.Context(), "ridge-agent-3"))
	l.waitUntilNoNodeIsSilent(t)
	addedAgent := l.ReplaceAgent(primary.Agent)
	require.Contains(t, l.applyInventory(t, exitDeclined).Stderr, "holds the detached primary")

	require.NoError(t, l.StopProcess(t.Context(), primary.Agent))
	labtest.WaitUntil(t, func() error {
		if result := l.RunCommand(t, "inventory", "apply", l.writeInventory(t), "--dry-run"); result.ExitCode != exitDone {
			return errors.New(result.Stderr)
		}
		return nil
	})
	l.applyInventory(t, exitDone)
	l.startNode(t, addedAgent, addedAgent)
	waitForStatus(t, l.Lab, func(status api.Status) bool {
		return slices.ContainsFunc(status.Resources, func(resource api.ResourceStatus) bool {
			return resource.Name == database && len(resource.Replicas) == 6
		})
	})
	require.Contains(t, l.RunCommand(t, "adopt", database).RequireExitCode(t, exitDeclined).Stderr, addedAgent+", ridge-agent-3 still manage replicas")
	require.Contains(t, l.MustRunCommand(t, "detach", database).Stdout, primary.Agent+": the server is no longer in the inventory")
	require.Contains(t, l.RunCommand(t, "adopt", database).RequireExitCode(t, exitDeclined).Stderr, "no replica has a running primary")
}
