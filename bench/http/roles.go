package main

import (
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"

	"siteshift.example/siteshift/internal/transport/link"
)

// The roles in which the benchmark runs itself as a child process.
const (
	instanceRole     = "instance"
	limitedRole      = "limited"
	relayRole        = "relay"
	reverseProxyRole = "reverseproxy"
)

const copyBufferSize = 32 << 10

// serveRole serves until the process is killed. An instance listens on all of addresses. A proxy
// listens on the first, and forwards to the others.
func serveRole(role, certificatePath string, addresses []string) error {
	config, err := loadTLSConfig(certificatePath)
	if err != nil {
		return err
	}
	switch role {
	case instanceRole:
		failures := make(chan error)
		for _, address := range addresses {
			go func() { failures <- serveHTTP(address, config, http.HandlerFunc(serveInstanceRequest)) }()
		}
		return <-failures
	case limitedRole:
		return serveHTTP(addresses[0], nil, newLimitedInstance())
	case relayRole:
		return serveRelay(addresses[0], addresses[1])
	case reverseProxyRole:
		return serveHTTP(addresses[0], nil, newReverseProxy(addresses[1:]))
	default:
		return fmt.Errorf("-role is %q, expected %s, %s, %s or %s", role, instanceRole, limitedRole, relayRole, reverseProxyRole)
	}
}

func serveHTTP(address string, config *tls.Config, handler http.Handler) error {
	server := &http.Server{Addr: address, Handler: handler, TLSConfig: config.Clone(), Protocols: &http.Protocols{}}
	server.Protocols.SetHTTP1(true)
	if config != nil {
		server.Protocols.SetHTTP2(true)
		return server.ListenAndServeTLS("", "")
	}
	server.Protocols.SetUnencryptedHTTP2(true)
	return server.ListenAndServe()
}

// serveInstanceRequest echoes a gRPC message. It answers any other request with the checksum of its
// body, and with the part of the payload that its headers select.
func serveInstanceRequest(writer http.ResponseWriter, request *http.Request) {
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	// A client detects the effect of every error here.
	if request.ProtoMajor == 2 {
		writer.Header().Set("Content-Type", "application/grpc")
		writer.Header()["Content-Length"] = nil
		_, _ = io.CopyBuffer(writer, request.Body, buffer)
		writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
		return
	}
	checksum := crc32.NewIEEE()
	_, _ = io.CopyBuffer(checksum, request.Body, buffer)
	requestID, _ := strconv.Atoi(request.Header.Get(requestIDHeader))
	size, _ := strconv.Atoi(request.Header.Get(responseSizeHeader))
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	writer.Header().Set(checksumHeader, strconv.Itoa(int(checksum.Sum32())))
	_, _ = writer.Write(getPayload(requestID, size))
}

// serveRelay copies bytes without parsing them, so it pays only for the sockets and the Go runtime.
func serveRelay(address, instance string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	copyBytes := func(destination, source net.Conn) {
		defer destination.Close()
		// The wrappers prevent splice(2), which is slower for small messages.
		_, _ = io.Copy(struct{ io.Writer }{destination}, struct{ io.Reader }{source})
	}
	link.AcceptConnections(listener, func(client net.Conn) {
		go func() {
			defer client.Close()
			if server, err := net.Dial("tcp", instance); err == nil {
				go copyBytes(server, client)
				copyBytes(client, server)
			}
		}()
	})
	return nil
}

// newReverseProxy returns an httputil.ReverseProxy with pooled buffers and a large connection pool.
func newReverseProxy(instances []string) http.Handler {
	proxies := map[int]*httputil.ReverseProxy{}
	for _, version := range []int{1, 2} {
		transport := &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true, Protocols: &http.Protocols{}}
		transport.Protocols.SetHTTP1(version == 1)
		transport.Protocols.SetUnencryptedHTTP2(version == 2)
		proxies[version] = &httputil.ReverseProxy{Transport: transport, BufferPool: &buffers, Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", instances[rand.N(len(instances))]
		}}
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxies[request.ProtoMajor].ServeHTTP(writer, request)
	})
}

var buffers = bufferPool{sync.Pool{New: func() any { return new([copyBufferSize]byte) }}}

// bufferPool implements httputil.BufferPool.
type bufferPool struct{ pool sync.Pool }

func (p *bufferPool) Get() []byte { return p.pool.Get().(*[copyBufferSize]byte)[:] }

func (p *bufferPool) Put(buffer []byte) { p.pool.Put((*[copyBufferSize]byte)(buffer)) }
