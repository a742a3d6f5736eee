package cli

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
)

// loopbackDeployment is the example inventory, moved to loopback addresses and a temporary directory.
type loopbackDeployment struct {
	t             *testing.T
	directory     string
	inventoryPath string
	inv           *inventory.Inventory
}

func newLoopbackDeployment(t *testing.T) *loopbackDeployment {
	d := &loopbackDeployment{t: t, directory: t.TempDir()}
	example, err := os.ReadFile("../../docs/examples/inventory.yaml")
	require.NoError(t, err)
	network := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))
	example = regexp.MustCompile(`10\.(\d)\.(\d)\.(\d)`).ReplaceAll(example, []byte(network+"$1$2$3"))
	example = bytes.ReplaceAll(example, []byte("192.0.2."), []byte(network))
	d.inv, err = inventory.LoadDeployment(d.writeFile("inventory.yaml", example))
	require.NoError(t, err)
	for index, node := range d.inv.Controls {
		d.inv.Controls[index].StateDirectory = filepath.Join(d.directory, node.Name)
	}
	d.inventoryPath = d.writeYAML("inventory.yaml", d.inv)
	identitytest.Install(t, filepath.Join(d.directory, "operator"), identity.Subject{Role: identity.RoleOperator, Name: "alice"})
	// Both sites have north's addresses.
	addresses := d.inv.ListControlAddresses("north", "north")
	t.Setenv(configVariable, d.writeYAML("client.yaml", client.Config{
		FormatVersion: client.FormatVersion, CredentialDirectory: "operator", Controls: map[domain.Site][]string{"north": addresses, "ridge": addresses},
	}))
	return d
}

func (d *loopbackDeployment) writeFile(name string, content []byte) (path string) {
	path = filepath.Join(d.directory, name)
	require.NoError(d.t, os.WriteFile(path, content, 0o600))
	return path
}

func (d *loopbackDeployment) writeYAML(name string, value any) (path string) {
	encoded, err := yaml.Marshal(value)
	require.NoError(d.t, err)
	return d.writeFile(name, encoded)
}

// requireCommand runs a command, and checks its exit code and a part of its output.
func (d *loopbackDeployment) requireCommand(expectedCode int, expectedOutput string, arguments ...string) {
	d.t.Helper()
	var output bytes.Buffer
	require.Equal(d.t, expectedCode, Run(arguments, &output, &output), output.String())
	require.Contains(d.t, output.String(), expectedOutput)
}

func TestServeRejectsANodeOfAnotherRoleBeforeEnrolment(t *testing.T) {
	d := newLoopbackDeployment(t)
	d.requireCommand(1, "run `siteshift serve control`", "serve", "agent", "--inventory", d.inventoryPath, "--name", "north-control-2")
}
