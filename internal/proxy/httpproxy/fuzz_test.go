package httpproxy

import (
	"net/http"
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
