package http1

import (
	"bufio"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpguts"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

var fieldSeeds = []string{
	"", "Content-Length: 3\r\n", "content-length:\t003 \r\nA: 1\r\na:\r\n", "Content-Length: 3\r\nContent-Length: 3\r\n", "Content-Length: +3\r\n",
	"Content-Length : 3\r\n", "A: 1\r\n Content-Length: 3\r\n", "A: 1\nContent-Length: 3\r\n", "A: 1\rContent-Length: 3\r\n",
	"Content-Length: 3\r\nTransfer-Encoding: chunked\r\n", "Content-Length: 0\r\nConnection: a, Close\r\nPragma: no-cache\r\nTrailer: A\r\n",
}

func newReader(input string) *bufio.Reader { return bufio.NewReader(strings.NewReader(input)) }

// requireSameMessage checks that net/http has found the same fields, and the same end of the message.
func requireSameMessage(t *testing.T, expected, actual http.Header, expectedBody io.Reader, rest string, length int64) {
	for name, values := range actual {
		require.True(t, httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(strings.Join(values, "")), name)
	}
	// net/http derives Cache-Control from Pragma, and removes "Connection: close".
	if actual["Cache-Control"] == nil {
		delete(expected, "Cache-Control")
	}
	if hasCloseOption(actual) {
		expected["Connection"] = actual["Connection"]
	}
	delete(expected, httpmessage.NameCaseHeader)
	delete(actual, httpmessage.NameCaseHeader)
	require.Equal(t, expected, actual)
	body, _ := io.ReadAll(expectedBody)
	require.Equal(t, rest[:min(length, int64(len(rest)))], string(body))
}

func FuzzPlainRequestMeansTheSameToNetHTTP(f *testing.F) {
	for _, fields := range fieldSeeds {
		f.Add("POST /a%2Fb?c=%zz HTTP/1.1\r\nHost: orders:80\r\n" + fields + "\r\nabcdef")
		f.Add("GET http://orders/ HTTP/1.1\r\n" + fields + "host: other\r\n\r\nabcdef")
	}
	f.Fuzz(func(t *testing.T, input string) {
		head, _ := peekHead(newReader(input))
		actual := &http.Request{Header: http.Header{}}
		if !parseRequest(head, actual, new(url.URL)) {
			return
		}
		expected, err := http.ReadRequest(newReader(input))
		require.NoError(t, err)
		require.True(t, isPlainRequest(expected))
		requireSameMessage(t, expected.Header, actual.Header, expected.Body, input[len(head):], actual.ContentLength)
		expected.Body = nil
		require.Equal(t, expected, actual)
	})
}

func FuzzPlainResponseMeansTheSameToNetHTTP(f *testing.F) {
	for _, fields := range fieldSeeds {
		for _, status := range []string{"200 OK", "404", "304 Not Modified", "+20 OK"} {
			f.Add("HTTP/1.1 "+status+"\r\n"+fields+"\r\nabcdef", http.MethodGet)
			f.Add("HTTP/1.1 "+status+"\r\n"+fields+"\r\nabcdef", http.MethodHead)
		}
	}
	f.Fuzz(func(t *testing.T, input, method string) {
		head, _ := peekHead(newReader(input))
		actual := &http.Response{Header: http.Header{}}
		if !parseResponse(head, method, actual) {
			return
		}
		expected, err := http.ReadResponse(newReader(input), &http.Request{Method: method})
		require.NoError(t, err)
		defer expected.Body.Close()
		requireSameMessage(t, expected.Header, actual.Header, expected.Body, input[len(head):], actual.ContentLength)
		expected.Body, expected.Request = nil, nil
		require.Equal(t, expected, actual)
	})
}

func TestCommonMessagesArePlain(t *testing.T) {
	require.True(t, parseRequest("POST http://orders/a?b HTTP/1.1\r\nhost: orders\r\ncontent-length: 3\r\n\r\n", &http.Request{Header: http.Header{}}, new(url.URL)))
	require.True(t,
		parseResponse("HTTP/1.1 201 Created\r\nContent-Length: 0\r\nConnection: keep-alive\r\n\r\n", http.MethodPost, &http.Response{Header: http.Header{}}))
}
