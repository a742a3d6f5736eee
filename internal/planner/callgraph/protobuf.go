package callgraph

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protodelim"
)

const (
	// maxMessageSize limits one ResourceSpans message.
	maxMessageSize = 64 << 20
	// resourceSpansTag starts field 1 of TracesData and of ExportTraceServiceRequest.
	resourceSpansTag = 0x0a
)

// readProtobuf reads concatenated export requests, each with or without the 4-byte length prefix
// that the Collector's file exporter writes.
func (b *Builder) readProtobuf(reader *bufio.Reader, isInFrame bool) error {
	for {
		tag, err := reader.ReadByte()
		if errors.Is(err, io.EOF) {
			return nil
		}
		switch {
		case err != nil:
		case tag == resourceSpansTag:
			var message tracepb.ResourceSpans
			err = (protodelim.UnmarshalOptions{MaxSize: maxMessageSize}).UnmarshalFrom(reader, &message)
			if err == nil {
				err = b.AddResourceSpans(&message)
			}
		case tag <= maxMessageSize>>24 && !isInFrame:
			var length [4]byte
			_, err = io.ReadFull(reader, length[1:])
			if err == nil {
				length[0] = tag
				err = b.readProtobufFrame(reader, binary.BigEndian.Uint32(length[:]))
			}
		default:
			return ErrUnknownFormat
		}
		if errors.Is(err, io.EOF) {
			return errTruncated
		}
		if err != nil {
			return fmt.Errorf("OTLP protobuf: %w", err)
		}
	}
}

func (b *Builder) readProtobufFrame(reader io.Reader, length uint32) error {
	frame := &io.LimitedReader{R: reader, N: int64(length)}
	buffered := bufio.NewReader(frame)
	if first, _ := buffered.Peek(1); len(first) == 1 && first[0] != resourceSpansTag {
		return ErrUnknownFormat
	}
	if err := b.readProtobuf(buffered, true); err != nil || frame.N == 0 {
		return err
	}
	return errTruncated
}

// AddResourceSpans adds the spans of one OTLP message, such as a part of an export request.
func (b *Builder) AddResourceSpans(message *tracepb.ResourceSpans) error {
	var resource process
	for _, pair := range message.GetResource().GetAttributes() {
		resource.setAttribute(pair.GetKey(), formatValue(pair.GetValue()))
	}
	for _, scope := range message.GetScopeSpans() {
		for _, source := range scope.GetSpans() {
			decoded := span{
				traceID:  hashID(hex.EncodeToString(source.GetTraceId())),
				id:       hashID(hex.EncodeToString(source.GetSpanId())),
				parentID: hashID(hex.EncodeToString(source.GetParentSpanId())),
				start:    int64(source.GetStartTimeUnixNano()), end: int64(source.GetEndTimeUnixNano()),
				name: source.GetName(), traceState: source.GetTraceState(), kind: spanKind(source.GetKind()),
			}
			for _, pair := range source.GetAttributes() {
				decoded.setAttribute(pair.GetKey(), formatValue(pair.GetValue()))
			}
			if source.GetStatus().GetCode() == tracepb.Status_STATUS_CODE_ERROR {
				decoded.setAttribute(errorKey, "true")
			}
			decoded.setProcess(resource)
			b.addSpan(&decoded)
		}
	}
	return b.err
}

func formatValue(value *commonpb.AnyValue) string {
	if integer, isInteger := value.GetValue().(*commonpb.AnyValue_IntValue); isInteger {
		return strconv.FormatInt(integer.IntValue, 10)
	}
	return value.GetStringValue()
}
