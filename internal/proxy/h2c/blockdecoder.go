package h2c

import (
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// maxRetainedFieldCount limits the storage that a connection keeps between two blocks.
const maxRetainedFieldCount = 128

var (
	requestPseudoNames = []string{":method", ":path", ":scheme", ":authority", ":protocol"}
	nameBytes          = newLowercaseTokenSet()
)

func newLowercaseTokenSet() httpmessage.ByteSet {
	set := httpmessage.TokenBytes
	clear(set['A' : 'Z'+1])
	return set
}

// blockDecoder applies the rules of Framer.ReadMetaHeaders, but reuses its storage, which is a quarter of what a gRPC call would allocate.
type blockDecoder struct {
	decoder       *hpack.Decoder
	maxHeaderSize int

	block                 http2.MetaHeadersFrame
	decodedSize           int
	hasRegular, isInvalid bool
}

func (d *blockDecoder) initialize(maxHeaderSize int) {
	d.decoder, d.maxHeaderSize = hpack.NewDecoder(headerTableSize, d.addField), maxHeaderSize
	d.decoder.SetMaxStringLength(oversizeFactor * maxHeaderSize)
}

// decodeBlock reads the continuations of first. It marks an oversized block as Truncated, and then returns no field.
func (d *blockDecoder) decodeBlock(first *http2.HeadersFrame, framer *http2.Framer) (http2.Frame, error) {
	if cap(d.block.Fields) > maxRetainedFieldCount {
		d.block.Fields = nil
	}
	d.block, d.decodedSize, d.hasRegular, d.isInvalid = http2.MetaHeadersFrame{HeadersFrame: first, Fields: d.block.Fields[:0]}, 0, false, false
	for fragment, isLast := first.HeaderBlockFragment(), first.HeadersEnded(); ; {
		if _, err := d.decoder.Write(fragment); err != nil {
			return nil, http2.ConnectionError(http2.ErrCodeCompression)
		}
		if isLast {
			break
		}
		if d.isInvalid || d.decodedSize > oversizeFactor*d.maxHeaderSize {
			return nil, errProtocol
		}
		frame, err := framer.ReadFrame()
		if err != nil {
			return nil, err
		}
		continuation := frame.(*http2.ContinuationFrame) // The framer refuses any other.
		fragment, isLast = continuation.HeaderBlockFragment(), continuation.HeadersEnded()
	}
	if d.decoder.Close() != nil {
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	}
	if d.isInvalid {
		return nil, http2.StreamError{StreamID: first.StreamID, Code: http2.ErrCodeProtocol}
	}
	return &d.block, nil
}

func (d *blockDecoder) addField(field hpack.HeaderField) {
	d.decodedSize += int(field.Size())
	if field.Name == "trailer" && d.decodedSize <= d.maxHeaderSize {
		// Each announced trailer becomes an entry of a map.
		d.decodedSize += strings.Count(field.Value, ",") * int(hpack.HeaderField{}.Size())
	}
	switch {
	case d.isInvalid:
	case d.decodedSize > d.maxHeaderSize:
		d.block.Fields, d.block.Truncated = d.block.Fields[:0], true
	case d.isValidName(field) && (httpmessage.IsPrintable(field.Value) || httpguts.ValidHeaderFieldValue(field.Value)):
		d.block.Fields = append(d.block.Fields, field)
	default:
		d.isInvalid = true
	}
}

// isValidName admits the pseudo-fields of either a request or a response, once each and before the others.
func (d *blockDecoder) isValidName(field hpack.HeaderField) bool {
	if !field.IsPseudo() {
		d.hasRegular = true
		return field.Name != "" && nameBytes.CountPrefix(field.Name) == len(field.Name)
	}
	if field.Name == ":status" {
		return len(d.block.Fields) == 0
	}
	return !d.hasRegular && slices.Contains(requestPseudoNames, field.Name) &&
		!slices.ContainsFunc(d.block.Fields, func(other hpack.HeaderField) bool { return other.Name == field.Name || other.Name == ":status" })
}
