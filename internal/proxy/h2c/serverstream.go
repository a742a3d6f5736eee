package h2c

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// serverStream is the http.ResponseWriter of a request. It guesses no Content-Type, and takes trailers
// only from fields with http.TrailerPrefix.
type serverStream struct {
	stream
	server  *serverConnection
	handler http.Handler
	request *http.Request
	// These are stored here to save their allocations.
	requestContext httpmessage.Context
	requestURL     url.URL
	// header is nil until it is used.
	header, outgoingTrailer http.Header
	// The head is sent only once it is known whether it ends the stream, as a gRPC error does.
	status          int
	isHeadSent      bool
	expectsContinue bool
	readTimer       *time.Timer
}

// requestBody answers "Expect: 100-continue" at its start, and fills in the announced trailers at its end.
type requestBody struct{ stream *serverStream }

func (b requestBody) Read(buffer []byte) (int, error) {
	if b.stream.expectsContinue {
		b.stream.sendContinue()
	}
	size, err := b.stream.readInput(buffer)
	if errors.Is(err, io.EOF) {
		for name := range b.stream.request.Trailer {
			b.stream.request.Trailer[name] = b.stream.trailer[name]
		}
	}
	return size, err
}

func (b requestBody) Close() error { return nil }

func (s *serverStream) runHandler() {
	httpmessage.GrowStack[httpmessage.LargeFrame]()
	defer s.ctx.Cancel(nil)
	s.request.Body = requestBody{s}
	s.expectsContinue = httpguts.HeaderValuesContainsToken(s.request.Header["Expect"], "100-continue")
	hasReturned := httpmessage.RunHandler(s.handler, s, s.request)
	s.WriteHeader(http.StatusOK)
	trailer := s.outgoingTrailer
	if trailer == nil {
		trailer = httpmessage.ExtractTrailer(s.header)
	}

	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if hasReturned {
		s.sendHeadLocked(trailer == nil)
		s.finishOutputLocked(trailer)
		s.resetLocked(http2.ErrCodeNo)
	} else {
		s.resetLocked(http2.ErrCodeInternal)
	}
	s.server.handlerCount--
}

func (s *serverStream) sendContinue() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.expectsContinue = false
	if !s.isHeadSent {
		s.connection.controlFrameCount++
		s.sendFieldsLocked(nil, false, ":status", strconv.Itoa(http.StatusContinue))
	}
}

func (s *serverStream) Header() http.Header {
	if s.header == nil {
		s.header = http.Header{}
	}
	return s.header
}

// AdoptHeader implements httpmessage.HeaderAdopter.
func (s *serverStream) AdoptHeader(header http.Header) (isAdopted bool) {
	if isAdopted = len(s.header) == 0; isAdopted {
		s.header = header
	}
	return isAdopted
}

// AdoptTrailer implements httpmessage.HeaderAdopter.
func (s *serverStream) AdoptTrailer(trailer http.Header) { s.outgoingTrailer = trailer }

func (s *serverStream) WriteHeader(status int) {
	switch {
	case s.status != 0:
	case status >= http.StatusOK:
		s.status = status
		httpmessage.AddMissingDate(s.Header())
		if s.header["Connection"] != nil {
			// As in net/http, "Connection: close" becomes GOAWAY.
			delete(s.header, "Connection")
			s.server.startClosing()
		}
	default:
		s.connection.mutex.Lock()
		defer s.connection.mutex.Unlock()
		s.sendStatusLocked(status, false)
	}
}

func (s *serverStream) sendStatusLocked(status int, isLast bool) {
	s.waitForBufferLocked()
	s.sendFieldsLocked(s.header, isLast, ":status", strconv.Itoa(status))
}

func (s *serverStream) sendHeadLocked(isLast bool) {
	if !s.isHeadSent {
		s.isHeadSent = true
		s.sendStatusLocked(s.status, isLast)
	}
}

func (s *serverStream) Write(data []byte) (int, error) {
	size := len(data)
	s.WriteHeader(http.StatusOK)
	if !httpmessage.AllowsBody(s.request.Method, s.status) {
		data = nil
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.sendHeadLocked(false)
	if err := s.sendDataLocked(data, false); err != nil {
		return 0, err
	}
	return size, nil
}

// FlushError implements http.ResponseController. Only the head waits for it.
func (s *serverStream) FlushError() error {
	_, err := s.Write(nil)
	return err
}

// EnableFullDuplex implements http.ResponseController.
func (s *serverStream) EnableFullDuplex() error { return nil }

// SetReadDeadline implements http.ResponseController. At the deadline it resets the stream.
func (s *serverStream) SetReadDeadline(deadline time.Time) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.readTimer != nil {
		s.readTimer.Stop()
	}
	if !deadline.IsZero() && s.inputError == nil {
		s.readTimer = time.AfterFunc(time.Until(deadline), func() { s.reset(http2.ErrCodeCancel) })
	}
	return nil
}
