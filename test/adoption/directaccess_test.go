package adoption

import (
	"context"
	"errors"
	"net/url"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// testAPrimaryWithoutALeaseClosesDirectAccess uses one of the lab's own resources. Its primary cannot tell paused peers from a partition.
func testAPrimaryWithoutALeaseClosesDirectAccess(t *testing.T, l *labtest.Lab) {
	const resource = "orders-db"
	l.RequireHealthy(t)
	primary := l.WaitForPrimary(t, resource)
	// The lab's inventory allows the user of DirectURL, but not that of the proxies' URLs.
	getDirectURL := func() string {
		proxied, proxiedErr := url.Parse(l.GetURL(resource, lab.North))
		direct, err := url.Parse(l.WaitForPrimary(t, resource).DirectURL)
		require.NoError(t, errors.Join(proxiedErr, err))
		direct.User = proxied.User
		return direct.String()
	}
	reader := labtest.ConnectPostgres(t, getDirectURL())
	var peers []string
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Resource == resource && process.Site == primary.Site && process.Agent != primary.Agent {
			peers = append(peers, process.Agent)
			require.NoError(t, l.PauseProcess(t.Context(), process.Agent))
		}
	}
	labtest.WaitUntil(t, func() error {
		if reader.Ping(t.Context()) == nil {
			return errors.New("the primary still answers a direct client")
		}
		return nil
	})
	for _, peer := range peers {
		require.NoError(t, l.ResumeProcess(t.Context(), peer))
	}
	l.RequireHealthy(t)
	labtest.WaitUntil(t, func() error {
		connection, err := pgx.Connect(t.Context(), getDirectURL())
		if err != nil {
			return err
		}
		defer connection.Close(t.Context())
		// The agent terminates a direct client within 0.5 s while access is closed.
		_, err = connection.Exec(t.Context(), "SELECT pg_sleep(1)")
		return err
	})
}

func testOwnListenersAreFencedUntilTheOnboardingClosesThem(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0
		for n in 1 2 3; do
			pg_basebackup -h $HOST0 -p $PORT0 -D data$n -c fast --no-sync -R; configure_address $n data$n/postgresql.conf; pg_ctl -D data$n -l log$n start
		done`)
	originalChecksums := e.mustQuery(e.getURL("postgres", 0), "SHOW data_checksums")
	e.runCommand(0, "adopt", "--wait-for-seeding")
	for _, fault := range []struct {
		begin, end func(context.Context, string) error
		isPause    bool
	}{{e.lab.KillProcess, e.lab.StartProcess, false}, {e.lab.PauseProcess, e.lab.ResumeProcess, true}} {
		index := e.waitUntilHealthy()
		reader, agent := labtest.ConnectPostgres(e, e.getURL("postgres", index)), e.resource.Replicas[index].Agent
		require.NoError(e, fault.begin(e.Context(), agent))
		labtest.WaitUntil(e, func() error {
			if pid := int(reader.PgConn().PID()); engine.ReadCommandLine(pid) != "" && !engine.ReadActivity(pid).IsStopped {
				return errors.New("the deposed primary still answers")
			}
			return nil
		})
		require.NoError(e, fault.end(e.Context(), agent))
		require.Error(e, reader.Ping(e.Context()), "the deposed primary answers again")
		if fault.isPause {
			e.waitUntilHealthy()
			log, err := os.ReadFile(e.lab.GetProcess(e, agent).Log)
			require.NoError(e, err)
			require.NotContains(e, string(log), e.resource.Name+` error="the server exited`, "a crash would cost the replica its vote")
		}
	}
	e.waitUntilHealthy()
	proxyURL := formatURL("postgres", e.getProxyAddress())
	e.mustQuery(proxyURL, "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id; SELECT ''")
	e.runWhileWriting(formatURL("app", e.getProxyAddress()), e.onboardAfterDirectClients)
	require.Equal(e, "1000", e.mustQuery(proxyURL, "SELECT count(*)::text FROM carts"))
	for index := range e.resource.Replicas {
		require.Regexp(e, `^127\.255\.`, e.mustQuery(e.getURL("postgres", index), "SHOW listen_addresses"))
	}
	for index := range 3 {
		require.Equal(e, "on", e.mustQuery(e.getURL("postgres", index), "SHOW data_checksums"), "replica %d", index)
	}
	e.runCommand(0, "detach")
	require.Equal(e, originalChecksums, e.mustQuery(proxyURL, "SHOW data_checksums"))
}
