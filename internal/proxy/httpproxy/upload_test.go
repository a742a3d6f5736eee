package httpproxy_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

const smuggledRequest = "GET /smuggled HTTP/1.1\r\nHost: orders\r\n\r\n"

// startEarlyResponder answers each request with 202 before it passes the body to readBody, which reports whether to keep the connection.
func startEarlyResponder(t *testing.T, readBody func(*http.Request) bool) []string {
	listener := openListener(t)
	go link.ServeConnections(t.Context(), listener, func(_ context.Context, connection net.Conn) {
		for reader := bufio.NewReader(connection); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			_, _ = io.WriteString(connection, "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok")
			if !readBody(request) {
				return
			}
		}
	})
	return []string{listener.Addr().String()}
}

func TestUploadContinuesAfterAnEarlyResponse(t *testing.T) {
	const size = 300_000
	sizes := make(chan int64, 1)
	instances := startEarlyResponder(t, func(request *http.Request) bool {
		receivedSize, err := io.Copy(io.Discard, request.Body)
		sizes <- receivedSize
		return err == nil
	})
	f := newFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		connection, reader := f.dialIngress(t)
		for framing, ending := range map[string]string{"Content-Length: %d\r\n\r\n": "", "Transfer-Encoding: chunked\r\n\r\n%x\r\n": "\r\n0\r\n\r\n"} {
			fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: orders\r\n"+framing, size)
			require.Equal(t, http.StatusAccepted, readResult(t, reader, http.MethodPost).status)
			time.Sleep(50 * time.Millisecond) // The client is slow.
			_, _ = io.WriteString(connection, strings.Repeat("x", size)+ending)
			require.EqualValues(t, size, <-sizes, framing)
		}
	})
}

func TestRestOfAnAbandonedUploadIsNoRequest(t *testing.T) {
	instances := startEarlyResponder(t, func(request *http.Request) bool {
		assert.Equal(t, "/", request.URL.Path)
		return false
	})
	f := newFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		for _, framing := range []string{"Content-Length: 300000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nfffff\r\n"} {
			connection, reader := f.dialIngress(t)
			fmt.Fprint(connection, "POST / HTTP/1.1\r\nHost: orders\r\n"+framing)
			require.Equal(t, http.StatusAccepted, readResult(t, reader, http.MethodPost).status)
			fmt.Fprint(connection, smuggledRequest)
			_, err := reader.ReadByte()
			require.ErrorIs(t, err, io.EOF, framing)
		}
	})
}

func TestUpgradeWithStreamedBodyIsRefused(t *testing.T) {
	f := newFixtureWithHandler(t, func(http.ResponseWriter, *http.Request) { t.Error("the instance received the request") })
	for _, framing := range []string{"Content-Length: 1000000", "Transfer-Encoding: chunked"} {
		connection, reader := f.dialIngress(t)
		fmt.Fprintf(connection, "GET / HTTP/1.1\r\nHost: orders\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n%s\r\n\r\n0\r\n\r\n", framing)
		require.Equal(t, http.StatusBadRequest, readResult(t, reader, http.MethodGet).status, framing)
	}
}

func TestTransferEncodingWithLengthOrHTTP10IsRefusedAfterAnyRequest(t *testing.T) {
	f := newFixtureWithHandler(t, func(_ http.ResponseWriter, request *http.Request) { assert.Equal(t, "/valid", request.URL.Path) })
	for _, previous := range []string{
		"",
		"Content-Length: 1\r\n\r\nx",
		"Transfer-Encoding: chunked\r\n\r\n14\r\n\nContent-Length: 1\r\n\r\n0\r\n\r\n",
	} {
		for _, head := range []string{
			"POST / HTTP/1.1\r\nContent-Length: 50\r\nTransfer-Encoding: chunked",
			"POST / HTTP/1.1\nTRANSFER-ENCODING:chunked\nCookie: " + strings.Repeat("x", 9000) + "\ncontent-length:50",
			"OPTIONS * HTTP/1.1\r\nContent-Length: 50\r\nTransfer-Encoding: chunked",
			"POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked",
		} {
			connection, reader := f.dialIngress(t)
			input := head + "\r\nHost: orders\r\n\r\n0\r\n\r\n" + smuggledRequest
			if previous != "" {
				input = "POST /valid HTTP/1.1\r\nHost: orders\r\n" + previous + input
			}
			fmt.Fprint(connection, input)
			if previous != "" {
				require.Equal(t, http.StatusOK, readResult(t, reader, http.MethodPost).status)
			}
			require.Equal(t, http.StatusBadRequest, readResult(t, reader, http.MethodPost).status, "%.200s", input)
			_, err := reader.ReadByte()
			require.Error(t, err)
		}
	}
}

// continueRecorder records whether the handler has written 100 Continue.
type continueRecorder struct {
	*httptest.ResponseRecorder
	hasContinued atomic.Bool
}

func (r *continueRecorder) WriteHeader(status int) {
	if status == http.StatusContinue {
		r.hasContinued.Store(true)
	} else {
		r.ResponseRecorder.WriteHeader(status)
	}
}

func TestContinueIsWrittenBeforeTheUploadStarts(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody)
	recorder := &continueRecorder{ResponseRecorder: httptest.NewRecorder()}
	request := httptest.NewRequest(http.MethodPost, "/", httpmessage.ReaderFunc(func(buffer []byte) (int, error) {
		return copy(buffer, fmt.Sprint(recorder.hasContinued.Load())), io.EOF
	}))
	request.Header.Set("Expect", "100-continue")
	f.north.ServeIngress(recorder, request)
	require.Equal(t, "true", recorder.Body.String())
}

func TestTruncatedResponseResetsAnHTTP10Client(t *testing.T) {
	const start = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n"
	f := newFixture(t, startScriptedInstance(t, map[string]string{"truncated": start + "<close>", "complete": start + "0\r\n\r\n"}), nil)
	for name, expected := range map[string]error{"truncated": syscall.ECONNRESET, "complete": nil} {
		connection, reader := f.dialIngress(t)
		fmt.Fprintf(connection, "GET /?%s HTTP/1.0\r\n\r\n", name)
		_, err := io.ReadAll(reader)
		require.ErrorIs(t, err, expected, name)
	}
}

func TestStreamedBodySpillsOverAfterAPeerRefusesIt(t *testing.T) {
	f := newFixture(t, []string{startInstance(t, "north", echoBody)}, []string{getRefusingAddress(t)})
	f.setWeight(100)
	for _, lineCount := range []int{0, 1, 10_000, 300_000} {
		var body strings.Builder
		for index := range lineCount {
			fmt.Fprintln(&body, index)
		}
		received := f.sendRequest(newRequest(t, f.north.ingress, "POST /", io.MultiReader(strings.NewReader(body.String()))))
		require.Equal(t, "north", received.instance)
		require.True(t, received.body == body.String(), "%d lines", lineCount)
	}
}

func TestAClientThatReadsOnlyAfterItsUploadGetsAnEarlyRejection(t *testing.T) {
	const partCount, partSize = 60, 64 << 10
	listener := openListener(t)
	go link.ServeConnections(t.Context(), listener, func(_ context.Context, connection net.Conn) {
		if request, err := http.ReadRequest(bufio.NewReader(connection)); err == nil {
			fmt.Fprintf(connection, "HTTP/1.1 %s Rejected\r\nContent-Length: 2\r\n\r\nno", request.URL.Path[1:])
			_, _ = io.Copy(io.Discard, request.Body)
		}
	})
	instances := []string{listener.Addr().String()}
	f := newFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		for _, status := range []int{http.StatusTemporaryRedirect, http.StatusRequestEntityTooLarge} {
			for framing, ending := range map[string]string{"Content-Length: %d\r\n\r\n": "", "Transfer-Encoding: chunked\r\n\r\n%x\r\n": "\r\n0\r\n\r\n"} {
				t.Run(fmt.Sprint(status, " chunked ", ending != ""), func(t *testing.T) {
					t.Parallel()
					connection, reader := f.dialIngress(t)
					fmt.Fprintf(connection, "POST /%d HTTP/1.1\r\nHost: orders\r\n"+framing, status, partCount*partSize)
					_, err := reader.Peek(1)
					require.NoError(t, err)
					for range partCount {
						time.Sleep(20 * time.Millisecond) // The client is slow.
						_, err := connection.Write(make([]byte, partSize))
						require.NoError(t, err)
					}
					fmt.Fprint(connection, ending)
					response, err := http.ReadResponse(reader, nil)
					require.NoError(t, err)
					defer response.Body.Close()
					require.Equal(t, status, response.StatusCode)
					require.True(t, response.Close)
				})
			}
		}
	})
}

func TestAnAcceptedUploadThatItsInstanceAbandonsFails(t *testing.T) {
	const size = 256 << 20
	instances := startEarlyResponder(t, func(*http.Request) bool { return false })
	f := newFixture(t, instances, instances)
	for _, framing := range []string{"Content-Length: %d\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n%x\r\n"} {
		connection, reader := f.dialIngress(t)
		fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: orders\r\n"+framing, size)
		require.Equal(t, http.StatusAccepted, readResult(t, reader, http.MethodPost).status)
		_, err := connection.Write(make([]byte, size))
		require.Error(t, err, framing)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, framing)
	}
}

func TestAStreamedUploadFailsOnceItsInstanceHasLeftWithoutAResponse(t *testing.T) {
	const size = 256 << 20
	listener := openListener(t)
	go link.ServeConnections(t.Context(), listener, func(_ context.Context, connection net.Conn) {
		_, _ = http.ReadRequest(bufio.NewReader(connection))
	})
	instances := []string{listener.Addr().String()}
	connection, reader := newFixture(t, instances, instances).dialIngress(t)
	fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: orders\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", size)
	require.Equal(t, http.StatusBadGateway, readResult(t, reader, http.MethodPost).status)
	_, err := connection.Write(make([]byte, size))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
