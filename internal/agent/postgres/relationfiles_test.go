package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestARemovedFileIsLostOnlyIfTheCatalogStillHasIt(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t, "allow_in_place_tablespaces=on"))
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.IsAdopted = true }))
	runSQL := instancetest.OpenSession(t, e.Instance)
	checkFiles := func() error { return errors.Join(e.refreshListing(t.Context()), e.checkRemovedFiles(t.Context())) }
	for _, statement := range []string{
		"CREATE TABLE public.kept AS SELECT 1 AS id", "CREATE TABLE public.dropped ()", "CREATE TABLESPACE archive LOCATION ''", "CREATE DATABASE moved",
		"DROP TABLE public.dropped", "VACUUM FULL public.kept, pg_class, pg_database", "ALTER TABLE public.kept SET TABLESPACE archive",
		"ALTER DATABASE moved SET TABLESPACE archive",
	} {
		runSQL(statement, "CHECKPOINT")
		require.NoError(t, checkFiles(), statement)
	}
	runSQL("ALTER DATABASE moved SET TABLESPACE pg_default")
	require.NoError(t, e.refreshListing(t.Context()))
	runSQL("ALTER DATABASE moved SET TABLESPACE archive")
	require.NoError(t, checkFiles(), "a database that has moved back")
	runSQL("DROP DATABASE moved")
	require.NoError(t, checkFiles())

	var path string
	require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT pg_relation_filepath('public.kept')").Scan(&path))
	path = filepath.Join(e.DataDirectory, path)

	directory := filepath.Dir(path)
	require.NoError(t, errors.Join(os.Rename(directory, e.DataDirectory+".moved"), os.CopyFS(directory, os.DirFS(e.DataDirectory+".moved"))))
	require.NoError(t, checkFiles(), "a directory that was moved to another disk")

	require.NoError(t, os.Remove(path))
	instancetest.WriteFile(t, "", path)
	hasHandles := pgdata.HashFileHandle(path) != 0
	require.Equal(t, hasHandles, errors.Is(checkFiles(), errRelationFileLost), "a file that is created again before the next listing")
	require.NoError(t, os.RemoveAll(e.getLossFlagPath()))

	require.NoError(t, errors.Join(os.Remove(path), e.noteRemovedFiles()))
	instancetest.WriteFile(t, "", path)
	require.ErrorIs(t, checkFiles(), errRelationFileLost)
	_, err := e.Freeze(t.Context())
	require.NoError(t, err)
	require.True(t, e.dataState.Incomplete)
}

func TestADatabaseThatChangesDuringTheLookupOfItsFilesHasLostNone(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	runSQL := instancetest.OpenSession(t, e.Instance)
	runSQL("CREATE DATABASE moved OID 20000")
	paths := []string{"base/20000/1259"}
	readVersions := func() map[string]string {
		var version string
		require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT xmin::text FROM pg_database WHERE oid = 20000").Scan(&version))
		return map[string]string{paths[0]: version}
	}
	versions := readVersions()
	// Like a move, this transaction blocks logins and changes the database's row.
	runSQL("BEGIN; ALTER DATABASE moved RENAME TO other; ALTER DATABASE other RENAME TO moved")
	var used []string
	result := make(chan error, 1)
	go func() {
		var err error
		used, err = e.selectUsedFiles(t.Context(), "20000", paths, versions)
		result <- err
	}()
	require.Eventually(t, func() bool {
		return runSQL().QueryRow(t.Context(), "SELECT FROM pg_locks WHERE NOT granted").Scan() == nil
	}, time.Minute, 10*time.Millisecond)
	runSQL("COMMIT")
	require.NoError(t, <-result)
	require.Empty(t, used)

	used, err := e.selectUsedFiles(t.Context(), "20000", paths, readVersions())
	require.NoError(t, err)
	require.Equal(t, paths, used)
}
