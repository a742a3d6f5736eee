package toolchain

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// PostgresSuperuser is the superuser that RunInitdb creates.
const PostgresSuperuser = "postgres"

// RunInitdb creates a PostgreSQL cluster with data checksums in dataDirectory, whose parent account
// must own. The cluster trusts its Unix socket and requires SCRAM over TCP. Nothing is synced to disk.
func RunInitdb(ctx context.Context, account Account, binDirectory, dataDirectory, password string) error {
	passwordPath := dataDirectory + ".password"
	if err := os.WriteFile(passwordPath, []byte(password), 0o600); err != nil {
		return err
	}
	defer os.Remove(passwordPath)
	if err := account.GrantOwnership(passwordPath); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, filepath.Join(binDirectory, "initdb"), "--pgdata", dataDirectory,
		"--username", PostgresSuperuser, "--pwfile", passwordPath, "--auth-local", "trust", "--auth-host", "scram-sha-256",
		"--encoding", "UTF8", "--locale", "C", "--data-checksums", "--no-sync", "--no-instructions")
	command.Dir = "/"
	account.PrepareCommand(command)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w: %s", err, output)
	}
	// Every loopback address is local, while initdb admits only 127.0.0.1.
	return os.WriteFile(filepath.Join(dataDirectory, "pg_hba.conf"), []byte(`local all         all             trust
local replication all             trust
host  all         all 127.0.0.0/8 scram-sha-256
host  replication all 127.0.0.0/8 scram-sha-256
`), 0o600)
}
