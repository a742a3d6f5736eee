package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func (s *testServer) testRevokedGrants(t *testing.T) {
	s.runStatements(t, "CREATE DATABASE my_shop; CREATE TABLE my_shop.items (id int PRIMARY KEY); CREATE ROLE reader; GRANT SELECT ON my_shop.* TO reader")
	const lacksSchema = "no longer has a privilege"
	for _, change := range []struct{ grant, revocation, expected string }{
		{"GRANT reader TO clerk; SET DEFAULT ROLE ALL TO clerk", "REVOKE reader FROM clerk", "a role that has been revoked"},
		{"GRANT SELECT, PROCESS ON *.* TO clerk", "REVOKE SELECT ON *.* FROM clerk", lacksSchema},
		{"GRANT INSERT ON `my\\_s%`.* TO clerk; GRANT ALL ON shop.* TO clerk", "REVOKE INSERT ON `my\\_s%`.* FROM clerk", lacksSchema},
		{"GRANT SELECT (id) ON my_shop.items TO clerk", "REVOKE SELECT (id) ON my_shop.items FROM clerk", lacksSchema},
	} {
		s.runStatements(t, "DROP USER IF EXISTS clerk; CREATE USER clerk IDENTIFIED BY 'secret'; "+change.grant)
		s.server.accounts.Clear()
		s.server.grants.Clear()
		c := s.connectAs(t, buildLogin("clerk", "my_shop", 0))
		require.NoError(t, c.move(), change.grant)
		s.runStatements(t, change.revocation)
		s.server.grants.Clear()
		require.ErrorContains(t, c.predict(), change.expected, change.revocation)
		require.Error(t, c.session.Restore(c.dial), "the prediction is right")
	}

	s.runStatements(t, "GRANT reader TO clerk")
	c := s.connectAs(t, buildLogin("clerk", "", 0))
	require.Empty(t, c.query("SET ROLE reader"))
	s.runStatements(t, "REVOKE reader FROM clerk")
	s.server.grants.Clear()
	knownbug.Expect(t, "D99", c.predict() == nil, "the dry run misses a role of SET ROLE")
}
