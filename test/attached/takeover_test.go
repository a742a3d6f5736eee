package attached

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

var takeoverForkPattern = regexp.MustCompile(`a site takeover has lost the log after (\w+/\w+)`)

// startChangeStream returns the error that ends the stream of the slot "subscriber" from start.
func startChangeStream(ctx context.Context, url, start string) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return err
	}
	config.RuntimeParams["replication"] = "database"
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return connection.Exec(ctx, fmt.Sprintf(`START_REPLICATION SLOT "subscriber" LOGICAL %s (proto_version '1', publication_names 'payments')`, start)).Close()
}

func TestAConsumerThatIsAheadOfATakeoverSkipsNoChange(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	ridgeURL := f.url
	f.url = f.replaceHost(f.url, f.parseURL(f.lab.GetURL(database, lab.North)).Host)
	c := f.startConsumers()
	c.waitForCopies()
	require.NoError(t, f.lab.CutLink(t.Context(), linkemulator.Selector{}))
	f.executeSQL(f.url, "CREATE TABLE filler AS SELECT generate_series(1, 20000)", "INSERT INTO payments VALUES (1)")
	c.waitForAllPayments()
	f.executeSQL(c.subscriberURL, "ALTER SUBSCRIPTION subscriber DISABLE")
	f.waitForRows(c.subscriberURL, "SELECT pid::text FROM pg_stat_subscription WHERE pid IS NOT NULL")
	for _, process := range f.lab.MustGetStatus(t).Processes {
		if process.Site == lab.North && process.Resource == "" {
			require.NoError(t, f.lab.KillProcess(t.Context(), process.Name))
		}
	}
	f.lab.MustRunCommand(t, "site", "takeover", "--lost", string(lab.North), "--yes")
	f.waitForRows(ridgeURL, "INSERT INTO payments VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 2 RETURNING id::text", "2")

	positions, err := queryColumn[string](t.Context(), c.subscriberURL, "SELECT remote_lsn::text FROM pg_replication_origin_status")
	require.NoError(t, err)
	var match []string
	labtest.WaitUntil(t, func() error {
		err := startChangeStream(t.Context(), ridgeURL, positions[0])
		if match = takeoverForkPattern.FindStringSubmatch(fmt.Sprint(err)); match == nil {
			return fmt.Errorf("the stream from %s has not been rejected: %w", positions[0], err)
		}
		return nil
	})

	directURL := f.replaceHost(ridgeURL, f.lab.WaitForPrimary(t, database).Address)
	require.ErrorContains(t, startChangeStream(t.Context(), directURL, positions[0]), match[0])

	var isBelowPosition []bool
	labtest.WaitUntil(t, func() (err error) {
		const format = "SELECT max(lsn) < '%s' FROM pg_logical_slot_peek_binary_changes('subscriber', NULL, NULL, 'proto_version', '1', 'publication_names', 'payments')"
		isBelowPosition, err = queryColumn[bool](t.Context(), ridgeURL, fmt.Sprintf(format, positions[0]))
		return err
	})
	knownbug.Expect(t, "W65", isBelowPosition[0], "a consumer that sends no position gets new commits below the one that it filters by")

	t.Log("the subscriber continues from the position in the error")
	// The origin is in use until its worker has exited.
	f.waitForRows(c.subscriberURL, fmt.Sprintf("SELECT pg_replication_origin_advance(roname, '%s')::text FROM pg_replication_origin", match[1]), "")
	f.executeSQL(c.subscriberURL, "DELETE FROM payments", fmt.Sprintf("ALTER SUBSCRIPTION subscriber CONNECTION '%s'", ridgeURL), "ALTER SUBSCRIPTION subscriber ENABLE")
	f.waitForRows(c.subscriberURL, "SELECT id::text FROM payments", "2")
}
