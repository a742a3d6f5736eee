package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/test/labtest"
)

func (l *takeoverLab) createBackup(t *testing.T, site domain.Site) (path string) {
	path = filepath.Join(labtest.CreateSharedDirectory(t), string(site))
	l.MustRunCommand(t, "control", "backup", "--site", string(site), "--output", path)
	require.NoError(t, os.Chmod(path, 0o644))
	return path
}

// restoreStore restarts the site's agents too, which then have only their disks to verify the records with.
func (l *takeoverLab) restoreStore(t *testing.T, site domain.Site, backupPath string) {
	nodes := slices.DeleteFunc(l.MustGetStatus(t).Processes, func(process lab.Process) bool {
		return process.Site != site || process.Role != lab.RoleControl && process.Role != lab.RoleAgent
	})
	l.killedNames = nil
	for _, node := range nodes {
		require.NoError(t, l.KillProcess(t.Context(), node.Name))
		l.killedNames = append(l.killedNames, node.Name)
	}
	for _, node := range nodes {
		if node.Role == lab.RoleControl {
			restore := exec.CommandContext(t.Context(), labtest.GetExecutable(t), "control", "restore", backupPath, "--inventory", l.GetInventoryPath(), "--name", node.Name)
			restore.Stderr = t.Output()
			require.NoError(t, l.RunAsMember(restore))
		}
	}
	l.startLostSite(t)
}

// buildArguments returns the arguments of command for every resource but excludedName.
func (l *takeoverLab) buildArguments(command, excludedName string) []string {
	arguments := []string{command}
	for _, history := range l.histories {
		if history.resource != excludedName {
			arguments = append(arguments, history.resource)
		}
	}
	return arguments
}

// emptyStoppedMySQLReplicas follows the advice of an adoption, which takes no stopped MySQL.
func (l *takeoverLab) emptyStoppedMySQLReplicas(t *testing.T, primaryName string) {
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Resource == lab.MySQLDatabase && process.Name != primaryName {
			require.NoError(t, os.RemoveAll(process.DataDirectory))
		}
	}
}

// adoptAgainAndRestore follows reconcileAndRejoin. survivorBackupPath is from between the takeover and the rejoin.
func (l *takeoverLab) adoptAgainAndRestore(t *testing.T, lost map[string]map[int]time.Time, survivorBackupPath string) {
	backupPaths := map[domain.Site]string{l.survivor: survivorBackupPath, l.lostSite: l.createBackup(t, l.lostSite)}
	var mySQLPrimary lab.Process
	if slices.Contains(l.buildArguments("", ""), lab.MySQLDatabase) {
		mySQLPrimary = l.WaitForPrimary(t, lab.MySQLDatabase)
	}
	l.MustRunCommand(t, l.buildArguments("detach", "")...)
	l.emptyStoppedMySQLReplicas(t, mySQLPrimary.Name)
	l.MustRunCommand(t, l.buildArguments("adopt", "")...)
	l.RequireHealthy(t)
	for _, site := range []domain.Site{l.survivor, l.lostSite} {
		l.restoreStore(t, site, backupPaths[site])
		l.waitForWrites(t, lab.North, lab.Ridge)
		l.RequireHealthy(t)
		for _, history := range l.histories {
			require.Equal(t, l.lostSite, l.WaitForPrimary(t, history.resource).Site, history.resource)
			require.Equal(t, lost[history.resource], l.listMissingWrites(t, history, l.GetURL(history.resource, l.lostSite)), history.resource)
		}
	}
}

func TestADetachAndAnAdoptionBetweenATakeoverAndItsRejoinKeepTheDivergedWrites(t *testing.T) {
	skipUnlessLong(t)
	l := startTakeoverLab(t, lab.North, false)
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
	l.waitForUnreplicatedWrites(t)
	l.killLostSite(t)
	lost := l.requireReportedLoss(t, l.takeOver(t), time.Now())
	// The adoption of a MySQL would be declined until its stopped copies were moved away.
	detach := l.buildArguments("detach", lab.MySQLDatabase)
	l.MustRunCommand(t, detach...)
	l.startLostSite(t)
	// The command is incomplete until the lost site's records have the takeover.
	labtest.WaitUntil(t, func() error {
		return l.BuildCommand(t.Context(), detach...).Run()
	})
	l.MustRunCommand(t, l.buildArguments("adopt", lab.MySQLDatabase)...)
	l.reconcileAndRejoin(t, lost)
}
