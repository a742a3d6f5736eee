package serverconfig

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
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
		c.Management = &engine.ManagementFile{}
		directories := strings.Join([]string{free, free + "/absent", own, foreign}, ",")
		instancetest.WriteFile(t, formatSettingLine("listen_addresses", configured)+formatSettingLine("unix_socket_directories", directories),
			c.DataDirectory, ConfigFileName)
		instancetest.WriteFile(t, "7\n"+c.DataDirectory+"\n", c.getSocketLockPath(own))
		instancetest.WriteFile(t, "8\n/other/data\n", c.getSocketLockPath(foreign))
		settings := map[string]string{"unix_socket_directories": "/agent"}
		c.addLocalListeners(settings)
		require.Equal(t, map[string]string{"listen_addresses": expected, "unix_socket_directories": "/agent," + free + "," + own}, settings)
		settings["unix_socket_directories"] = "/agent"
		c.addOriginalSettings(settings, &engine.OriginalServer{Locations: map[string]string{"unix_socket_directories": directories}})
		require.Equal(t, "/agent,"+free+","+own, settings["unix_socket_directories"], "an adopted server")
		require.NoError(t, c.RemoveLockFiles())
		require.NoFileExists(t, c.getSocketLockPath(own))
		require.FileExists(t, c.getSocketLockPath(foreign))
	}
}
