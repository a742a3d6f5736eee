package httpproxy

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/proxy/routing"
)

func FuzzOutsideBaggageCannotSteer(f *testing.F) {
	f.Add("siteshift.bucket=7;p, a=b, Siteshift%2EBatch=x%20y,siteshift.resource=db,=,c", "d=e")
	f.Fuzz(func(t *testing.T, firstLine, secondLine string) {
		header := http.Header{baggageHeader: {firstLine, secondLine}}
		baggage{bucket: routing.NoBucket, service: "shop", foreignMembers: parseBaggage(header).foreignMembers}.writeHeader(header)
		require.LessOrEqual(t, len(header.Get(baggageHeader)), maxBaggageSize)
		forwarded := parseBaggage(header)
		forwarded.foreignMembers = nil
		require.Equal(t, baggage{bucket: routing.NoBucket, service: "shop"}, forwarded)
	})
}

func FuzzStreamEndsAtTheSameMessageInAnyChunks(f *testing.F) {
	f.Add([]byte("\x81\x02hi\x82\x7e\x00\x03abc\x82\x7f\x00\x00\x00\x00\x00\x00\x00\x01z"), true, uint8(5), uint8(0))
	f.Add([]byte("\x00\x00\x00\x00\x02hi\x00\x00\x00\x00\x00"), false, uint8(3), uint8(1))
	f.Fuzz(func(t *testing.T, stream []byte, isWebSocket bool, drainOffset, chunkSize uint8) {
		findEnd := func(chunkSize int) int {
			body := &streamBody{parseHeader: parseGRPCHeader}
			if isWebSocket {
				body.parseHeader = parseWebSocketHeader
			}
			end := body.scanMessagesLocked(stream[:min(int(drainOffset), len(stream))])
			body.isDraining = true
			for chunk := range slices.Chunk(stream[end:], chunkSize) {
				end += body.scanMessagesLocked(chunk)
			}
			require.Less(t, len(body.header), 10)
			return end
		}
		require.Equal(t, findEnd(len(stream)+1), findEnd(int(chunkSize)+1))
	})
}
