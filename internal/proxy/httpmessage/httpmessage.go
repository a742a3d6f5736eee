// Package httpmessage holds what the proxy's HTTP/1.1 and HTTP/2 implementations share.
package httpmessage

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// MaxResponseHeaderSize limits the header fields of a response.
const MaxResponseHeaderSize = 1 << 20

// NameCaseHeader lists the field names of an HTTP/1.1 message as they were spelled, where that is not canonical. It passes only between
// proxies, and an HTTP/1.1 writer applies it instead of sending it.
const NameCaseHeader = "Siteshift-Name-Case"

// InvalidResponseError means that a response head arrived and could not be parsed. It holds no address.
type InvalidResponseError struct{ Cause error }

func (e InvalidResponseError) Error() string { return "invalid response: " + e.Cause.Error() }

// ErrNotSent marks a failure that provably came before the server processed the request.
var ErrNotSent = errors.New("the request was not sent")

// Outbound is a valid request to send, without hop-by-hop fields. Its body replaces Request.Body.
type Outbound struct {
	*http.Request
	// BufferedBody is the body unless StreamedBody is set. That has Request.ContentLength bytes, or is
	// followed by Request.Trailer if its length is unknown.
	BufferedBody []byte
	StreamedBody io.Reader
	// Interim, unless nil, receives the 1xx responses.
	Interim InterimWriter
	// Scheme is sent in HTTP/2. The default is "http".
	Scheme string
}

// InterimWriter passes a 1xx response on.
type InterimWriter interface {
	WriteInterim(status int, header http.Header)
}

// ResponseBody is the body of every response to an Outbound. Close may run concurrently with Read,
// and interrupts it.
type ResponseBody interface {
	io.ReadCloser
	// IsReadable reports whether a part or the end of the body has arrived. It is valid before the first Read.
	IsReadable() bool
	// AwaitUpload follows the end of the body, which a server may send before it reads the request's. It returns once that is
	// sent, or the server accepts no more of it.
	AwaitUpload()
}

// HeaderAdopter is an http.ResponseWriter that can take over a map, which saves a copy.
type HeaderAdopter interface {
	// AdoptHeader makes header the result of Header, unless that already has a field.
	AdoptHeader(header http.Header) (isAdopted bool)
	// AdoptTrailer replaces the fields with http.TrailerPrefix.
	AdoptTrailer(trailer http.Header)
}

// ReaderFunc implements io.Reader.
type ReaderFunc func(buffer []byte) (int, error)

func (f ReaderFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// AllowsBody reports whether a response with status can have a body.
func AllowsBody(requestMethod string, status int) bool {
	return requestMethod != http.MethodHead && status >= http.StatusOK && status != http.StatusNoContent && status != http.StatusNotModified
}

// ParseContentLength returns the Content-Length of header, or -1. A repeated field is invalid.
func ParseContentLength(header http.Header) (length int64, isValid bool) {
	values := header["Content-Length"]
	if len(values) == 1 {
		if length, err := strconv.ParseUint(values[0], 10, 63); err == nil {
			return int64(length), true
		}
	}
	return -1, len(values) == 0
}

type formattedDate struct {
	unixTime int64
	text     string
}

var lastDate atomic.Pointer[formattedDate]

// AddMissingDate completes the header of a final response.
func AddMissingDate(header http.Header) {
	if _, found := header["Date"]; found {
		return
	}
	now, date := time.Now(), lastDate.Load()
	if date == nil || date.unixTime != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	header["Date"] = []string{date.text}
}

// ExtractTrailer returns the fields of header that have http.TrailerPrefix, without it, or nil.
func ExtractTrailer(header http.Header) (trailer http.Header) {
	for name, values := range header {
		if name, isTrailer := strings.CutPrefix(name, http.TrailerPrefix); isTrailer {
			if trailer == nil {
				trailer = http.Header{}
			}
			trailer[name] = values
		}
	}
	return trailer
}

// RunHandler returns false if handler panics, and logs any other cause than http.ErrAbortHandler.
func RunHandler(handler http.Handler, writer http.ResponseWriter, request *http.Request) (hasReturned bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			slog.Error("HTTP handler panicked", "client", request.RemoteAddr, "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	handler.ServeHTTP(writer, request)
	return true
}

// AddField adds storage[0] to the values of the canonical name. The first value of a name stays in
// storage, so that all the fields of a message share one allocation.
func AddField(header http.Header, name string, storage []string) {
	if previous, found := header[name]; found {
		header[name] = append(previous, storage[0])
	} else {
		header[name] = storage[:1:1]
	}
}

// SmallFrame makes GrowStack allocate 8 KiB.
type SmallFrame [5 << 10]byte

// LargeFrame makes GrowStack allocate 16 KiB.
type LargeFrame [9 << 10]byte

// GrowStack gives a new goroutine the stack that a handler needs. Copying it now, with two frames, is
// far cheaper than in the middle of a call.
//
//go:noinline
func GrowStack[Frame SmallFrame | LargeFrame]() {
	var frame Frame
	runtime.KeepAlive(&frame)
}

// IsUploadRejected reports whether a response with status tells the client that its request body has not been used.
// A server error can follow the use of any part of it.
func IsUploadRejected(status int) bool {
	return status >= http.StatusMultipleChoices && status < http.StatusInternalServerError && status != http.StatusFound && status != http.StatusSeeOther
}
