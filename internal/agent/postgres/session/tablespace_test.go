package session

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

func TestNoCommentHidesADirectClientsTablespace(t *testing.T) {
	const location = " TABLESPACE t LOCATION '/disk'"
	buildComment := func(size int) string { return "/*" + strings.Repeat("x", size) + "*/" }
	for index, request := range []struct {
		text       string
		isRejected bool
	}{
		{buildComment(70_000) + "CREATE" + location, true},
		{"CREATE" + buildComment(3<<20) + location, true},
		{buildComment(9<<20) + "CREATE" + location, true},
		{buildComment(70_000) + "CREATE TABLE t ()", false},
		{"SELECT " + buildComment(9<<20), false},
	} {
		var server bytes.Buffer
		input, next := pgwire.AppendMessage(nil, pgwire.RequestQuery, []byte(request.text+"\x00")), pgwire.AppendMessage(nil, pgwire.RequestSync, nil)
		require.ErrorIs(t, (&Driver{HasSharedHost: func() bool { return true }}).CopyRequests(&server, bytes.NewReader(append(input, next...))), io.EOF)
		if request.isRejected {
			input = buildFailingRequest(pgwire.RequestQuery, nil)
		}
		require.True(t, bytes.Equal(append(input, next...), server.Bytes()), "request %d", index)
	}
}
