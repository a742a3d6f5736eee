package intake

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.opentelemetry.io/collector/pdata/ptrace"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

const (
	// maxFieldSize limits a span's name, trace state or attribute. A larger one is dropped.
	maxFieldSize = 1024
	// maxSpanSize limits what is kept of a span. The attributes beyond it are dropped.
	maxSpanSize = 4096
	// maxJSONCommaCount limits the values of a JSON request, each of which can take 300 bytes decoded.
	maxJSONCommaCount = 1 << 19
)

// The field numbers of OTLP's messages.
const (
	requestResourceSpansField = 1
	resourceField             = 1
	resourceAttributesField   = 1
	scopeSpansField           = 2
	spansField                = 2
	spanTraceIDField          = 1
	spanIDField               = 2
	spanParentIDField         = 4
	spanNameField             = 5
	attributeKeyField         = 1
	// The fields before a span's attributes are its ids, name, kind and times.
	spanAttributesField = 9
)

var errTooLarge = errors.New("the request is too large")

func convertJSONToProtobuf(body []byte) ([]byte, error) {
	if count := bytes.Count(body, []byte{','}); count > maxJSONCommaCount {
		return nil, fmt.Errorf("%w: it has %d commas, expected at most %d", errTooLarge, count, maxJSONCommaCount)
	}
	// This also limits the nesting, which the OTLP decoder does not.
	if err := json.Unmarshal(body, &struct{}{}); err != nil {
		return nil, err
	}
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(body)
	if err != nil {
		return nil, err
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

// visitFields calls visit with each field of message, whole and as its length-delimited content.
// Decoding a whole request instead could take 150 times its size.
func visitFields(message []byte, visit func(number protowire.Number, field, content []byte) error) error {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return protowire.ParseError(size)
		}
		var content []byte
		if _, _, tagSize := protowire.ConsumeTag(message); wireType == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(message[tagSize:])
		}
		if err := visit(number, message[:size], content); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

// visitNested calls visit with each message that the field numbers in path lead to.
func visitNested(message []byte, path []protowire.Number, visit func(content []byte) error) error {
	if len(path) == 0 {
		return visit(message)
	}
	return visitFields(message, func(number protowire.Number, _, content []byte) error {
		if number != path[0] {
			return nil
		}
		return visitNested(content, path[1:], visit)
	})
}

// findField returns the content of the last field of message with number, or nil.
func findField(message []byte, number protowire.Number) (last []byte) {
	_ = visitNested(message, []protowire.Number{number}, func(content []byte) error {
		last = content
		return nil
	})
	return last
}

// addRequest adds the spans of an export request in protobuf. After an error, the spans before it
// remain added.
func (w *Window) addRequest(request []byte) (*collectorpb.ExportTraceServiceResponse, error) {
	var rejectedCount int64
	w.mutex.Lock()
	minLevel := w.rotateBucketsLocked().level
	w.mutex.Unlock()
	err := visitNested(request, []protowire.Number{requestResourceSpansField}, func(resourceSpans []byte) error {
		var service string
		// resourceFields holds the other attributes that identify the service, as attributes of a span.
		var resourceFields []byte
		err := visitNested(resourceSpans, []protowire.Number{resourceField, resourceAttributesField}, func(content []byte) error {
			var pair commonpb.KeyValue
			if len(content) <= maxFieldSize && proto.Unmarshal(content, &pair) == nil && pair.GetKey() == serviceNameKey {
				service = pair.GetValue().GetStringValue()
			} else if callgraph.UsesResourceAttribute(pair.GetKey()) && len(resourceFields)+len(content) <= maxFieldSize {
				resourceFields = protowire.AppendBytes(protowire.AppendTag(resourceFields, spanAttributesField, protowire.BytesType), content)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return visitNested(resourceSpans, []protowire.Number{scopeSpansField, spansField}, func(content []byte) error {
			// Most spans of a busy cluster are outside the sample, and need no decoding.
			traceID := findField(content, spanTraceIDField)
			level := getTraceLevel(traceID)
			if len(traceID) == 16 && level < minLevel {
				return nil
			}
			var span tracepb.Span
			data, err := trimSpan(content)
			if err == nil && proto.Unmarshal(data, &span) == nil && len(traceID) == 16 && len(span.GetSpanId()) == 8 {
				w.addSpan(storedSpan{EncodedSpan: api.EncodedSpan{Service: service, Data: slices.Concat(data, resourceFields)}, level: level})
			} else {
				rejectedCount++
			}
			return err
		})
	})
	response := &collectorpb.ExportTraceServiceResponse{}
	if rejectedCount > 0 {
		response.PartialSuccess = &collectorpb.ExportTracePartialSuccess{
			RejectedSpans: rejectedCount, ErrorMessage: "a span needs a 16-byte trace id, an 8-byte span id and text in UTF-8",
		}
	}
	return response, err
}

const spanStatusField = 15

// errorStatusField is the status ERROR of a span, without its message.
var errorStatusField, _ = proto.Marshal(&tracepb.Span{Status: &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR}})

func isErrorStatus(encoded []byte) bool {
	var status tracepb.Status
	return proto.Unmarshal(encoded, &status) == nil && status.GetCode() == tracepb.Status_STATUS_CODE_ERROR
}

// trimSpan returns the fields of span that a call graph needs.
func trimSpan(span []byte) (kept []byte, err error) {
	err = visitFields(span, func(number protowire.Number, field, content []byte) error {
		if number == spanStatusField && len(content) > 0 && len(kept) < maxSpanSize && isErrorStatus(content) {
			kept = append(kept, errorStatusField...)
		}
		if len(field) <= maxFieldSize && len(kept)+len(field) <= maxSpanSize &&
			(number < spanAttributesField || number == spanAttributesField && callgraph.UsesAttribute(string(findField(content, attributeKeyField)))) {
			kept = append(kept, field...)
		}
		return nil
	})
	return kept, err
}
