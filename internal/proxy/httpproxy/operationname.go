package httpproxy

import (
	"strings"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

const (
	maxOperationNameLength   = 128
	maxOperationSegmentCount = 6
)

var wordBytes = httpmessage.NewByteSet("._-")

// appendOperationName appends the method and the path, with {id} for each segment that is neither a word nor a version
// such as v2. The proxy has no route template for an unpinned call. A path that exceeds a limit ends in "/...".
func appendOperationName(name []byte, method, path string) []byte {
	name = append(append(name, method[:min(len(method), maxOperationNameLength/2)]...), ' ')
	path = strings.Trim(path, "/")
	for index := 0; index == 0 || path != ""; index++ {
		var segment string
		segment, path, _ = strings.Cut(path, "/")
		if isIdentifier(segment) {
			segment = "{id}"
		}
		if index == maxOperationSegmentCount || len(name)+len(segment) >= maxOperationNameLength {
			return append(name, "/..."...)
		}
		name = append(append(name, '/'), segment...)
	}
	return name
}

func isIdentifier(segment string) bool {
	for index, character := range []byte(segment) {
		isVersion := index > 0 && segment[index-1] == 'v' && (index == 1 || segment[index-2] == '.')
		if !wordBytes[character] || '0' <= character && character <= '9' && !isVersion {
			return true
		}
	}
	return false
}
