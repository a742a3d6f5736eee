package store

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func (s *testSite) writeBackup() (path string) {
	operator := rpc.NewClient(identitytest.NewUser(identity.RoleOperator))
	defer operator.Close()
	backup, err := rpc.BackupStore.Call(s.t.Context(), operator, s.inv.Controls[0].API.Address, &api.Empty{})
	require.NoError(s.t, err)
	path = filepath.Join(s.t.TempDir(), "backup.json")
	require.NoError(s.t, WriteBackupFile(path, *backup))
	return path
}

func (s *testSite) stageRestore(path string, indexes ...int) {
	for _, index := range indexes {
		_, err := StageRestore(s.t.Context(), s.inv,
			identitytest.NewNode(identity.RoleControl, s.inv.Controls[index].Name, "north"), s.inv.Controls[index].Name, path)
		require.NoError(s.t, err)
	}
}

func TestRestoreReturnsToTheBackupWithUnverifiedRecords(t *testing.T) {
	site := newTestSite(t, 3)
	ctx := t.Context()
	stores, closeStores := openStores(t, site)
	_, err := stores[0].Client().Put(ctx, "/migration", `"at the backup"`)
	require.NoError(t, err)
	saved, err := stores[0].UpdateRecord(ctx, testResource, ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 5})
	require.NoError(t, err)
	backup, err := stores[1].createBackup(ctx, nil)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.json")
	require.NoError(t, WriteBackupFile(path, *backup))
	_, err = stores[0].Client().Put(ctx, "/migration", `"after the backup"`)
	require.NoError(t, err)

	site.inv.Resources = append(site.inv.Resources, inventory.Resource{Name: "added-later"})
	var restoreIDs []string
	for range 2 {
		closeStores()
		site.stageRestore(path, 0, 1, 2)
		stores, closeStores = openStores(t, site)
		migration, _, err := GetJSON[string](ctx, stores[2].Client(), "/migration")
		require.NoError(t, err)
		require.Equal(t, "at the backup", migration)
		for resource, expected := range map[string]ownership.Record{testResource: saved.Record, "added-later": ownership.NewRecord(true)} {
			expected.Unverified = true
			response, err := stores[1].UpdateRecord(ctx, resource, ownership.Transition{Kind: ownership.Read})
			require.NoError(t, err)
			require.Equal(t, expected, response.Record)
		}
		response, err := stores[0].Client().Get(ctx, RestoreIDKey)
		require.NoError(t, err)
		restoreIDs = append(restoreIDs, string(response.Kvs[0].Value))
		require.NoFileExists(t, stores[0].disk.getStagedBackupPath())
	}
	require.NotEqual(t, restoreIDs[0], restoreIDs[1])
}

func TestRestoreWaitsUntilEveryNodeHasStagedTheBackup(t *testing.T) {
	site := startTestSite(t, 3)
	path := site.writeBackup()
	site.killNodes(0, 1, 2)
	site.stageRestore(path, 0, 1)
	site.wipeDisk(2)
	site.startNodes(0, 1, 2)
	site.waitForLog(0, "have not staged the same backup")
	site.requireNotServing(0, 1, 2)
	site.killNodes(2)
	site.stageRestore(path, 2)
	site.startNodes(2)
	site.waitForFullSite()
}

func TestDiskFromBeforeARestoreIsIgnored(t *testing.T) {
	site := startTestSite(t, 3)
	path, generationAtBackup := site.writeBackup(), site.generation
	for range 20 {
		site.writeGeneration(0)
	}
	site.killNodes(0, 1, 2)
	restoreOldDisk := site.copyDisk(0)
	site.stageRestore(path, 0, 1, 2)
	site.generation = generationAtBackup
	site.startNodes(0, 1, 2)
	site.waitForFullSite()
	site.killNodes(0, 1, 2)
	restoreOldDisk()
	site.startNodes(0, 1, 2)
	site.waitForFullSite()
}

func TestBackupStagedByRootBelongsToTheOwnerOfTheStateDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner needs root")
	}
	const nodeUserID = 65534
	site := newTestSite(t, 3)
	path, nodeDisk := filepath.Join(t.TempDir(), "backup.json"), disk{site.inv.Controls[0].StateDirectory}
	require.NoError(t, WriteBackupFile(path, api.StoreBackup{Site: "north"}))
	require.NoError(t, os.Mkdir(nodeDisk.stateDirectory, 0o700))
	require.NoError(t, os.Chown(nodeDisk.stateDirectory, nodeUserID, -1))
	site.stageRestore(path, 0)
	var staged syscall.Stat_t
	require.NoError(t, syscall.Stat(nodeDisk.getStagedBackupPath(), &staged))
	require.EqualValues(t, nodeUserID, staged.Uid)
}

func TestRestoreRefusesARunningSite(t *testing.T) {
	site := startTestSite(t, 3)
	path := site.writeBackup()
	site.killNodes(0)
	_, err := StageRestore(t.Context(), site.inv, identitytest.NewNode(identity.RoleControl, "control-0", "north"), "control-0", path)
	require.ErrorContains(t, err, "control node control-1 is running")
}

func TestRestoreRefusesABadFile(t *testing.T) {
	site := newTestSite(t, 3)
	path := filepath.Join(t.TempDir(), "backup.json")
	encodeBackup := func(backup api.StoreBackup) []byte {
		require.NoError(t, WriteBackupFile(path, backup))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	valid := encodeBackup(api.StoreBackup{Site: "north"})
	for expected, content := range map[string][]byte{
		"is truncated":                valid[:len(valid)/2],
		"is corrupt":                  bytes.Replace(valid, []byte("0001"), []byte("0002"), 1),
		"format_version is 2":         bytes.Replace(valid, []byte(`"format_version":1`), []byte(`"format_version":2`), 1),
		`format is ""`:                []byte(`{"batches": []}`),
		`is a backup of site "ridge"`: encodeBackup(api.StoreBackup{Site: "ridge"}),
		`"orders" has format_version 9`: encodeBackup(api.StoreBackup{
			Site: "north", Entries: map[string][]byte{RecordPrefix + "orders": []byte(`{"format_version": 9}`)},
		}),
	} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := StageRestore(t.Context(), site.inv, identitytest.NewNode(identity.RoleControl, "control-0", "north"), "control-0", path)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, path)
		require.NoDirExists(t, site.inv.Controls[0].StateDirectory)
	}
}

func TestSecondRestoreKeepsTheDataFromBeforeTheFirst(t *testing.T) {
	s := &Store{disk: disk{t.TempDir()}}
	for range 2 {
		require.NoError(t, s.disk.markVoter())
		require.NoError(t, s.stageBackup(api.StoreBackup{}))
	}
	kept, err := filepath.Glob(s.disk.getMemberDirectory() + ".before-restore*")
	require.NoError(t, err)
	require.Len(t, kept, 2)
}

func TestOnlyAnAdminsBackupHasTheInventory(t *testing.T) {
	site := newTestSite(t, 1)
	stores, _ := openStores(t, site)
	_, err := stores[0].Client().Put(t.Context(), InventoryKey, "password")
	require.NoError(t, err)
	listener, err := loopback.Listen()
	require.NoError(t, err)
	mux := http.NewServeMux()
	stores[0].RegisterProcedures(mux)
	go func() { _ = rpc.Serve(t.Context(), listener, stores[0].credential, mux) }()
	for role, expected := range map[identity.Role]string{identity.RoleOperator: "", identity.RoleAdmin: "password"} {
		caller := rpc.NewClient(identitytest.NewUser(role))
		defer caller.Close()
		backup, err := rpc.BackupStore.Call(t.Context(), caller, listener.Addr().String(), &api.Empty{})
		require.NoError(t, err)
		require.Equal(t, expected, string(backup.Entries[InventoryKey]))
		require.Equal(t, expected == "", backup.OmitsInventory)
	}
}
