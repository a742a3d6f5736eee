package http1

import (
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// A message keeps the letter case of this many field names, of up to this size.
const maxSpellingCount, maxSpellingSize = 128, 128

// appendSpelling appends the name of the field in line, unless that is canonical or the proxy writes the field itself.
func appendSpelling(spellings []string, line string) []string {
	name, _, hasColon := strings.Cut(line, ":")
	if !hasColon || isCanonicalName(name) || len(spellings) == maxSpellingCount || len(name) > maxSpellingSize || !httpguts.ValidHeaderFieldName(name) ||
		isFramingName(name) {
		return spellings
	}
	return append(spellings, name)
}

func isCanonicalName(name string) bool {
	for index := range len(name) {
		character, startsWord := name[index], index == 0 || name[index-1] == '-'
		if startsWord && 'a' <= character && character <= 'z' || !startsWord && 'A' <= character && character <= 'Z' {
			return false
		}
	}
	return true
}

func isFramingName(name string) bool {
	return findSpelling([]string{"Host", "Connection", "Content-Length", "Transfer-Encoding", "Trailer", httpmessage.NameCaseHeader}, name) != ""
}

// findSpelling returns the first of spellings that equals name in any letter case, or "".
func findSpelling(spellings []string, name string) string {
	for _, spelling := range spellings[:min(len(spellings), maxSpellingCount)] {
		if len(spelling) == len(name) && strings.EqualFold(spelling, name) {
			return spelling
		}
	}
	return ""
}

// recordSpellings sets the httpmessage.NameCaseHeader of header, which was parsed from the start of input.
func recordSpellings(header http.Header, input string) {
	var spellings []string
	for line := range strings.Lines(input) {
		if line == lineEnd || line == "\n" {
			break
		}
		spellings = appendSpelling(spellings, line)
	}
	setSpellings(header, spellings)
}

func setSpellings(header http.Header, spellings []string) {
	if spellings != nil {
		header[httpmessage.NameCaseHeader] = spellings
	}
}

// RestoreSpellings prepares header for net/http, which writes its keys verbatim.
func RestoreSpellings(header http.Header) {
	for _, spelling := range header[httpmessage.NameCaseHeader] {
		if name := http.CanonicalHeaderKey(spelling); name != spelling && header[name] != nil && !isFramingName(name) {
			// A nil entry stops net/http from adding a default.
			header[spelling], header[name] = header[name], nil
		}
	}
	delete(header, httpmessage.NameCaseHeader)
}
