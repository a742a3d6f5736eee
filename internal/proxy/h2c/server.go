package h2c

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

const (
	// maxHandlerCount limits the running handlers of a connection, including those of reset streams.
	maxHandlerCount        = 1024
	serverStreamWindowSize = 64 << 10
	serverMaxWindowSize    = 1 << 20
	// goAwayDelay is the time for which a closing connection still accepts the requests in flight.
	goAwayDelay         = 250 * time.Millisecond
	serverCloseDelay    = time.Second
	serverLingerTimeout = time.Minute
)

// Server holds the settings of served connections.
type Server struct {
	Handler       http.Handler
	MaxHeaderSize uint32
	// HandshakeTimeout also limits the transmission of each header block.
	HandshakeTimeout, IdleTimeout time.Duration
	// The end of Drain makes each connection finish its requests and close.
	Drain context.Context
}

type serverConnection struct {
	connection
	handler       http.Handler
	remoteAddress string
	// baseContext never ends.
	baseContext context.Context
	// pending are the requests of the last read. Their handlers start once its frames are applied.
	pending      []*serverStream
	handlerCount int
	isGoingAway  bool
}

// ServeConnection serves socket, whose input starts with the client preface, until it has ended. If socket has a
// method Context, requests inherit its values.
func (s *Server) ServeConnection(socket net.Conn) {
	c := &serverConnection{handler: s.Handler, remoteAddress: socket.RemoteAddr().String()}
	c.role, c.socket, c.baseContext = c, socket, context.Background()
	if source, found := socket.(interface{ Context() context.Context }); found {
		c.baseContext = context.WithoutCancel(source.Context())
	}
	c.windowSizes = windowSizes{initial: serverStreamWindowSize, largest: serverMaxWindowSize}
	c.idleTimeout, c.closeDelay, c.lingerTimeout = s.IdleTimeout, serverCloseDelay, serverLingerTimeout
	_ = socket.SetReadDeadline(time.Now().Add(s.HandshakeTimeout))
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(socket, preface); err != nil || string(preface) != http2.ClientPreface {
		_ = socket.Close()
		return
	}
	input := httpmessage.ReaderFunc(func(buffer []byte) (int, error) {
		c.startHandlers()
		return socket.Read(buffer)
	})
	c.input = headerLimiter{input: input, socket: socket, maxHeaderSize: s.MaxHeaderSize, timeout: s.HandshakeTimeout}
	if c.exchangeSettings("", http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxHandlerCount}) == nil {
		_ = socket.SetReadDeadline(time.Time{})
		defer context.AfterFunc(s.Drain, c.startClosing)()
		c.receiveFrames()
	}
}

func (c *serverConnection) receiveGoAwayLocked(uint32) { c.startClosingLocked() }

func (c *serverConnection) startClosingLocked() {
	if c.isGoingAway {
		return
	}
	c.isGoingAway = true
	_ = c.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil)
	time.AfterFunc(goAwayDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
		c.refuseStreamsLocked()
	})
}

func (c *serverConnection) receiveHeadLocked(frame *http2.MetaHeadersFrame, _ *stream) error {
	if frame.StreamID <= c.lastStreamID || frame.StreamID%2 == 0 {
		// Only trailers can have crossed a reset.
		if len(frame.PseudoFields()) > 0 {
			return errProtocol
		}
		return c.checkClosedStreamLocked(frame.StreamID)
	}
	if c.isClosing || c.handlerCount >= maxHandlerCount {
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	s := &serverStream{server: c, handler: c.handler}
	s.openLocked(&c.connection, frame.StreamID)
	s.ctx = &s.requestContext
	s.ctx.Start(c.baseContext)
	s.request = new(http.Request).WithContext(s.ctx)
	if frame.Truncated {
		s.request.ContentLength, s.handler = -1, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
		})
	} else if !c.parseRequestLocked(frame, s.request, &s.requestURL) {
		return s.newError(http2.ErrCodeProtocol)
	}
	c.pending = append(c.pending, s)
	c.handlerCount++
	return s.startInputLocked(s.request.ContentLength, frame.StreamEnded())
}

// parseRequestLocked admits only requests that have the same meaning in HTTP/1.1.
func (c *serverConnection) parseRequestLocked(frame *http2.MetaHeadersFrame, request *http.Request, urlStorage *url.URL) (isValid bool) {
	header := c.fields.buildHeader(frame)
	request.Method, request.RequestURI, request.Host = frame.PseudoValue("method"), frame.PseudoValue("path"), frame.PseudoValue("authority")
	request.Proto, request.ProtoMajor, request.RemoteAddr = "HTTP/2.0", 2, c.remoteAddress
	request.Header, request.Trailer = header, parseTrailerNames(header)
	if hosts := header["Host"]; hosts != nil {
		request.Host = cmp.Or(request.Host, hosts[0])
		delete(header, "Host")
	}
	if cookies := header["Cookie"]; len(cookies) > 1 {
		header.Set("Cookie", strings.Join(cookies, "; "))
	}
	if request.Method == http.MethodConnect {
		request.URL = &url.URL{Host: request.Host}
	} else if target := request.RequestURI; frame.PseudoValue("scheme") != "" &&
		(target == "*" || strings.HasPrefix(target, "/")) && !strings.Contains(target, " ") {
		request.URL, _ = httpmessage.ParseTarget(target, urlStorage)
	}
	request.ContentLength, isValid = httpmessage.ParseContentLength(header)
	return isValid && request.URL != nil && frame.PseudoValue("protocol") == "" && !hasConnectionField(header) &&
		httpguts.ValidHeaderFieldName(request.Method) && httpguts.ValidHostHeader(request.Host)
}

func (c *serverConnection) startHandlers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.pending {
		if s.outputError != nil {
			s.releaseWindowLocked()
			c.handlerCount--
			continue
		}
		// A known length lets the proxy send the body with the head, and elsewhere after a refusal.
		if errors.Is(s.inputError, io.EOF) && s.trailer == nil {
			s.request.ContentLength = int64(s.input.Len())
		}
		go s.runHandler()
	}
	c.pending = slices.Delete(c.pending, 0, len(c.pending))
}
