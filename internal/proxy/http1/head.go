// Package http1 is an HTTP/1.1 server and client on the types of net/http, which carry a call in one
// goroutine. Its parser accepts only plain messages: complete in the buffer, with CRLF line endings,
// and framed by at most one Content-Length. Every other message goes to net/http unchanged, and a
// request whose framing is ambiguous is refused.
package http1

import (
	"bufio"
	"bytes"
	"cmp"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

const (
	protocol = "HTTP/1.1"
	lineEnd  = "\r\n"
)

// peekHead waits for input, and returns the buffered bytes through the first empty line, or "".
func peekHead(reader *bufio.Reader) (string, error) {
	if _, err := reader.Peek(1); err != nil {
		return "", err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	index := bytes.Index(buffered, []byte(lineEnd+lineEnd))
	if index < 0 {
		return "", nil
	}
	return string(buffered[:index+len(lineEnd+lineEnd)]), nil
}

// skipEmptyLines waits for the start of a request. The next read repeats a failure.
func skipEmptyLines(reader *bufio.Reader) {
	for next, _ := reader.Peek(1); len(next) > 0 && (next[0] == '\r' || next[0] == '\n'); next, _ = reader.Peek(1) {
		_, _ = reader.Discard(1)
	}
}

// startsWithPreface reports whether the input is HTTP/2. It waits for no more bytes than that needs.
func startsWithPreface(reader *bufio.Reader) bool {
	for size := range len(http2.ClientPreface) {
		if start, _ := reader.Peek(size + 1); string(start) != http2.ClientPreface[:size+1] {
			return false
		}
	}
	return true
}

// parseFields adds lines, which end with an empty one, to header. contentLength is -1 without such a field.
// hasSpellings is set if a name is not canonical.
func parseFields(lines string, header http.Header) (contentLength int64, hasSpellings, isPlain bool) {
	values := make([]string, max(strings.Count(lines, "\n")-1, 1))
	for index := 0; lines != lineEnd; index++ {
		name := lines[:httpmessage.TokenBytes.CountPrefix(lines)]
		rest, hasColon := strings.CutPrefix(lines[len(name):], ":")
		valueSize := countValueBytes(rest)
		if lines, isPlain = strings.CutPrefix(rest[valueSize:], lineEnd); !isPlain || !hasColon || name == "" {
			return 0, false, false
		}
		if !isCanonicalName(name) {
			name, hasSpellings = http.CanonicalHeaderKey(name), true
		}
		if name == "Transfer-Encoding" || name == "Upgrade" || name == "Expect" {
			return 0, false, false
		}
		values[index] = textproto.TrimString(rest[:valueSize])
		httpmessage.AddField(header, name, values[index:])
	}
	contentLength, isPlain = httpmessage.ParseContentLength(header)
	return contentLength, hasSpellings, isPlain
}

// countValueBytes returns the length of the longest prefix of text that is a valid field value.
func countValueBytes(text string) (size int) {
	for {
		size += httpmessage.CountPrintablePrefix(text[size:])
		if size == len(text) || text[size] != '\t' {
			return size
		}
		size++
	}
}

func hasCloseOption(header http.Header) bool {
	return httpguts.HeaderValuesContainsToken(header["Connection"], "close")
}

// parseRequest fills in request, whose Header must be empty, except for its Body. It may store the URL in urlStorage.
func parseRequest(head string, request *http.Request, urlStorage *url.URL) (isPlain bool) {
	line, fields, _ := strings.Cut(head, lineEnd)
	line, hasProtocol := strings.CutSuffix(line, " "+protocol)
	method, target, _ := strings.Cut(line, " ")
	isTargetPlain := (strings.HasPrefix(target, "/") || strings.HasPrefix(target, "http://")) && !strings.Contains(target, " ")
	if !hasProtocol || !isTargetPlain || !httpguts.ValidHeaderFieldName(method) || method == http.MethodConnect {
		return false
	}
	contentLength, hasSpellings, isPlain := parseFields(fields, request.Header)
	hosts := request.Header["Host"]
	if !isPlain || len(hosts) != 1 || !httpguts.ValidHostHeader(hosts[0]) {
		return false
	}
	var err error
	if request.URL, err = httpmessage.ParseTarget(target, urlStorage); err != nil {
		return false
	}
	delete(request.Header, "Host")
	if hasSpellings {
		recordSpellings(request.Header, fields)
	}
	request.Method, request.RequestURI, request.Host = method, target, cmp.Or(request.URL.Host, hosts[0])
	request.Proto, request.ProtoMajor, request.ProtoMinor = protocol, 1, 1
	request.ContentLength, request.Close = max(contentLength, 0), hasCloseOption(request.Header)
	return true
}

// isPlainRequest reports whether a request that net/http has parsed needs nothing that a plain one lacks.
func isPlainRequest(request *http.Request) bool {
	return request.Proto == protocol && request.ContentLength >= 0 && request.Method != http.MethodConnect &&
		request.Header["Upgrade"] == nil && request.Header["Expect"] == nil
}

// parseResponse fills in response, whose Header must be empty, except for its Body.
func parseResponse(head, requestMethod string, response *http.Response) (isPlain bool) {
	line, fields, _ := strings.Cut(head, lineEnd)
	status, hasProtocol := strings.CutPrefix(line, protocol+" ")
	digits, _, _ := strings.Cut(status, " ")
	code, _ := strconv.Atoi(digits)
	if !hasProtocol || len(digits) != 3 || !httpmessage.AllowsBody(requestMethod, code) || !httpguts.ValidHeaderFieldValue(status) {
		return false
	}
	*response = http.Response{Status: status, StatusCode: code, Proto: protocol, ProtoMajor: 1, ProtoMinor: 1, Header: response.Header}
	contentLength, hasSpellings, isPlain := parseFields(fields, response.Header)
	if hasSpellings {
		recordSpellings(response.Header, fields)
	}
	response.ContentLength, response.Close = contentLength, hasCloseOption(response.Header)
	return isPlain && response.ContentLength >= 0
}

// appendField omits a field that could change the framing of the message.
func appendField(buffer []byte, name, value string) []byte {
	if name == "" || httpmessage.TokenBytes.CountPrefix(name) < len(name) || !httpmessage.IsPrintable(value) && strings.ContainsAny(value, lineEnd) {
		return buffer
	}
	return append(append(append(append(buffer, name...), ": "...), value...), lineEnd...)
}

// appendFields appends the fields of header, except those that frame a body, and the empty line.
func appendFields(buffer []byte, header http.Header) []byte {
	spellings := header[httpmessage.NameCaseHeader]
	for name, values := range header {
		if name != "Content-Length" && name != "Transfer-Encoding" && name != httpmessage.NameCaseHeader {
			if spellings != nil {
				name = cmp.Or(findSpelling(spellings, name), name)
			}
			for _, value := range values {
				buffer = appendField(buffer, name, value)
			}
		}
	}
	return append(buffer, lineEnd...)
}

func appendStrings(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}
