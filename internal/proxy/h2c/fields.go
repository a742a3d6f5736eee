package h2c

import (
	"bytes"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// A connection caches the conversions of this many field names, of up to this size.
const maxCachedNameCount, maxCachedNameSize = 128, 64

// fieldCodec converts between the header blocks of one connection and http.Header.
type fieldCodec struct {
	encoder                        *hpack.Encoder
	block                          bytes.Buffer
	lowercaseNames, canonicalNames map[string]string
}

func (f *fieldCodec) initialize() {
	f.encoder, f.lowercaseNames, f.canonicalNames = hpack.NewEncoder(&f.block), map[string]string{}, map[string]string{}
}

func convertName(cache map[string]string, name string, convert func(string) string) string {
	converted, found := cache[name]
	if !found {
		converted = convert(name)
		if len(cache) < maxCachedNameCount && len(name) <= maxCachedNameSize {
			cache[strings.Clone(name)] = converted
		}
	}
	return converted
}

// convertToWireName returns "" for an invalid name.
func convertToWireName(name string) string {
	if !httpguts.ValidHeaderFieldName(name) {
		return ""
	}
	return strings.ToLower(name)
}

// encodeBlock returns a block that is valid until the next call. pseudoFields alternates names and values.
func (f *fieldCodec) encodeBlock(header http.Header, pseudoFields []string) []byte {
	f.block.Reset()
	for index := 0; index < len(pseudoFields); index += 2 {
		_ = f.encoder.WriteField(hpack.HeaderField{Name: pseudoFields[index], Value: pseudoFields[index+1]})
	}
	for name, values := range header {
		if name = convertName(f.lowercaseNames, name, convertToWireName); name != "" {
			for _, value := range values {
				_ = f.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
			}
		}
	}
	return f.block.Bytes()
}

// getHeaderListSize returns the size that SETTINGS_MAX_HEADER_LIST_SIZE limits, for the arguments of encodeBlock.
func getHeaderListSize(header http.Header, pseudoFields []string) (size int64) {
	for index := 0; index < len(pseudoFields); index += 2 {
		size += int64(hpack.HeaderField{Name: pseudoFields[index], Value: pseudoFields[index+1]}.Size())
	}
	for name, values := range header {
		for _, value := range values {
			size += int64(hpack.HeaderField{Name: name, Value: value}.Size())
		}
	}
	return size
}

func (f *fieldCodec) buildHeader(frame *http2.MetaHeadersFrame) http.Header {
	fields := frame.RegularFields()
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for index, field := range fields {
		values[index] = field.Value
		httpmessage.AddField(header, convertName(f.canonicalNames, field.Name, http.CanonicalHeaderKey), values[index:])
	}
	return header
}

// parseTrailerNames returns a key without values for each trailer that header announces, or nil.
func parseTrailerNames(header http.Header) (trailer http.Header) {
	if header["Trailer"] == nil {
		return nil
	}
	trailer = http.Header{}
	for name := range strings.SplitSeq(strings.Join(header["Trailer"], ","), ",") {
		name = http.CanonicalHeaderKey(strings.TrimSpace(name))
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidTrailerHeader(name) {
			trailer[name] = nil
		}
	}
	return trailer
}

// hasConnectionField reports whether header has a field that HTTP/2 forbids.
func hasConnectionField(header http.Header) bool {
	for name, values := range header {
		switch name {
		case "Connection", "Keep-Alive", "Proxy-Connection", "Transfer-Encoding", "Upgrade":
			return true
		case "Te":
			if len(values) != 1 || values[0] != "trailers" {
				return true
			}
		}
	}
	return false
}
