package direct

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

func TestABackupIsPreparedWithTheMarkerOfItsUploadedManifest(t *testing.T) {
	var requests []byte
	addBackup := func(manifestChunks ...string) {
		if len(manifestChunks) > 0 {
			requests = pgwire.AppendMessage(requests, pgwire.RequestQuery, []byte("UPLOAD_MANIFEST\x00"))
		}
		for _, chunk := range manifestChunks {
			requests = pgwire.AppendMessage(requests, pgwire.RequestCopyData, []byte(chunk))
		}
		requests = pgwire.AppendMessage(requests, pgwire.RequestQuery, []byte(" BASE_BACKUP (LABEL 'nightly')\x00"))
	}
	otherFiles := string(bytes.Repeat([]byte(`{ "Path": "base/1/1259" },`), 4000))
	addBackup()
	addBackup(otherFiles+pgdata.ChecksumMarkerPath[:9], pgdata.ChecksumMarkerPath[9:]+otherFiles, otherFiles)
	addBackup(otherFiles)

	var server bytes.Buffer
	var results []bool
	err := copyBackupRequests(t.Context(), &server, bytes.NewReader(requests), func(_ context.Context, hasUnmarkedBase bool) error {
		require.Equal(t, len(results), bytes.Count(server.Bytes(), []byte("BASE_BACKUP")), "the server has the command before its preparation")
		results = append(results, hasUnmarkedBase)
		return nil
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, []bool{false, false, true}, results)
	require.Equal(t, requests, server.Bytes())

	server.Reset()
	err = copyBackupRequests(t.Context(), &server, bytes.NewReader(requests), func(context.Context, bool) error { return io.ErrShortWrite })
	require.ErrorIs(t, err, io.ErrShortWrite)
	require.Empty(t, server.Bytes())
}
