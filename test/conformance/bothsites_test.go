package conformance

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/test/labtest"
)

func TestNoReplyRevealsACommitThatTheOtherSiteLacks(t *testing.T) {
	const resourceName = "payments-db"
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			inv.Resources[index].WaitsForBothSites = resource.Name == resourceName
		}
	}})
	labtest.WaitUntil(t, func() error {
		var result api.CommandResult
		l.RunCommand(t, "site", "takeover", "--lost", string(lab.North), "--dry-run", "--json").DecodeJSON(t, &result)
		for _, resource := range result.Takeover.Resources {
			if resource.Name == resourceName && resource.WaitedForBothSites {
				return nil
			}
		}
		return fmt.Errorf("the report is %+v, expected %s to wait for both sites", result.Takeover, resourceName)
	})
	openSession := func(setup string) *pgconn.PgConn {
		connection := labtest.ConnectPostgres(t, l.GetURL(resourceName, lab.North)).PgConn()
		require.NoError(t, connection.Exec(t.Context(), setup).Close())
		return connection
	}
	caller := openSession(`CREATE TABLE revealed (id int);
		CREATE PROCEDURE insert_row() LANGUAGE plpgsql AS $$BEGIN INSERT INTO revealed VALUES (1); NOTIFY inserted; COMMIT; END$$`)
	listener, reader := openSession("LISTEN inserted"), openSession("BEGIN")
	requests := map[string]func(context.Context) error{
		"a procedure's commit, without a Sync": func(ctx context.Context) error {
			pipeline := caller.StartPipeline(ctx)
			pipeline.SendQueryParams("CALL insert_row()", nil, nil, nil, nil)
			pipeline.SendFlushRequest()
			if err := pipeline.Flush(); err != nil {
				return err
			}
			result, err := pipeline.GetResults()
			if err == nil {
				_, err = result.(*pgconn.ResultReader).Close()
			}
			return err
		},
		"its notification": listener.WaitForNotification,
		"its row, in an open transaction": func(ctx context.Context) error {
			return reader.Exec(ctx, "DO $$BEGIN WHILE NOT EXISTS (SELECT FROM revealed) LOOP PERFORM pg_sleep(0.01); END LOOP; END$$; TABLE revealed").Close()
		},
	}
	require.NoError(t, l.CutLink(t.Context(), linkemulator.Selector{}))
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	var clients sync.WaitGroup
	for name, request := range requests {
		clients.Go(func() { assert.Error(t, request(ctx), "a client has seen %s", name) })
	}
	clients.Wait()
	require.NoError(t, ctx.Err(), "the gate has not closed the sessions")
	require.NoError(t, l.HealLink(t.Context()))
	var rowCount int
	require.NoError(t, labtest.ConnectPostgres(t, l.GetURL(resourceName, lab.North)).QueryRow(t.Context(), "SELECT count(*) FROM revealed").Scan(&rowCount))
	require.Equal(t, 1, rowCount, "the procedure has not committed during the cut")
}
