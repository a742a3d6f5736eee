package gate_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func (f postgresFixture) isLockFree(connection *pgx.Conn, key string) bool {
	return f.queryText(connection, "SELECT pg_try_advisory_xact_lock("+key+")::text") == "true"
}

func (f postgresFixture) waitUntilLockIsFree(key string) {
	connection := f.connect()
	require.Eventually(f, func() bool { return f.isLockFree(connection, key) }, testTimeout, time.Millisecond)
}

func TestAdvisoryLocksHaveOneHolder(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)

	t.Run("an idle holder keeps each kind of lock and its count", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		holder := f.connect("SELECT pg_advisory_lock(-5), pg_advisory_lock(-5), pg_advisory_lock(-1, 2), pg_advisory_lock_shared(1::int8 << 40)")
		contender := f.connect()
		for range 3 {
			f.handOff()
			for _, key := range []string{"-5", "-1, 2", "1::int8 << 40"} {
				require.False(t, f.isLockFree(contender, key), key)
			}
			require.Equal(t, "true", f.queryText(contender, "SELECT pg_try_advisory_xact_lock_shared(1::int8 << 40)::text"))
		}
		for _, expected := range []bool{false, true} {
			require.Equal(t, "true", f.queryText(holder, "SELECT pg_advisory_unlock(-5)::text"))
			require.Equal(t, expected, f.isLockFree(contender, "-5"))
		}
	})

	t.Run("competing workers exclude each other", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		workers := []*pgx.Conn{f.connect(), f.connect(), f.connect(), f.connect()}
		var holderCount, entryCount atomic.Int32
		f.handOffDuring(40, len(workers), func(index int) error {
			var hasLock bool
			if err := workers[index].QueryRow(t.Context(), "SELECT pg_try_advisory_lock(2)").Scan(&hasLock); err != nil || !hasLock {
				return err
			}
			entryCount.Add(1)
			count := holderCount.Add(1)
			time.Sleep(5 * time.Millisecond)
			holderCount.Add(-1)
			if err := workers[index].QueryRow(t.Context(), "SELECT pg_advisory_unlock(2)").Scan(&hasLock); err != nil || !hasLock || count > 1 {
				return errors.Join(err, fmt.Errorf("the lock had %d holders, and its release returned %t", count, hasLock))
			}
			return nil
		})
		require.Positive(t, entryCount.Load())
	})

	for _, epochIncrement := range []int{0, 2} {
		t.Run(fmt.Sprint("an abort that has ended the server process, epoch increment ", epochIncrement), func(t *testing.T) {
			f, key := startTwoServerFixture(t, servers), fmt.Sprint(30+epochIncrement)
			holder, contender := f.connect("SELECT pg_advisory_lock("+key+")"), f.connect()
			pid := f.queryText(holder, backendQuery)
			require.NoError(t, f.drain(testTimeout))
			f.getPrimary().DetachSessions()
			f.connectDirectly("SELECT pg_terminate_backend(" + pid + ", 10000)")
			for range epochIncrement {
				f.epoch++
			}
			f.getPrimary().Open(f.epoch)
			require.False(t, f.isLockFree(contender, key))
			require.Equal(t, "true", f.queryText(holder, "SELECT pg_advisory_unlock("+key+")::text"))
			f.handOff()
			f.waitUntilLockIsFree(key)
		})
	}

	t.Run("a holder that leaves during the hold releases its reservation", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		holder := f.connect("SELECT pg_advisory_lock(4)")
		require.NoError(t, f.drain(testTimeout))
		require.NoError(t, holder.PgConn().Conn().Close())
		time.Sleep(observationTime)
		f.switchPrimary()
		f.waitUntilLockIsFree("4")
	})

	t.Run("a lock that no successor of a stopped proxy claims is released after a handoff too", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		f.connect("SELECT pg_advisory_lock(7)")
		require.NoError(t, f.proxyListener.Close())
		<-f.proxyStopped
		f.handOff()
		contender := f.connectTo(servers[0].SocketURL)
		require.Eventually(t, func() bool { return f.isLockFree(contender, "7") }, testTimeout, observationTime)
	})

	t.Run("a failover during the hold closes an idle holder", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		holder := f.connect("SELECT pg_advisory_lock(5)")
		f.getPrimary().Hold(f.epoch)
		require.NoError(t, f.getPrimary().WaitDrained(t.Context()))
		f.switchPrimary()
		_, err := holder.PgConn().ReceiveMessage(t.Context())
		requireSQLState(t, err, "57P03")
	})

	t.Run("a lock that the target cannot take blocks the handoff", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		f.connect("SELECT pg_advisory_lock(6)")
		f.connectTo(servers[0].SocketURL, "SELECT pg_advisory_lock(6)")
		f.getPrimary().BeginHandoff(true)
		f.getPrimary().BeginHandoff(false) // This order is declined, since the first one runs.
		f.getPrimary().EndHandoff(false)
		require.ErrorContains(t, f.drain(testTimeout), "another connection")
		require.Len(t, f.getPrimary().EndHandoff(false), 1)
	})
}

func TestReservationsAreRevokedOnlyIfTheirSenderReopens(t *testing.T) {
	for primary, expected := range map[string]bool{"": true, "own": true, "other": false} {
		g := gate.New(gate.Config{Agent: "own"})
		var isRevoked atomic.Bool
		g.SetRevocation(func() { isRevoked.Store(true) })
		g.Redirect(domain.Route{Epoch: 1, Agent: primary})
		require.Never(t, isRevoked.Load, observationTime, time.Millisecond)
		g.Open(2)
		if expected {
			require.Eventually(t, isRevoked.Load, testTimeout, time.Millisecond, primary)
		} else {
			require.Never(t, isRevoked.Load, observationTime, time.Millisecond, primary)
		}
	}
}

func TestAListenerReceivesEveryNotificationOnceAndInOrder(t *testing.T) {
	t.Parallel()
	f := startTwoServerFixture(t, startTwoServers(t))
	listener, notifier := f.connect(`LISTEN "Events"`), f.connect()
	var sentCount, receivedCount atomic.Int64
	received := runAsync(func() error {
		for {
			notification, err := listener.WaitForNotification(t.Context())
			if err != nil || notification.Payload == "end" {
				return err
			}
			if expected := fmt.Sprint(receivedCount.Add(1)); notification.Payload != expected {
				return fmt.Errorf("notification is %s, expected %s", notification.Payload, expected)
			}
		}
	})
	f.handOffDuring(40, 1, func(int) error {
		return f.execute(notifier, "SELECT pg_notify('Events', $1)", fmt.Sprint(sentCount.Add(1)))
	})
	require.NoError(t, f.execute(notifier, `NOTIFY "Events", 'end'`))
	require.NoError(t, <-received)
	require.Equal(t, sentCount.Load(), receivedCount.Load())
}

// startTwoServerFixture gives each gate a server of its own, with separate locks and without shared data.
func startTwoServerFixture(t testing.TB, servers [2]*testserver.Postgres) postgresFixture {
	configs := [2]gate.Config{buildPostgresConfig(t, servers[0]), buildPostgresConfig(t, servers[1])}
	return postgresFixture{server: servers[1], fixture: startGates(t, configs, nil)}
}

// startTwoServers gives both the same stored password.
func startTwoServers(t testing.TB) [2]*testserver.Postgres {
	first, second := testserver.StartPostgres(t), testserver.StartPostgres(t)
	f := postgresFixture{fixture: &fixture{TB: t}}
	secret := f.queryText(f.connectTo(first.SocketURL), "SELECT rolpassword FROM pg_authid WHERE rolname = current_user")
	f.connectTo(second.SocketURL, "ALTER ROLE CURRENT_USER PASSWORD '"+secret+"'")
	second.Password = first.Password
	return [2]*testserver.Postgres{first, second}
}
