package serverconfig

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

func TestACopyKeepsOnlyTheListenersThatItsHostCanHave(t *testing.T) {
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	for configured, expected := range map[string]string{
		"*": "10.0.0.2,localhost", "10.0.0.1, LocalHost": "10.0.0.2,localhost", "::1,127.0.0.1,127.0.0.9": "10.0.0.2,::1,127.0.0.1", "": "10.0.0.2",
	} {
		c, free, own, foreign := &Configuration{Instance: instancetest.NewStopped(t.TempDir())}, t.TempDir(), t.TempDir(), t.TempDir()
		c.Agent.PostgresBinDirectory, c.Host, c.Port = binDirectory, "10.0.0.2", "5432"
		c.Management, err = engine.OpenManagementFile(domain.KindPostgres, inventory.Replica{DataDirectory: c.DataDirectory})
		require.NoError(t, err)
		directories := strings.Join([]string{free, free + "/absent", own, foreign}, ",")
		instancetest.WriteFile(t, formatSettingLine("listen_addresses", configured)+formatSettingLine("unix_socket_directories", directories),
			c.DataDirectory, ConfigFileName)
		instancetest.WriteFile(t, "7\n"+c.DataDirectory+"\n", c.getSocketLockPath(own))
		instancetest.WriteFile(t, "8\n/other/data\n", c.getSocketLockPath(foreign))
		hosts, socketPaths := c.ListPublicListeners()
		expectedPaths := []string{free + "/.s.PGSQL.5432", own + "/.s.PGSQL.5432"}
		require.Equal(t, expected, strings.Join(append([]string{c.Host}, hosts...), ","))
		require.Equal(t, expectedPaths, socketPaths)
		require.NoError(t, c.RemoveLockFiles())
		require.NoFileExists(t, c.getSocketLockPath(own))
		require.FileExists(t, c.getSocketLockPath(foreign))
		require.NoError(t, c.Management.Update(func(m *engine.Management) {
			m.Original = &engine.OriginalServer{Locations: map[string]string{"unix_socket_directories": directories}}
		}))
		_, socketPaths = c.ListPublicListeners()
		require.Equal(t, expectedPaths, socketPaths, "an adopted server")
	}
}

func TestThePrivateSocketDirectoryOfAnotherAgentIsNotBound(t *testing.T) {
	c, other := &Configuration{Instance: instancetest.NewStopped(t.TempDir())}, t.TempDir()
	require.Equal(t, []string{other}, c.selectUsableSocketDirectories([]string{other}))
	instancetest.WriteFile(t, "", other, instance.PrivateMarkerName)
	require.Empty(t, c.selectUsableSocketDirectories([]string{other}))
}
