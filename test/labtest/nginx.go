package labtest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// StartNginx runs one server block, whose text follows "listen ADDRESS", and returns that address.
func StartNginx(t *testing.T, server string) string {
	RequireTool(t, "nginx")
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	address, directory := addresses.GetAddress(2, 7443), t.TempDir()
	configuration := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
		server { listen %s %s } }`, address, server)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	executable, err := exec.LookPath("nginx")
	if err != nil {
		executable = "/usr/sbin/nginx"
	}
	command := exec.CommandContext(t.Context(), executable, "-p", directory, "-c", "nginx.conf")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, waitTimeout, pollInterval)
	return address
}
