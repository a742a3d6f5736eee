package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	requestIDHeader    = "X-Request-Id"
	responseSizeHeader = "X-Response-Size"
	checksumHeader     = "X-Checksum"
	largeBodySize      = 1 << 20
	// calledServiceCount is the number of services that the clients call, with Zipf frequencies.
	calledServiceCount = 16
	requestTimeout     = 10 * time.Second
)

const requestFormat = "%s /orders/%d?currency=EUR HTTP/1.1\r\nHost: %s\r\nUser-Agent: siteshift-benchmark/1\r\nAccept: */*\r\n" +
	"Traceparent: 00-%032[2]x-%016[2]x-00\r\nBaggage: %[4]s\r\n" + requestIDHeader + ": %[2]d\r\n" + responseSizeHeader + ": %[5]d\r\n"

// payload is the same in every process.
var payload = func() []byte {
	content := make([]byte, 2*largeBodySize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}()

// getPayload returns size bytes that differ for each requestID, so that a mixed-up response is detected.
func getPayload(requestID, size int) []byte { return payload[requestID%largeBodySize:][:size] }

// client sends one request at a time.
type client struct {
	workload
	address  string
	services *rand.Zipf
	config   *tls.Config
	// channel is shared between clients, and is nil unless the workload uses gRPC.
	channel      *grpc.ClientConn
	socket       *net.TCPConn
	connection   net.Conn
	reader       bufio.Reader
	head         []byte
	responseBody bytes.Buffer
}

func (c *client) buildBaggage() string {
	bucket := weight + rand.N(100-weight)
	if c.crossesSites {
		bucket = rand.N(weight)
	}
	return "siteshift.bucket=" + strconv.Itoa(bucket) + ",siteshift.batch=batch-39,siteshift.service=service-39,tenant=shop"
}

func (c *client) sendRequest(ctx context.Context) error {
	requestID := rand.N(1 << 30)
	if c.channel != nil {
		return c.callGRPC(ctx, getPayload(requestID, c.requestSize))
	}
	if c.connection == nil {
		connection, err := net.DialTimeout("tcp", c.address, requestTimeout)
		if err != nil {
			return err
		}
		c.socket, c.connection = connection.(*net.TCPConn), connection
		if c.config != nil {
			c.connection = tls.Client(connection, c.config)
		}
		c.reader.Reset(c.connection)
	}
	if c.reconnects {
		defer c.closeConnection()
	}
	method, body := http.MethodGet, []byte(nil)
	if rand.Float64() < c.writeShare {
		method, body = http.MethodPost, getPayload(requestID, c.requestSize)
	}
	c.head = fmt.Appendf(c.head[:0], requestFormat, method, requestID, formatServiceName(int(c.services.Uint64())), c.buildBaggage(), c.responseSize)
	if body != nil {
		c.head = fmt.Appendf(c.head, "Content-Type: application/octet-stream\r\nContent-Length: %d\r\n", len(body))
	}
	message := net.Buffers{append(c.head, "\r\n"...), body}
	_ = c.connection.SetDeadline(time.Now().Add(requestTimeout))
	if _, err := message.WriteTo(c.connection); err != nil {
		return err
	}
	return c.checkResponse(getPayload(requestID, c.responseSize), strconv.Itoa(int(crc32.ChecksumIEEE(body))))
}

func (c *client) checkResponse(expectedBody []byte, expectedChecksum string) error {
	response, err := http.ReadResponse(&c.reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	c.responseBody.Reset()
	switch _, err := c.responseBody.ReadFrom(response.Body); {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("status is %d, expected 200: %.200s", response.StatusCode, &c.responseBody)
	case response.Header.Get(checksumHeader) != expectedChecksum:
		return fmt.Errorf("the checksum of the request body is %q, expected %s", response.Header.Get(checksumHeader), expectedChecksum)
	case !bytes.Equal(c.responseBody.Bytes(), expectedBody):
		return errors.New("the response body is not that of the request")
	}
	return nil
}

func (c *client) callGRPC(ctx context.Context, message []byte) error {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "baggage", c.buildBaggage()), requestTimeout)
	defer cancel()
	var reply wrapperspb.BytesValue
	err := c.channel.Invoke(ctx, "/shop.Orders/Echo", wrapperspb.Bytes(message), &reply)
	if err == nil && !bytes.Equal(reply.GetValue(), message) {
		err = errors.New("the reply differs from the request message")
	}
	return err
}

func (c *client) closeConnection() {
	if c.connection != nil {
		// A reset leaves no port in TIME_WAIT.
		_ = c.socket.SetLinger(0)
		_ = c.connection.Close()
		c.connection = nil
	}
}
