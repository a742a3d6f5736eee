package httpproxy_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

func TestRequestTargetArrivesUnchanged(t *testing.T) {
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.RequestURI)
	})
	f.runOnEveryPath(t, func(t *testing.T) {
		connection, reader := f.dialIngress(t)
		for _, target := range []string{"/a%2Fb|c", "/a%2fb{c}^\"é?d=%zz|", "//a/../b%41?", "/a#b", "http://orders/a%2Fb|c?d"} {
			for _, framing := range []string{"\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"} {
				_, err := io.WriteString(connection, "POST "+target+" HTTP/1.1\r\nHost: orders\r\n"+framing)
				require.NoError(t, err)
				require.Equal(t, strings.TrimPrefix(target, "http://orders"), readResult(t, reader, http.MethodPost).body)
			}
		}
	})
}

func TestHalfClosedClientGetsItsResponse(t *testing.T) {
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		for _, character := range body {
			// Each part of the response outlasts the detection of a disconnected client.
			time.Sleep(250 * time.Millisecond)
			_, _ = writer.Write([]byte{character})
			_ = http.NewResponseController(writer).Flush()
		}
	})
	f.runOnEveryPath(t, func(t *testing.T) {
		for _, request := range []string{
			"POST / HTTP/1.1\r\nHost: orders\r\nContent-Length: 2\r\n\r\nab",
			"POST / HTTP/1.0\r\nContent-Length: 2\r\n\r\nab",
			"POST / HTTP/1.1\r\nHost: orders\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n",
		} {
			connection, reader := f.dialIngress(t)
			_, err := io.WriteString(connection, request)
			require.NoError(t, err)
			require.NoError(t, connection.(*net.TCPConn).CloseWrite())
			require.Equal(t, "ab", readResult(t, reader, http.MethodPost).body, request)
		}
	})
}

// startRawInstance answers each request with the result of buildResponse for its head, one on each connection.
func startRawInstance(t *testing.T, buildResponse func(head string) string) []string {
	listener := openListener(t)
	go link.ServeConnections(t.Context(), listener, func(_ context.Context, connection net.Conn) {
		reader := bufio.NewReader(connection)
		_, _ = io.WriteString(connection, buildResponse(readRawHead(reader)))
		_, _ = io.Copy(io.Discard, reader)
	})
	return []string{listener.Addr().String()}
}

func readRawHead(reader *bufio.Reader) (head string) {
	for {
		line, err := reader.ReadString('\n')
		if head += line; err != nil || line == "\r\n" {
			return head
		}
	}
}

func TestHeaderNamesKeepTheirLetterCase(t *testing.T) {
	t.Parallel()
	padding := "Padding: " + strings.Repeat("x", 5000) + "\r\n"
	framings := []string{"Content-Length: 0\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"}
	instances := startRawInstance(t, func(head string) string {
		start, framing := "HTTP/1.1 200 OK\r\nConnection: close\r\n", framings[0]
		switch {
		case strings.Contains(head, "chunked"):
			framing = framings[1]
		case strings.Contains(head, padding):
			start += padding
		case strings.Contains(head, "Upgrade"):
			start, framing = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n", "\r\n"
		}
		isIntact := strings.Contains(head, "\r\nSOAPAction: a\r\n") && !strings.Contains(head, httpmessage.NameCaseHeader)
		return fmt.Sprintf("%sX-RateLimit-Limit: %t\r\ncontent-type: a/b\r\n%s", start, isIntact, framing)
	})
	f := newFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		for _, fields := range []string{"%s" + framings[0], "%s" + framings[1], padding + "%s\r\n", "%sConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"} {
			connection, reader := f.dialIngress(t)
			fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: orders\r\n"+fields, "SOAPAction: a\r\n")
			head := readRawHead(reader)
			require.Contains(t, head, "\r\nX-RateLimit-Limit: true\r\n")
			require.Contains(t, head, "\r\ncontent-type: a/b\r\n")
			require.NotContains(t, head, "Content-Type")
			require.NotContains(t, head, httpmessage.NameCaseHeader)
		}
		require.NotContains(t, f.withNewClient(true).callIngress("GET /", "").header, httpmessage.NameCaseHeader)
	})
}

func TestAnInvalidResponseIsReportedWithItsCause(t *testing.T) {
	t.Parallel()
	instances := startRawInstance(t, func(string) string {
		return "HTTP/1.1 200 OK\r\n" + strings.Repeat("Transfer-Encoding: chunked\r\n", 2) + "\r\n0\r\n\r\n"
	})
	f := newFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		response := f.callIngress("GET /", "")
		require.Equal(t, http.StatusBadGateway, response.status)
		require.Contains(t, response.body, "invalid response: too many transfer encodings")
	})
}
