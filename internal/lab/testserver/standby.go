package testserver

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// GetDataDirectory returns the server's data directory.
func (p *Postgres) GetDataDirectory() string { return filepath.Join(p.Directory, "data") }

// StartCopy starts a server on a copy of p, which createCopy writes into dataDirectory.
func (p *Postgres) StartCopy(t testing.TB, createCopy func(dataDirectory string), settings ...string) *Postgres {
	t.Helper()
	server := allocatePostgres(t, p.BinDirectory, p.Password)
	createCopy(server.GetDataDirectory())
	require.NoError(t, server.account.GrantOwnership(server.Directory))
	server.startPostgres(t, settings)
	return server
}

// GetAccount returns the account that the server runs under.
func (p *Postgres) GetAccount() toolchain.Account { return p.account }
