package adoption

import (
	"errors"
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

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
