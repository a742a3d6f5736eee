package http1

import (
	"net"
	"net/http"
	"strconv"
	"time"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

// responseWriter answers a plain request. It guesses no Content-Type, and takes trailers only from
// fields with http.TrailerPrefix.
type responseWriter struct {
	connection *serverConnection
	// header is ownHeader, unless another has been adopted.
	header, ownHeader, trailer http.Header
	output                     messageWriter

	requestMethod string
	// isBodyBuffered is set if the whole request body arrived with its head.
	isBodyBuffered              bool
	hasHead, hasBody, isClosing bool
	// remainingSize is the unwritten part of the Content-Length.
	remainingSize int64
}

func (w *responseWriter) startResponse(request *http.Request, isBodyBuffered bool) {
	clear(w.ownHeader)
	w.header, w.trailer = w.ownHeader, nil
	w.requestMethod, w.isBodyBuffered, w.isClosing = request.Method, isBodyBuffered, request.Close
	w.hasHead, w.remainingSize, w.connection.isUploadRejected = false, 0, false
}

func (w *responseWriter) Header() http.Header { return w.header }

// AdoptHeader implements httpmessage.HeaderAdopter.
func (w *responseWriter) AdoptHeader(header http.Header) (isAdopted bool) {
	if isAdopted = len(w.header) == 0; isAdopted {
		w.header = header
	}
	return isAdopted
}

// AdoptTrailer implements httpmessage.HeaderAdopter.
func (w *responseWriter) AdoptTrailer(trailer http.Header) { w.trailer = trailer }

func (w *responseWriter) WriteHeader(status int) {
	if w.hasHead {
		return
	}
	output := &w.output
	output.buffer = strconv.AppendInt(append(output.buffer, protocol+" "...), int64(status), 10)
	output.buffer = appendStrings(output.buffer, " ", http.StatusText(status), lineEnd)
	if status < http.StatusOK {
		output.buffer = appendFields(output.buffer, w.header)
		_ = w.checkError(output.FlushError())
		return
	}
	w.hasHead, w.hasBody = true, httpmessage.AllowsBody(w.requestMethod, status)
	w.connection.isUploadRejected = httpmessage.IsUploadRejected(status)
	isUploading := !w.isBodyBuffered && w.connection.body.remainingSize.Load() > 0
	w.isClosing = w.isClosing || isUploading && status >= http.StatusBadRequest || hasCloseOption(w.header) || w.connection.server.isDraining.Load()
	if w.isClosing {
		w.header.Set("Connection", "close")
	}
	httpmessage.AddMissingDate(w.header)
	if length, _ := httpmessage.ParseContentLength(w.header); w.hasBody || length >= 0 && status != http.StatusNoContent {
		output.appendFraming(length)
		w.remainingSize = max(length, 0)
	}
	output.buffer = appendFields(output.buffer, w.header)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if !w.hasBody {
		return len(data), nil
	}
	if !w.output.isChunked {
		w.remainingSize -= int64(len(data))
		if w.remainingSize < 0 {
			return 0, http.ErrContentLength
		}
	}
	size, err := w.output.Write(data)
	return size, w.checkError(err)
}

// FlushError implements http.ResponseController.
func (w *responseWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	return w.checkError(w.output.FlushError())
}

// SetReadDeadline implements http.ResponseController.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	if w.isBodyBuffered {
		return nil
	}
	return w.connection.SetReadDeadline(deadline)
}

// checkError ends the request's context if err, which comes from the client's socket, is not nil.
func (w *responseWriter) checkError(err error) error {
	if err != nil {
		w.connection.cancel()
	}
	return err
}

func (w *responseWriter) spliceFrom(source *net.TCPConn, size int64) (int64, error) {
	if !w.hasBody || size > w.remainingSize {
		return 0, nil
	}
	movedSize, err := w.output.spliceFrom(source, size)
	w.remainingSize -= movedSize
	if err != nil && !link.IsIdle(w.output.socket) {
		w.connection.cancel()
	}
	return movedSize, err
}

func (w *responseWriter) finishResponse() (isReusable bool) {
	w.WriteHeader(http.StatusOK)
	if w.output.isChunked && w.trailer == nil {
		w.trailer = httpmessage.ExtractTrailer(w.header)
	}
	return w.output.finishMessage(w.trailer) == nil && !w.isClosing && (!w.hasBody || w.remainingSize == 0)
}
