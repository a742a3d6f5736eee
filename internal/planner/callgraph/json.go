package callgraph

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"

	jsoniter "github.com/json-iterator/go"
)

const (
	serviceNameKey = "service.name"
	// These stand for the address in a Zipkin span, which every tag overrides.
	remoteHostKey = "remoteEndpoint.ip"
	remotePortKey = "remoteEndpoint.port"
	// maxDeferredSpanCount limits the spans that precede the name of their service in a document.
	maxDeferredSpanCount = 500_000
	// maxSpanSize limits the bytes of JSON between two spans, and so the size of any one value.
	maxSpanSize = 256 << 20
)

// jsonReader streams the JSON formats. It decides the format of each object by its keys, so a file
// may hold any sequence of documents.
type jsonReader struct {
	*jsoniter.Iterator
	builder *Builder
	source  io.Reader
	// byteCount is the number of bytes read since the last span or document.
	byteCount int
	// readError is the error, io.EOF included, that ended source.
	readError error
	// isRecognized is true once the current document has shown a key of a trace format.
	isRecognized bool
}

func (r *jsonReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.byteCount += count
	if r.byteCount > maxSpanSize {
		count, err = 0, fmt.Errorf("more than %d bytes of JSON without a span", maxSpanSize)
	}
	if count == 0 && r.Error == nil {
		r.readError = err
	}
	return count, err
}

func (b *Builder) readJSON(source io.Reader) error {
	r := &jsonReader{builder: b, source: source}
	r.Iterator = jsoniter.Parse(jsoniter.ConfigDefault, r, readBufferSize)
	var unknownCount int64
	for documentNumber := int64(1); b.err == nil; documentNumber++ {
		next := r.WhatIsNext()
		switch {
		case errors.Is(r.readError, io.EOF) && unknownCount > 0 && unknownCount == documentNumber-1:
			return ErrUnknownFormat
		case errors.Is(r.readError, io.EOF):
			if unknownCount > 0 {
				b.anomalies["JSON documents of an unknown format (skipped)"] += unknownCount
			}
			return nil
		case r.readError != nil:
			return r.readError
		case next != jsoniter.ObjectValue && next != jsoniter.ArrayValue && documentNumber == 1:
			return ErrUnknownFormat
		case next != jsoniter.ObjectValue && next != jsoniter.ArrayValue:
			return fmt.Errorf("JSON document %d does not start with { or [", documentNumber)
		}
		r.byteCount, r.isRecognized = 0, false
		r.readContainer()
		switch {
		case errors.Is(r.readError, io.EOF):
			return fmt.Errorf("JSON document %d: %w", documentNumber, errTruncated)
		case r.Error != nil:
			return cmp.Or(r.readError, fmt.Errorf("JSON document %d is invalid: %s", documentNumber, describeSyntaxError(r.Error)))
		case !r.isRecognized:
			unknownCount++
		}
	}
	return nil
}

func (r *jsonReader) fail(err error) {
	if r.Error == nil {
		r.Error = err
	}
}

// readFields calls readField for each key of an object, and skips the values that it declines.
func (r *jsonReader) readFields(readField func(key string) (isRead bool)) {
	r.ReadObjectCB(func(_ *jsoniter.Iterator, key string) bool {
		if !readField(key) {
			r.Skip()
		}
		return r.Error == nil
	})
}

func (r *jsonReader) readElements(readElement func()) {
	r.ReadArrayCB(func(*jsoniter.Iterator) bool {
		readElement()
		return r.Error == nil && r.builder.err == nil
	})
}

// readScalar returns a string or a number as text, and unwraps OTLP's AnyValue.
func (r *jsonReader) readScalar() (text string) {
	switch r.WhatIsNext() {
	case jsoniter.StringValue:
		return r.ReadString()
	case jsoniter.NumberValue:
		return string(r.ReadNumber())
	case jsoniter.BoolValue:
		return strconv.FormatBool(r.ReadBool())
	case jsoniter.ObjectValue:
		r.readFields(func(string) bool {
			text = cmp.Or(r.readScalar(), text)
			return true
		})
	default:
		r.Skip()
	}
	return text
}

// readTime returns a timestamp or a duration in nanoseconds.
func (r *jsonReader) readTime(key string, unit int64) int64 {
	text := r.readScalar()
	if value, err := strconv.ParseInt(cmp.Or(text, "0"), 10, 64); err == nil && value <= math.MaxInt64/unit {
		return max(0, value) * unit
	}
	value, err := strconv.ParseFloat(text, 64)
	value *= float64(unit)
	if err != nil || !(value >= 0 && value < math.MaxInt64) {
		r.fail(fmt.Errorf("%s is %.40q, expected a number of units of %d ns", key, text, unit))
	}
	return int64(value)
}

// readAttributes reads a list of {"key", "value"} objects, or one object of keys and values.
func (r *jsonReader) readAttributes(setAttribute func(key, value string)) {
	if r.WhatIsNext() == jsoniter.ObjectValue {
		r.readFields(func(key string) bool {
			setAttribute(key, r.readScalar())
			return true
		})
		return
	}
	r.readElements(func() {
		var key, value string
		r.readFields(func(field string) bool {
			switch {
			case field == "key":
				key = r.readScalar()
			case field == "value" && (key == "" || key == serviceNameKey || UsesAttribute(key)):
				value = r.readScalar()
			default:
				return false
			}
			return true
		})
		setAttribute(key, value)
	})
}

func (r *jsonReader) readProcess() (decoded process) {
	r.readFields(func(key string) bool {
		switch key {
		case "serviceName":
			decoded.service = r.readScalar()
		case "attributes", "tags":
			r.readAttributes(decoded.setAttribute)
		default:
			return false
		}
		return true
	})
	return decoded
}

// spanFields collects the fields of a span. The three formats use distinct keys or the same key
// with the same meaning, so one decoder serves all.
type spanFields struct {
	span
	processID string
	duration  int64
}

func (r *jsonReader) readSpanField(s *spanFields, key string) bool {
	switch key {
	case "traceId", "trace_id", "traceID":
		s.traceID = hashID(r.readScalar())
	case "spanId", "span_id", "spanID", "id":
		s.id = hashID(r.readScalar())
	case "parentSpanId", "parent_span_id", "parentSpanID", "parentId":
		s.parentID = cmp.Or(hashID(r.readScalar()), s.parentID)
	case "name", "operationName":
		s.name = r.readScalar()
	case "kind":
		s.setAttribute(spanKindKey, r.readScalar())
	case "traceState", "trace_state":
		s.traceState = r.readScalar()
	case "startTimeUnixNano", "start_time_unix_nano":
		s.start = r.readTime(key, 1)
	case "endTimeUnixNano", "end_time_unix_nano":
		s.end = r.readTime(key, 1)
	case "startTime", "timestamp":
		s.start = r.readTime(key, 1000)
	case "duration":
		s.duration = r.readTime(key, 1000)
	case "attributes", "tags":
		r.readAttributes(s.setAttribute)
	case "process", "localEndpoint":
		s.setProcess(r.readProcess())
	case "remoteEndpoint":
		r.readRemoteEndpoint(s.setAttribute)
	case "status":
		r.readStatus(s)
	case "processID":
		s.processID = r.readScalar()
	case "references":
		r.readReferences(s)
	case "binaryAnnotations":
		r.fail(errors.New("the input is Zipkin v1, expected Zipkin v2"))
	default:
		return false
	}
	return true
}

func (r *jsonReader) readStatus(s *spanFields) {
	if r.WhatIsNext() != jsoniter.ObjectValue {
		r.Skip()
		return
	}
	r.readAttributes(func(key, value string) {
		if key == "code" && (value == "2" || value == "STATUS_CODE_ERROR") {
			s.setAttribute(errorKey, "true")
		}
	})
}

// readReferences takes the parent from Jaeger's first CHILD_OF reference or, without one, from the
// first FOLLOWS_FROM reference.
func (r *jsonReader) readReferences(s *spanFields) {
	r.readElements(func() {
		var id uint64
		var followsFrom bool
		r.readFields(func(key string) bool {
			switch key {
			case "spanID":
				id = hashID(r.readScalar())
			case "refType":
				followsFrom = strings.EqualFold(r.readScalar(), "FOLLOWS_FROM")
			default:
				return false
			}
			return true
		})
		if s.parentID == 0 || s.parentID == id && followsFrom || s.followsFrom && !followsFrom {
			s.parentID, s.followsFrom = id, followsFrom
		}
	})
}

func (r *jsonReader) addSpan(s *spanFields) {
	if s.end == 0 && s.start != 0 {
		s.end = s.start + s.duration
	}
	r.isRecognized, r.byteCount = true, 0
	r.builder.addSpan(&s.span)
}

// spanGroup is an OTLP ResourceSpans or a Jaeger trace: spans and the names of their services.
type spanGroup struct {
	// processes is keyed by Jaeger's process id, or by "" in OTLP.
	processes map[string]process
	deferred  []spanFields
}

func (r *jsonReader) readGroupSpans(group *spanGroup) {
	r.isRecognized = true
	var s spanFields
	r.readElements(func() {
		s = spanFields{}
		r.readFields(func(key string) bool { return r.readSpanField(&s, key) })
		if known, found := group.processes[s.processID]; found || s.service != "" {
			s.setProcess(known)
			r.addSpan(&s)
			return
		}
		group.deferred = append(group.deferred, s)
		if len(group.deferred) > maxDeferredSpanCount {
			r.fail(fmt.Errorf("more than %d spans precede the name of their service", maxDeferredSpanCount))
		}
	})
}

// readContainer reads an array or an object at any level above a span. The object may also be a
// Zipkin span, which has no wrapper.
func (r *jsonReader) readContainer() {
	switch r.WhatIsNext() {
	case jsoniter.ArrayValue:
		isEmpty := true
		r.readElements(func() {
			isEmpty = false
			r.readContainer()
		})
		r.isRecognized = r.isRecognized || isEmpty
		return
	case jsoniter.ObjectValue:
	default:
		r.Skip()
		return
	}
	group := spanGroup{processes: map[string]process{}}
	var zipkin spanFields
	var hasZipkinID, hasZipkinTraceID bool
	r.readFields(func(key string) bool {
		switch key {
		case "resourceSpans", "resource_spans", "batches", "data", "result", "trace", "traces":
			r.isRecognized = r.isRecognized || key != "result"
			r.readContainer()
		case "resourceLogs", "resource_logs", "resourceMetrics", "resource_metrics":
			r.isRecognized = true
			r.builder.anomalies["documents of logs or metrics (skipped)"]++
			return false
		case "resource":
			group.processes[""] = r.readProcess()
		case "processes":
			r.readFields(func(processID string) bool {
				group.processes[processID] = r.readProcess()
				return true
			})
		case "scopeSpans", "scope_spans", "instrumentationLibrarySpans", "instrumentation_library_spans":
			r.readElements(func() {
				r.readFields(func(key string) bool {
					if key == "spans" {
						r.readGroupSpans(&group)
					}
					return key == "spans"
				})
			})
		case "spans":
			r.readGroupSpans(&group)
		case "traceId", "id", "parentId", "name", "kind", "timestamp", "duration", "tags", "localEndpoint", "remoteEndpoint", "binaryAnnotations":
			hasZipkinID, hasZipkinTraceID = hasZipkinID || key == "id", hasZipkinTraceID || key == "traceId"
			return r.readSpanField(&zipkin, key)
		default:
			return false
		}
		return true
	})
	if r.Error != nil {
		return
	}
	for index := range group.deferred {
		group.deferred[index].setProcess(group.processes[group.deferred[index].processID])
		r.addSpan(&group.deferred[index])
	}
	if hasZipkinID && hasZipkinTraceID {
		r.addSpan(&zipkin)
	}
}

var syntaxErrorPattern = regexp.MustCompile(`^\w+: (?:do not know how to skip.*|(.*)), error found in #\d+ byte of \.\.\.\|(.*)\|\.\.\., bigger context.*`)

// describeSyntaxError removes the decoder's internal terms from its error.
func describeSyntaxError(err error) string {
	message := strings.Join(strings.Fields(err.Error()), " ")
	if match := syntaxErrorPattern.FindStringSubmatch(message); match != nil {
		return fmt.Sprintf("%s near `%s`", cmp.Or(match[1], "expected a JSON value"), match[2])
	}
	return message
}

// readRemoteEndpoint takes the address only where the name is that of a storage system, and so identifies no server.
func (r *jsonReader) readRemoteEndpoint(setAttribute func(key, value string)) {
	fields := map[string]string{"serviceName": "", "ipv4": "", "ipv6": "", "port": ""}
	r.readFields(func(key string) bool {
		_, isKnown := fields[key]
		if isKnown {
			fields[key] = r.readScalar()
		}
		return isKnown
	})
	setAttribute("peer.service", fields["serviceName"])
	if _, isStore := knownStores[strings.ToLower(fields["serviceName"])]; isStore {
		setAttribute(remoteHostKey, cmp.Or(fields["ipv4"], fields["ipv6"]))
		setAttribute(remotePortKey, fields["port"])
	}
}
