package gate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestTheProcessIDOfALoginCancelsItsMovedSession(t *testing.T) {
	t.Parallel()
	f := startTwoServerFixture(t, startTwoServers(t))
	sleeper, canceler := f.connect(), f.connect()
	loginPID := sleeper.PgConn().PID()
	f.handOff()
	currentPID := f.queryText(sleeper, "SELECT pg_backend_pid()::text")
	for name, cancel := range map[string]func() error{
		"literal":     func() error { return f.execute(canceler, fmt.Sprintf("SELECT pg_cancel_backend(%d)", loginPID)) },
		"current pid": func() error { return f.execute(canceler, "SELECT pg_cancel_backend("+currentPID+")") },
		"text": func() error {
			return canceler.PgConn().ExecParams(t.Context(), "SELECT pg_cancel_backend($1);", [][]byte{fmt.Append(nil, loginPID)}, nil, nil, nil).Read().Err
		},
		"binary": func() error {
			_, err := canceler.Exec(t.Context(), "select pg_catalog.pg_cancel_backend($1::int)", loginPID)
			return err
		},
	} {
		result := make(chan error, 1)
		go func() { result <- f.execute(sleeper, "SELECT pg_sleep(20)") }()
		require.Eventually(t, func() bool {
			return f.queryText(canceler, "SELECT count(*)::text FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
		}, testTimeout, time.Millisecond)
		require.NoError(t, cancel(), name)
		require.ErrorContains(t, <-result, "57014", name)
	}
	isCanceled := f.queryText(canceler, fmt.Sprintf("SELECT pg_cancel_backend(pid)::text FROM (VALUES (%d)) AS sessions(pid)", loginPID))
	knownbug.Expect(t, "W106", isCanceled == "false", "the process ID is not translated in another form of the call")
}
