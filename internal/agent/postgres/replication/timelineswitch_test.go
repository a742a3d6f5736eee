package replication

import (
	"bytes"
	"context"
	"io"
	"os"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

func TestTheServersCopyDoneIsAnsweredWithoutTheStandby(t *testing.T) {
	f := startStreamFixture(t)
	copyDone := pgwire.EncodeMessages(&pgproto3.CopyDone{})
	f.requireForwarded(f.server, f.standby, copyDone)
	f.requireInput(f.server, copyDone)
}

func TestInjectedMessagesShareARawSocketWithTheForwardedOnes(t *testing.T) {
	const messageCount = 2000
	var injector messageInjector
	socket, peer := openSocketPair(t)
	message := pgwire.EncodeMessages(&pgproto3.CopyDone{})
	forward := func(_ context.Context, destination io.Writer, _ io.Reader) (err error) {
		var injecting sync.WaitGroup
		defer injecting.Wait()
		injecting.Go(func() {
			for range messageCount {
				assert.NoError(t, injector.writeMessages(&pgproto3.CopyDone{}))
			}
		})
		for index := 0; index < messageCount && err == nil; index++ {
			_, err = destination.Write(message)
		}
		return err
	}
	result := make(chan error, 1)
	go func() {
		result <- injector.newDirection(forward, nil).forward(t.Context(), link.NewRawSocket(socket), nil)
	}()
	streamFixture{T: t}.requireInput(peer, bytes.Repeat(message, 2*messageCount))
	require.NoError(t, <-result)
}

func encodeQuery(query string) []byte { return pgwire.EncodeMessages(&pgproto3.Query{String: query}) }

func encodeResult(values ...string) []byte {
	var row pgproto3.DataRow
	for _, value := range values {
		row.Values = append(row.Values, []byte(value))
	}
	return pgwire.EncodeMessages(&row, &pgproto3.ReadyForQuery{TxStatus: 'I'})
}

// startTimelineSwitch returns a stream of Receive whose receiver has fetched the history of timeline 4, which begins at forkLSN.
func startTimelineSwitch(t *testing.T, forkLSN string) (f streamFixture, result <-chan error) {
	log := pgdata.Log{Directory: t.TempDir(), SegmentSize: 16 << 20}
	streams := &Streams{OnStart: func() {}, OpenLog: func() (pgdata.Log, error) { return log, nil }}
	standby, receiver := openSocketPair(t)
	server, upstream := openSocketPair(t)
	var relay sync.WaitGroup
	t.Cleanup(relay.Wait)
	results := make(chan error, 1)
	relay.Go(func() { results <- streams.Receive(t.Context(), eventloop.SelectLoop(), receiver, upstream) })
	f = streamFixture{t, streams, standby, server, pgproto3.NewFrontend(standby, nil)}
	f.requireForwarded(standby, server, pgwire.EncodeMessages(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30}))
	f.requireForwarded(standby, server, encodeQuery("IDENTIFY_SYSTEM"))
	f.requireForwarded(server, standby, encodeResult("77", "1", "0/2000000", ""))
	f.requireForwarded(server, standby, encodeResult("4", forkLSN))
	f.requireForwarded(standby, server, encodeQuery("TIMELINE_HISTORY 4"))
	history := "1\t" + forkLSN + "\tno recovery target specified\n"
	f.requireForwarded(server, standby, encodeResult("00000004.history", history))
	require.NoError(t, os.WriteFile(pgdata.GetHistoryPath(log.Directory, 4), []byte(history), 0o600))
	return f, results
}

func TestTheNextTimelineStartsBeforeTheReceiverAsksAndReachesItAfterwards(t *testing.T) {
	f, _ := startTimelineSwitch(t, "0/3000000")
	start, stream := encodeQuery("START_REPLICATION 0/3000000 TIMELINE 4"), pgwire.EncodeMessages(&pgproto3.CopyBothResponse{})
	f.requireInput(f.server, start)
	_, err := f.server.Write(stream)
	require.NoError(t, err)

	_, err = f.standby.Write(encodeQuery("IDENTIFY_SYSTEM"))
	require.NoError(t, err)
	var values []string
	for _, expected := range []pgproto3.BackendMessage{&pgproto3.RowDescription{}, &pgproto3.DataRow{}, &pgproto3.CommandComplete{}, &pgproto3.ReadyForQuery{}} {
		message, err := f.standbyMessages.Receive()
		require.NoError(t, err)
		require.IsType(t, expected, message)
		if row, isRow := message.(*pgproto3.DataRow); isRow {
			values = []string{string(row.Values[0]), string(row.Values[1])}
		}
	}
	require.Equal(t, []string{"77", "4"}, values)
	require.Zero(t, f.standbyMessages.ReadBufferLen())

	_, err = f.standby.Write(start)
	require.NoError(t, err)
	f.requireInput(f.standby, stream)
	// Neither query has reached the server.
	f.requireForwarded(f.standby, f.server, pgwire.EncodeMessages(&pgproto3.CopyDone{}))
}

func TestAReceiverThatDepartsFromTheEarlyStartIsDisconnected(t *testing.T) {
	for query, expected := range map[string]string{
		"START_REPLICATION 0/2000000 TIMELINE 4": "does not continue at the start of the next timeline",
		"TIMELINE_HISTORY 5":                     "expected a start at",
	} {
		f, result := startTimelineSwitch(t, "0/3000000")
		_, err := f.standby.Write(encodeQuery(query))
		require.NoError(t, err)
		require.ErrorContains(t, <-result, expected)
	}
}

func TestAForkWithinASegmentHasNoEarlyStart(t *testing.T) {
	f, _ := startTimelineSwitch(t, "0/3000100")
	f.requireForwarded(f.standby, f.server, encodeQuery("IDENTIFY_SYSTEM"))
}
