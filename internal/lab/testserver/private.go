package testserver

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// StartPrivatePostgres is StartPostgres with the listeners of a server that an agent has started, so Address is free. Its hba_file is ruleFileName in the data directory.
func StartPrivatePostgres(t testing.TB, ruleFileName string, settings ...string) *Postgres {
	t.Helper()
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	server := allocatePostgres(t, binDirectory, rand.Text())
	require.NoError(t, toolchain.RunInitdb(t.Context(), server.account, binDirectory, server.GetDataDirectory(), server.Password))
	rulePath := filepath.Join(server.GetDataDirectory(), ruleFileName)
	require.NoError(t, os.WriteFile(rulePath, []byte("local all all trust\n"), 0o644))
	// The two octets of the server's loopback range make the address unique.
	privateHost := "127.255." + strings.Join(strings.Split(server.Host, ".")[1:3], ".")
	publicURL := server.URL
	server.URL = server.SocketURL
	server.startPostgres(t, append([]string{"listen_addresses=" + privateHost, "hba_file=" + rulePath}, settings...))
	server.URL = publicURL
	return server
}
