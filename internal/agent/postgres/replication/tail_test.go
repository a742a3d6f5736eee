package replication

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// streamLog sends log in random pieces, announces tail at a random moment, and returns the output.
func streamLog(t *testing.T, random *rand.Rand, log []byte, tail segmentTail) *bytes.Buffer {
	var output bytes.Buffer
	registry := &engine.Downstreams{}
	registry.Admit(true, false)
	stream := &outboundStream{registry: registry, downstream: registry.Register(false, false, func() {}), writer: bufio.NewWriter(&output)}
	require.NoError(t, stream.inspectFeedback(t.Context(), 'Q', []byte("START_REPLICATION 0/8 TIMELINE 2"), 0))
	require.NoError(t, stream.forwardReply(t.Context(), &pgproto3.CopyBothResponse{}, true))
	announcedAt := 8 + random.IntN(int(tail.end))
	var end int
	for start := 8; start < len(log); start = end {
		end = min(start+1+random.IntN(200), len(log))
		if start <= announcedAt && announcedAt < end {
			stream.tail = tail
			require.NoError(t, stream.sendTailLocked(t.Context()))
		}
		message := slices.Concat(binary.BigEndian.AppendUint64([]byte{'w'}, uint64(start)), make([]byte, 16), log[start:end])
		require.NoError(t, stream.forwardReply(t.Context(), &pgproto3.CopyData{Data: message}, true))
	}
	return &output
}

func TestAStreamOmitsOnlyThePaddingOfItsOwnTimelineAndTheNextHopFindsTheGap(t *testing.T) {
	const segmentEnd = 1024
	random, gapCount := rand.New(rand.NewPCG(7, 7)), 0
	for range 2000 {
		log := make([]byte, 2*segmentEnd)
		for index := range log {
			log[index] = byte(1 + random.IntN(255))
		}
		tail := segmentTail{timeline: domain.Timeline(1 + random.IntN(2)), paddingStart: domain.LSN(32 + 8*random.IntN(125)), end: segmentEnd}
		tail.records = log[8+random.IntN(int(tail.paddingStart)-7) : tail.paddingStart]
		if tail.timeline == 2 {
			clear(log[tail.paddingStart:tail.end])
		}
		output := streamLog(t, random, log, tail)

		var gaps gapDetector
		var messages bytes.Buffer
		require.ErrorIs(t, forwardMessages(false, func(_ context.Context, messageType byte, prefix []byte, bodySize int) error {
			if found, isFound := gaps.findTail(messageType, prefix, bodySize); isFound {
				gapCount++
				require.GreaterOrEqual(t, found.paddingStart, tail.paddingStart)
				require.Equal(t, tail.end, found.end)
			}
			return nil
		})(t.Context(), &messages, output), io.EOF)
		received, receivedEnd := make([]byte, len(log)), domain.LSN(0)
		receiver := pgproto3.NewFrontend(&messages, nil)
		for message, err := receiver.Receive(); err == nil; message, err = receiver.Receive() {
			if data, isData := message.(*pgproto3.CopyData); isData {
				start := getWALStart(data.Data)
				require.GreaterOrEqual(t, start, receivedEnd)
				receivedEnd = start + domain.LSN(copy(received[start:], data.Data[walHeaderSize:]))
			}
		}
		require.Equal(t, log[8:], received[8:])
	}
	require.Greater(t, gapCount, 500)
}

func TestAWALSenderIsRestartedAfterThePaddingUnseenByItsStandby(t *testing.T) {
	for _, segmentSize := range []int{16 << 20, 256 << 20} {
		f := startStreamFixture(t)
		f.requireForwarded(f.server, f.standby, encodeWAL(0, make([]byte, 8)))
		f.streams.announceTail(segmentTail{timeline: 1, paddingStart: 8, end: domain.LSN(segmentSize)})
		lastBytes := encodeWAL(segmentSize-8, make([]byte, 8))
		f.requireInput(f.standby, lastBytes)
		f.requireForwarded(f.standby, f.server, encodeFeedback(uint64(segmentSize), uint64(segmentSize)))
		require.EqualValues(t, segmentSize, f.streams.Downstreams.GetMajorityLSN())

		padding := encodeWAL(8, make([]byte, 8))
		binary.BigEndian.PutUint64(padding[messageHeaderSize+9:], uint64(segmentSize))
		_, err := f.server.Write(slices.Concat(padding, padding))
		require.NoError(t, err)
		restart := &pgproto3.Query{String: "START_REPLICATION " + domain.LSN(segmentSize-8).String() + " TIMELINE 1"}
		f.requireInput(f.server, pgwire.EncodeMessages(&pgproto3.CopyDone{}, restart))
		replies := pgwire.EncodeMessages(&pgproto3.CopyDone{}, &pgproto3.CommandComplete{}, &pgproto3.ReadyForQuery{TxStatus: 'I'}, &pgproto3.CopyBothResponse{})
		_, err = f.server.Write(slices.Concat(replies, lastBytes))
		require.NoError(t, err)

		f.requireForwarded(f.server, f.standby, encodeWAL(segmentSize, make([]byte, 8)))
		f.requireForwarded(f.standby, f.server, encodeFeedback(uint64(segmentSize+8), uint64(segmentSize+8)))
		require.EqualValues(t, segmentSize+8, f.streams.Downstreams.GetMajorityLSN())
		f.requireForwarded(f.server, f.standby, pgwire.EncodeMessages(&pgproto3.CopyDone{}))
	}
}

func TestAWALSenderThatIsAheadOfTheAnnouncementSendsNoPadding(t *testing.T) {
	const segmentEnd, switchEnd = 1024, 64
	var streams Streams
	var output bytes.Buffer
	registry := &engine.Downstreams{}
	registry.Admit(true, false)
	stream := &outboundStream{registry: registry, downstream: registry.Register(false, false, func() {}), writer: bufio.NewWriter(&output), switchMutex: &streams.switchMutex}
	streams.outbound.Store(stream, nil)
	require.NoError(t, stream.inspectFeedback(t.Context(), 'Q', []byte("START_REPLICATION 0/8 TIMELINE 2"), 0))
	require.NoError(t, stream.forwardReply(t.Context(), &pgproto3.CopyBothResponse{}, true))
	output.Reset()
	log := append(bytes.Repeat([]byte{1}, switchEnd), make([]byte, segmentEnd-switchEnd)...)
	message := slices.Concat(binary.BigEndian.AppendUint64([]byte{'w'}, 8), make([]byte, 16), log[8:segmentEnd/2])

	release := streams.ExpectSwitch()
	require.ErrorIs(t, stream.admitSteadyReplyLocked('d', message), errNotSteady)
	forwarded := make(chan error, 1)
	go func() { forwarded <- stream.forwardReply(t.Context(), &pgproto3.CopyData{Data: message}, true) }()
	require.Never(t, func() bool { return len(forwarded) > 0 }, 50*time.Millisecond, time.Millisecond)
	streams.announceTail(segmentTail{timeline: 2, records: log[40:switchEnd], paddingStart: switchEnd, end: segmentEnd})
	release()
	require.NoError(t, <-forwarded)

	var ranges [][2]domain.LSN
	receiver := pgproto3.NewFrontend(&output, nil)
	for reply, err := receiver.Receive(); err == nil; reply, err = receiver.Receive() {
		data := reply.(*pgproto3.CopyData).Data
		ranges = append(ranges, [2]domain.LSN{getWALStart(data), getWALStart(data) + domain.LSN(len(data)-walHeaderSize)})
	}
	require.Equal(t, [][2]domain.LSN{{8, switchEnd}, {segmentEnd - 8, segmentEnd}}, ranges)
}
