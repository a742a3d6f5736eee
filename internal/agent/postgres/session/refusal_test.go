package session

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

func TestAnOverloadRefusesNoPipelineAndNoParseOfANamedStatement(t *testing.T) {
	type messages = []pgproto3.Message
	const insert = "INSERT INTO entries VALUES (1)"
	parse, bind, execute, sync := &pgproto3.Parse{Query: insert}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}
	for name, test := range map[string]struct {
		requests  messages
		isRefused bool
	}{
		"unnamed statement": {messages{parse, bind, execute, sync}, true},
		"named statement":   {messages{&pgproto3.Parse{Name: "s", Query: insert}, &pgproto3.Bind{PreparedStatement: "s"}, execute, sync}, false},
		"pipeline":          {messages{parse, bind, execute, bind, execute, sync}, false},
	} {
		input := pgwire.EncodeMessages(test.requests...)
		require.Equal(t, test.isRefused, startSession(t).RefuseRequest(input, driver.CauseOverload).Kind == driver.RefusalComplete, name)
		require.Equal(t, driver.RefusalComplete, startSession(t).RefuseRequest(input, driver.CauseCancellation).Kind, name)
	}
}
