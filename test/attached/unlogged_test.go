package attached

import (
	"strconv"
	"testing"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestUnloggedRowsSurviveHandoffsInBothDirections(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	rowCount := 300_000
	f.executeSQL(f.url, "CREATE UNLOGGED TABLE carts (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid())",
		"INSERT INTO carts SELECT FROM generate_series(1, "+strconv.Itoa(rowCount)+")")
	applications, connection := f.newApplications(), labtest.ConnectPostgres(t, f.url)
	applications.startLoop("a cart", 5*time.Millisecond, func() error {
		rowCount++
		_, err := connection.Exec(t.Context(), "INSERT INTO carts SELECT WHERE $1", true)
		return err
	})
	for _, site := range []domain.Site{lab.Ridge, lab.North, lab.Ridge} {
		f.handOver(site)
		f.lab.RequireHealthy(t)
		applications.waitForProgress()
		f.waitForRows(f.url, "SELECT relpersistence::text FROM pg_class WHERE relname IN ('carts', 'carts_id_seq')", "u", "u")
	}
	f.lab.MustRunCommand(t, "evacuate", f.lab.WaitForPrimary(t, database).Agent)
	f.lab.RequireHealthy(t)
	applications.waitForProgress()
	applications.stopAll()
	f.waitForRows(f.url, "SELECT count(*)::text FROM carts", strconv.Itoa(rowCount))

	t.Run("a refused release keeps the rows", func(t *testing.T) { f.forSubtest(t).checkRefusedRelease(rowCount) })
	t.Run("a failed promotion keeps the rows", func(t *testing.T) { f.forSubtest(t).checkFailedPromotion(rowCount) })
	t.Run("a later failover installs no stale rows", func(t *testing.T) { f.forSubtest(t).checkLaterFailover() })
	t.Run("the result names the emptied tables", func(t *testing.T) { f.forSubtest(t).checkReportedLoss() })
	t.Run("read replicas are added and removed", func(t *testing.T) { (&fixture{TB: t, lab: f.lab}).checkReadReplicaChanges() })
}
