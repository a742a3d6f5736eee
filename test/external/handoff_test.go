// Package external moves a real MariaDB as an external resource, with the hook that ships as an example.
package external

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

const (
	resourceName = "ledger"
	exitDeclined = 3
	exitAborted  = 4
)

// wrapperScript fails a hook while the file fail-HOOK exists. For the file hang-HOOK it runs the hook, notes the process of the control
// node, which is the parent of its supervisor, and hangs.
const wrapperScript = `cd "$0"; test ! -e "fail-$SITESHIFT_HOOK" || { echo "as the test asks" >&2; exit 1; }
	sh mariadb-hook . || exit
	test -e "hang-$SITESHIFT_HOOK" || exit 0
	rm "hang-$SITESHIFT_HOOK"; cut -d " " -f 4 /proc/$PPID/stat > leader; exec sleep 600`

func TestMariaDBMovesThereAndBackUnderLoadWithoutLosingAWrite(t *testing.T) {
	north, ridge, directory := labtest.StartMariaDBPair(t)
	setFile := func(name string) { require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o666)) }
	removeFile := func(name string) { require.NoError(t, os.Remove(filepath.Join(directory, name))) }
	// Clients that bypass the proxies depend on the fence alone.
	addresses := map[string]string{"north directly": north.Address, "ridge directly": ridge.Address, "north-proxy-1": labtest.AllocateAddress(t), "ridge-proxy-1": labtest.AllocateAddress(t)}
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		hook := inventory.Action{Command: []string{"sh", "-c", wrapperScript, directory}}
		service := inventory.Service{Name: resourceName, Instances: map[domain.Site][]string{lab.North: {north.Address}, lab.Ridge: {ridge.Address}}}
		service.Protocol = inventory.ProtocolTCP
		service.External = &inventory.External{Check: hook, Fence: hook, Confirm: hook, Promote: hook, Follow: hook, Unfence: hook, MaxHold: 5 * time.Minute, Timeout: 30 * time.Second}
		inv.Services = append(inv.Services, service)
		for index, proxy := range inv.Proxies {
			if address, found := addresses[proxy.Name]; found {
				inv.Proxies[index].ServiceAddresses = map[string]string{resourceName: address}
			}
		}
	}})
	planPath := filepath.Join(t.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(planPath, []byte(`{"batches": [{"name": "books", "members": ["ledger"]}]}`), 0o600))
	l.MustRunCommand(t, "apply", planPath)

	load := labtest.NewCheckedLoad(t)
	for path, address := range addresses {
		load.StartClient(path, labtest.NewMariaDBWriter(t, address))
	}
	requireOwner := func(site domain.Site, epoch domain.Epoch) {
		t.Helper()
		load.WaitForSuccesses(t, "north-proxy-1", "ridge-proxy-1", string(site)+" directly")
		labtest.WaitUntil(t, func() error {
			var status api.Status
			l.RunCommand(t, "status", "--json").DecodeJSON(t, &status)
			if actual := status.ExternalResources[0]; actual.ExternalRoute != (api.ExternalRoute{Owner: site, Epoch: epoch}) || actual.Step != "" {
				return fmt.Errorf("the status is %+v", actual)
			}
			return nil
		})
	}
	requireOwner(lab.North, 1)
	waitForReplication := func(requiresEquality bool) {
		labtest.WaitUntil(t, func() error {
			northRows, northError := north.ReadOrders(t.Context())
			ridgeRows, ridgeError := ridge.ReadOrders(t.Context())
			if len(ridgeRows) == 0 || requiresEquality && !maps.Equal(northRows, ridgeRows) {
				return errors.Join(northError, ridgeError, fmt.Errorf("north has %d rows, and ridge %d", len(northRows), len(ridgeRows)))
			}
			return nil
		})
	}
	waitForReplication(false)
	advance := []string{"batch", "advance", "books", "--to", "100"}

	setFile("fail-check")
	require.Contains(t, l.RunCommand(t, append(advance, "--dry-run", "--json")...).RequireExitCode(t, exitDeclined).Stdout, "ledger: hook check failed: exit status 1: as the test asks")
	removeFile("fail-check")
	setFile("fail-confirm")
	l.RunCommand(t, advance...).RequireExitCode(t, exitAborted)
	removeFile("fail-confirm")
	requireOwner(lab.North, 1)

	setFile("hang-promote")
	results := make(chan labtest.Result)
	go func() { results <- l.RunCommand(t, advance...) }()
	var leaderID int
	labtest.WaitUntil(t, func() (err error) {
		content, _ := os.ReadFile(filepath.Join(directory, "leader"))
		leaderID, err = strconv.Atoi(strings.TrimSpace(string(content)))
		return err
	})
	processes := l.MustGetStatus(t).Processes
	require.NoError(t, l.KillProcess(t.Context(), processes[slices.IndexFunc(processes, func(process lab.Process) bool { return process.PID == leaderID })].Name))
	(<-results).RequireExitCode(t, 0)
	requireOwner(lab.Ridge, 2)

	t.Log(l.MustRunCommand(t, "batch", "rollback", "books").Stderr)
	requireOwner(lab.North, 3)

	load.StopClients(slices.Collect(maps.Keys(addresses))...)
	waitForReplication(true)
	rows, err := north.ReadOrders(t.Context())
	require.NoError(t, err)
	for path := range addresses {
		t.Logf("failures of %s: %v", path, load.GetFailures(path))
		load.RequireStored(t, rows, path)
	}
}
