package h2c

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"

	"golang.org/x/net/http2"

	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// clientStream is a sent request. It implements httpmessage.ResponseBody.
type clientStream struct {
	stream
	response     *http.Response
	cancellation httpmessage.Registration
}

// completeRequest sends the body of request, whose head has been sent, and returns the final response.
func (s *clientStream) completeRequest(request httpmessage.Outbound) (*http.Response, error) {
	s.cancellation = httpmessage.CallOnCancel(request.Context(), func() { s.reset(http2.ErrCodeCancel) })
	s.startBody(request)
	for {
		response, err := s.waitForResponse()
		switch {
		case err != nil:
			_ = s.Close()
			return nil, cmp.Or(request.Context().Err(), err)
		case response.StatusCode >= http.StatusOK:
			s.response, response.Body = response, s
			return response, nil
		case request.Interim != nil:
			request.Interim.WriteInterim(response.StatusCode, response.Header)
		}
	}
}

// startBody never waits for a window, since the server may respond without reading the body.
func (s *clientStream) startBody(request httpmessage.Outbound) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch size := int64(len(request.BufferedBody)); {
	case request.StreamedBody != nil:
		go s.uploadBody(request.StreamedBody, request.Trailer)
	case size == 0:
	case size > min(s.getSendWindowLocked(), c.sendWindow):
		go s.uploadBody(bytes.NewReader(request.BufferedBody), nil)
	default:
		_ = s.sendDataLocked(request.BufferedBody, true) // waitForResponse reports a failure.
	}
}

func (s *clientStream) uploadBody(body io.Reader, trailer http.Header) {
	defer panics.Recover(func(error) { s.reset(http2.ErrCodeInternal) })
	_, err := io.Copy(&s.stream, body)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if err != nil {
		s.resetLocked(http2.ErrCodeCancel)
	} else {
		s.finishOutputLocked(trailer)
	}
}

func (s *clientStream) waitForResponse() (response *http.Response, err error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for len(s.responses) == 0 {
		if s.inputError != nil {
			return nil, s.inputError
		}
		s.changed.Wait()
	}
	response, s.responses = s.responses[0], s.responses[1:]
	return response, nil
}

func (s *clientStream) Read(buffer []byte) (int, error) {
	size, err := s.readInput(buffer)
	if errors.Is(err, io.EOF) {
		s.response.Trailer = s.trailer
	}
	return size, err
}

func (s *clientStream) IsReadable() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.input.Len() > 0 || s.inputError != nil
}

func (s *clientStream) AwaitUpload() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.outputError == nil {
		s.changed.Wait()
	}
}

func (s *clientStream) Close() error {
	s.cancellation.Stop()
	s.reset(http2.ErrCodeCancel)
	return nil
}
