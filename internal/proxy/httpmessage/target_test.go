package httpmessage

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseTargetEqualsParseRequestURI(f *testing.F) {
	for character := range 256 {
		for _, prefix := range []string{"", "/", "//a", "/a?", "/a?b"} {
			f.Add(prefix + string([]byte{byte(character)}))
		}
	}
	f.Fuzz(func(t *testing.T, target string) {
		expected, expectedError := url.ParseRequestURI(target)
		actual, err := ParseTarget(target, &url.URL{Host: "earlier"})
		require.Equal(t, expectedError, err)
		require.Equal(t, expected, actual)
	})
}

func TestCountPrintablePrefixFindsEachControlCharacterAtEachIndex(t *testing.T) {
	const size = 19
	for _, filler := range []string{" ", "~", "\x80", "\xff"} {
		for index := range size {
			for character := range 256 {
				text, expected := []byte(strings.Repeat(filler, size)), size
				if text[index] = byte(character); character < ' ' || character == 0x7f {
					expected = index
				}
				require.Equal(t, expected, CountPrintablePrefix(string(text)), "%q", text)
			}
		}
	}
}
