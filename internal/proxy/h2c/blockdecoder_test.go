package h2c

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The input has a field in each line, with a space after its name.
func FuzzBlockDecoderEqualsTheFramers(f *testing.F) {
	lines := []string{":method GET", ":path /", ":status 200", ":other 1", ": ", " a", "a b\tc", "A b", "a b\rc", "a\x80 b", "a \x7f", "trailer a,b"}
	for _, first := range lines {
		for _, second := range lines {
			f.Add(first + "\n" + second)
		}
	}
	f.Fuzz(func(t *testing.T, input string) {
		var block, frames bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for line := range strings.SplitSeq(input[:min(len(input), 1<<10)], "\n") {
			name, value, _ := strings.Cut(line, " ")
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		writer := http2.NewFramer(&frames, nil)
		require.NoError(t, writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Next(1)}))
		require.NoError(t, writer.WriteContinuation(1, true, block.Bytes()))

		standard := http2.NewFramer(nil, bytes.NewReader(frames.Bytes()))
		standard.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
		expected, expectedError := standard.ReadFrame()
		var limiter headerLimiter
		limiter.decoder.initialize(1 << 20)
		actual, err := limiter.readFrame(http2.NewFramer(nil, &frames))
		if streamError, found := errors.AsType[http2.StreamError](expectedError); found {
			expectedError = http2.StreamError{StreamID: streamError.StreamID, Code: streamError.Code}
		}
		require.Equal(t, expectedError, err)
		if err == nil {
			require.Equal(t, expected.(*http2.MetaHeadersFrame).Fields, actual.(*http2.MetaHeadersFrame).Fields)
		}
	})
}
