package httpmessage

import (
	"net/http"
	"net/url"
	"strings"
)

// GetTarget returns the path and query of request exactly as its client sent them. URL.RequestURI would
// encode the decoded path anew if it has a character such as "|", and so turn "%2F" into "/".
func GetTarget(request *http.Request) string {
	if strings.HasPrefix(request.RequestURI, "/") {
		return request.RequestURI
	}
	_, afterScheme, _ := strings.Cut(request.RequestURI, "://")
	index := strings.IndexAny(afterScheme, "/?")
	if request.URL.Host != "" && index >= 0 && afterScheme[index] == '/' {
		return afterScheme[index:]
	}
	// The target has no path, or the proxy has built the request.
	return request.URL.RequestURI()
}

// GetEncodedPath returns the path of request exactly as its client sent it.
func GetEncodedPath(request *http.Request) string {
	path, _, _ := strings.Cut(GetTarget(request), "?")
	return path
}

// plainPathBytes marks the bytes that url.URL neither decodes nor encodes in a path.
var plainPathBytes = NewByteSet("-_.~$&+,/:;=@")

// ParseTarget returns the result of url.ParseRequestURI, which it stores in storage if target is an ordinary path with an optional query.
func ParseTarget(target string, storage *url.URL) (*url.URL, error) {
	pathSize := plainPathBytes.CountPrefix(target)
	query, hasQuery := strings.CutPrefix(target[pathSize:], "?")
	if pathSize == 0 || target[0] != '/' || hasQuery != (query != "") || !IsPrintable(query) {
		return url.ParseRequestURI(target)
	}
	*storage = url.URL{Path: target[:pathSize], RawQuery: query}
	return storage, nil
}
