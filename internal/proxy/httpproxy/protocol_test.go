package httpproxy_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"siteshift.example/siteshift/internal/transport/link"
)

func TestRequestAndResponsePassUnchanged(t *testing.T) {
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header()["Content-Type"] = nil
		writer.Header()["Set-Cookie"] = []string{"a=1", "b=2"}
		writer.WriteHeader(http.StatusTeapot)
		fmt.Fprintf(writer, "<html>%s %s [%s] %s %s", request.Host, request.RequestURI, request.Header.Get("Accept-Encoding"),
			request.Header.Get("X-Forwarded-For"), request.Header.Get("X-Forwarded-Proto"))
	})
	f.runAtBothSites(t, func(t *testing.T) {
		received := f.callIngress("GET /a%2Fb//c?x=1;y=%zz", "", "X-Forwarded-For", "192.0.2.1", "X-Forwarded-Proto", "https")
		require.Equal(t, http.StatusTeapot, received.status)
		require.Equal(t, "<html>orders /a%2Fb//c?x=1;y=%zz [] 192.0.2.1, 127.0.0.1 https", received.body)
		require.Equal(t, []string{"a=1", "b=2"}, received.header["Set-Cookie"])
		require.NotContains(t, received.header, "Content-Type")
	})
}

func TestOversizedHeaderIsRefused(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody)
	f.runAtBothSites(t, func(t *testing.T) {
		require.Equal(t, http.StatusOK, f.callIngress("GET /", "", "Cookie", strings.Repeat("x", 100<<10)).status)
	})
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, f.callIngress("GET /", "", "Cookie", strings.Repeat("x", 140<<10)).status)
	// At weight 0, no peer applies its own limit.
	f.setWeight(0)
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, f.callIngress("GET /", "", "Cookie", strings.Repeat("x", 129<<10)).status)
}

func TestBodiesStreamInBothDirectionsWithTrailers(t *testing.T) {
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		assert.NoError(t, controller.EnableFullDuplex())
		for buffer := make([]byte, 4); controller.Flush() == nil; {
			if _, err := io.ReadFull(request.Body, buffer); err != nil {
				break
			}
			_, _ = writer.Write(buffer)
		}
		writer.Header().Set(http.TrailerPrefix+"Echo", request.Trailer.Get("Checksum"))
	})
	f.runAtBothSites(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		request := newRequest(t, f.north.ingress, "POST /", reader)
		request.Trailer = http.Header{"Checksum": {"42"}}
		response, err := f.client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		for _, message := range []string{"ping", "pong"} {
			_, err = io.WriteString(writer, message)
			require.NoError(t, err)
			echoed, err := io.ReadAll(io.LimitReader(response.Body, 4))
			require.NoError(t, err)
			require.Equal(t, message, string(echoed))
		}
		require.NoError(t, writer.Close())
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, "42", response.Trailer.Get("Echo"))
	})
}

func TestWebSocketOutlivesWeightChange(t *testing.T) {
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		connection, err := (&websocket.Upgrader{}).Upgrade(writer, request, writer.Header())
		if !assert.NoError(t, err) {
			return
		}
		defer connection.Close()
		for message := ""; connection.ReadJSON(&message) == nil; {
			assert.NoError(t, connection.WriteJSON(message+" from "+writer.Header().Get("Instance")))
		}
	})
	var connections []*websocket.Conn
	f.runAtBothSites(t, func(t *testing.T) {
		connection, response, err := websocket.DefaultDialer.DialContext(t.Context(), "ws://"+f.north.ingress.Addr().String(), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		connections = append(connections, connection)
	})
	for index, expected := range []string{"hello from north", "hello from ridge"} {
		var reply string
		require.NoError(t, connections[index].WriteJSON("hello"))
		require.NoError(t, connections[index].ReadJSON(&reply))
		require.Equal(t, expected, reply)
		require.NoError(t, connections[index].Close())
	}
}

// startGRPCInstance answers each message with name, and fails the stream on the message "fail".
func startGRPCInstance(t *testing.T, name string) []string {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		stream.SetTrailer(metadata.Pairs("instance", name))
		for message := new(wrapperspb.StringValue); stream.RecvMsg(message) == nil; {
			if message.GetValue() == "fail" {
				return status.Error(codes.Internal, "failed as asked")
			}
			if err := stream.SendMsg(wrapperspb.String(name)); err != nil {
				return err
			}
		}
		return nil
	}))
	listener := openListener(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return []string{listener.Addr().String()}
}

func TestGRPCCallsOnOneConnectionFollowWeightAndKeepTrailers(t *testing.T) {
	f := newFixture(t, startGRPCInstance(t, "north"), startGRPCInstance(t, "ridge"))
	client, err := grpc.NewClient("passthrough:///"+f.north.egress.Addr().String(),
		grpc.WithAuthority("orders"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer client.Close()
	var instances []string
	f.runAtBothSites(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		reply := new(wrapperspb.StringValue)
		require.NoError(t, client.Invoke(ctx, "/shop.Orders/Get", wrapperspb.String("get"), reply))
		instances = append(instances, reply.GetValue())
		require.Equal(t, codes.Internal, status.Code(client.Invoke(ctx, "/shop.Orders/Get", wrapperspb.String("fail"), reply)))

		stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/shop.Orders/Watch")
		require.NoError(t, err)
		for range 3 {
			require.NoError(t, stream.SendMsg(wrapperspb.String("next")))
			require.NoError(t, stream.RecvMsg(reply))
		}
		// The server ends the stream while the client's half is still open.
		require.NoError(t, stream.SendMsg(wrapperspb.String("fail")))
		require.ErrorContains(t, stream.RecvMsg(reply), "failed as asked")
		require.Equal(t, []string{reply.GetValue()}, stream.Trailer().Get("instance"))
		traffic := f.waitForTraffic(3)
		require.EqualValues(t, 2, traffic.Source.ErrorCount+traffic.Target.ErrorCount)
	})
	require.Equal(t, []string{"north", "ridge"}, instances)
}

func TestStalledUploadsDoNotBlockOtherCallsAcrossSites(t *testing.T) {
	const uploadCount = 8
	started := make(chan struct{}, uploadCount)
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/stall" {
			started <- struct{}{}
			<-request.Context().Done()
		}
		echoBody(writer, request)
	})
	f.setWeight(100)
	require.Equal(t, "ridge", f.callIngress("GET /", "").instance)
	for range uploadCount {
		reader, writer := io.Pipe()
		request := newRequest(t, f.north.ingress, "POST /stall", reader)
		go func() {
			if response, err := f.client.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}()
		defer writer.Close()
		<-started
		// A write that makes no progress shows that every buffer on the way is full.
		progress := make(chan struct{})
		go func() {
			for chunk := make([]byte, 1<<20); ; {
				if _, err := writer.Write(chunk); err != nil {
					return
				}
				select {
				case progress <- struct{}{}:
				default:
				}
			}
		}()
		for isFlowing := true; isFlowing; {
			select {
			case <-progress:
			case <-time.After(50 * time.Millisecond):
				isFlowing = false
			}
		}
	}
	require.Equal(t, "order", f.callIngress("POST /", "order").body)
}

func BenchmarkCall(b *testing.B) {
	f := newFixtureWithHandler(b, echoBody)
	for _, name := range []string{"local", "across sites"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Equal(b, "order", f.callIngress("POST /", "order").body)
			}
		})
		f.setWeight(100)
	}
}

func TestAResetBeforeTheHeadersOfAGRPCCallIsNotRetryable(t *testing.T) {
	start := func(name string) []string {
		return []string{startInstance(t, name, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, func(server *httptest.Server) {
			server.Config.Protocols = &http.Protocols{}
			server.Config.Protocols.SetUnencryptedHTTP2(true)
		})}
	}
	f := newFixture(t, start("north"), start("ridge"))
	client, err := grpc.NewClient("passthrough:///"+f.north.egress.Addr().String(),
		grpc.WithAuthority("orders"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer client.Close()
	f.runAtBothSites(t, func(t *testing.T) {
		err := client.Invoke(t.Context(), "/shop.Orders/Place", wrapperspb.String("order"), new(wrapperspb.StringValue))
		require.Equal(t, codes.Internal, status.Code(err), err)
	})
}

// startResettingInstance answers each call with its headers and one empty message, and then resets it with code.
func startResettingInstance(t *testing.T, code http2.ErrCode) []string {
	listener := openListener(t)
	go link.AcceptConnections(listener, func(connection net.Conn) {
		context.AfterFunc(t.Context(), func() { _ = connection.Close() })
		go func() {
			// The first failed read ends the connection, so no other error needs a check.
			_, _ = io.CopyN(io.Discard, connection, int64(len(http2.ClientPreface)))
			framer := http2.NewFramer(connection, connection)
			_ = framer.WriteSettings()
			for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
				if streamID := frame.Header().StreamID; frame.Header().Type == http2.FrameHeaders {
					var block bytes.Buffer
					encoder := hpack.NewEncoder(&block)
					_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
					_ = encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc", Sensitive: true})
					_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
					_ = framer.WriteData(streamID, false, make([]byte, 5))
					_ = framer.WriteRSTStream(streamID, code)
				}
			}
		}()
	})
	return []string{listener.Addr().String()}
}

func TestAResetAfterTheHeadersOfAGRPCCallKeepsItsStatus(t *testing.T) {
	for resetCode, expected := range map[http2.ErrCode]codes.Code{
		http2.ErrCodeCancel: codes.Canceled, http2.ErrCodeEnhanceYourCalm: codes.ResourceExhausted, http2.ErrCodeRefusedStream: codes.Unavailable, http2.ErrCodeInternal: codes.Internal,
	} {
		f := newFixture(t, startResettingInstance(t, resetCode), startResettingInstance(t, resetCode))
		client, err := grpc.NewClient("passthrough:///"+f.north.egress.Addr().String(),
			grpc.WithAuthority("orders"), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		defer client.Close()
		f.runAtBothSites(t, func(t *testing.T) {
			err := client.Invoke(t.Context(), "/shop.Orders/Place", wrapperspb.String("order"), new(wrapperspb.StringValue))
			require.Equal(t, expected, status.Code(err), err)
		})
	}
}
