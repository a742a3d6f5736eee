package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAMovedSessionNeverBecomesAnotherRoleOrDatabase(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)

	t.Run("the role of the login", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		admin := f.connectDirectly("CREATE USER reports PASSWORD 'pw'")
		connection := f.connectTo(f.getURL("reports", "pw"))
		require.NoError(t, f.execute(admin, "ALTER ROLE reports RENAME TO reports_old; CREATE USER reports PASSWORD 'another'"))
		f.requireAnnouncedClose("now belongs to another role", connection)
	})

	for _, statement := range []string{"SET ROLE assumed", "SET SESSION AUTHORIZATION assumed"} {
		for _, removal := range []string{"ALTER ROLE assumed RENAME TO assumed_old", "DROP ROLE assumed"} {
			t.Run(statement+" and "+removal, func(t *testing.T) {
				f := startPostgresFixture(t, server)
				admin := f.connectDirectly("DROP ROLE IF EXISTS assumed, assumed_old; CREATE ROLE assumed")
				connection := f.connect(statement)
				require.NoError(t, f.execute(admin, removal+"; CREATE ROLE assumed"))
				f.requireAnnouncedClose("renamed or dropped", connection)
			})
		}
	}

	t.Run("names that are reused between the capture and the restore", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		admin := f.connectDirectly("CREATE USER late PASSWORD 'pw'", "CREATE DATABASE late")
		ofRole, ofDatabase := f.connectTo(f.getURL("late", "pw")), f.connectTo(f.getURL(server.User, server.Password)+"&dbname=late")
		require.NoError(t, f.drain(testTimeout))
		f.getPrimary().DetachSessions()
		require.NoError(t, f.execute(admin, "DROP DATABASE late WITH (FORCE)"))
		require.NoError(t, f.execute(admin, "CREATE DATABASE late"))
		secret := f.queryText(admin, "SELECT rolpassword FROM pg_authid WHERE rolname = 'late'")
		require.NoError(t, f.execute(admin, "DROP USER late; CREATE USER late PASSWORD '"+secret+"'"))
		f.switchPrimary()
		require.ErrorContains(t, f.execute(ofRole, "SELECT"), "now belongs to another role")
		require.ErrorContains(t, f.execute(ofDatabase, "SELECT"), "now belongs to another database")
	})
}
