package mysql

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/digest"
)

func (r *testReplica) compareWith(standby *testReplica) api.Verification {
	var servers sync.WaitGroup
	defer servers.Wait()
	result, err := r.CompareReplicas(r.getContext(), engine.StandbyDialers{"standby": func(context.Context) (net.Conn, error) {
		client, server := net.Pipe()
		servers.Go(func() { _ = errors.Join(standby.ServeQueries(r.t.Context(), server), server.Close()) })
		return client, nil
	}}, func(api.Verification) {})
	require.NoError(r.t, err)
	return result
}

func TestVerifyFindsEachDifferenceAndNoneUnderWrites(t *testing.T) {
	first, second := startPair(t)
	client := first.connect("shop")
	first.runStatements(client, "CREATE TABLE `a ``b` (id serial INVISIBLE, price float, note text, hidden int INVISIBLE, doubled float AS (2 * price)); INSERT INTO `a ``b` (price, note) VALUES (1.0000001, '')")
	writing, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	writerResult := make(chan error, 1)
	go func() {
		var err error
		for err == nil && writing.Err() == nil {
			_, err = client.ExecContext(t.Context(), "UPDATE items SET content = UUID()")
		}
		writerResult <- err
	}()
	result := first.compareWith(second)
	stopWriting()
	require.NoError(t, <-writerResult)
	require.Empty(t, append(result.Differences, result.Skipped...))
	require.Equal(t, []int64{2, 2}, []int64{int64(result.TableCount), result.RowCount})

	second.awaitReplay(first)
	const table = "shop.`a ``b`"
	for _, change := range []struct {
		statement string
		expected  []string
	}{
		{"UPDATE " + table + " SET price = 1.0000002", []string{"a `b"}},
		{"UPDATE " + table + " SET price = 1.0000001, note = NULL", []string{"a `b"}},
		{"UPDATE " + table + " SET note = '', hidden = 1", []string{"a `b"}},
		{"UPDATE " + table + " SET hidden = NULL", nil},
		{"DROP TABLE " + table, []string{"COLUMNS", "STATISTICS", "a `b"}},
	} {
		require.NoError(t, second.server.Load().runUnlogged(t.Context(), "SET GLOBAL super_read_only = OFF", change.statement))
		var names []string
		for _, difference := range first.compareWith(second).Differences {
			names = append(names, difference.Table)
		}
		require.Equal(t, change.expected, names, change.statement)
	}
}

func TestAScanYieldsToAStatementThatWaitsForItsLock(t *testing.T) {
	first, _ := startPair(t)
	client := first.connect("shop")
	// The scan of this view lasts until it yields.
	first.runStatements(client, "CREATE VIEW slow AS SELECT SLEEP(3600) value FROM items")
	snapshot, err := digest.Connect(first.getContext(), first.server.Load().openPool(), nil)
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, snapshot.Begin(first.getContext()))
	result := make(chan error, 1)
	go func() {
		_, err := snapshot.ScanTable(t.Context(), digest.Table{Schema: "shop", Name: "slow"})
		result <- err
	}()
	first.waitUntil(func() error {
		if first.readValue("SELECT COUNT(*) FROM performance_schema.threads WHERE PROCESSLIST_STATE = 'User sleep'") == "0" {
			return errors.New("the scan has not begun")
		}
		return nil
	})
	first.runStatements(client, "DROP VIEW slow")
	require.ErrorIs(t, <-result, digest.ErrYielded)
}
