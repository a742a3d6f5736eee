package callgraph

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
)

const (
	// maxPendingSpanCount limits the spans in memory whose traces are not yet assembled.
	maxPendingSpanCount = 1 << 20
	// partitionCount is the number of groups into which pending spans are hashed by trace id.
	partitionCount = 256
	// maxEndpointCount and maxEdgeCount limit the graph.
	maxEndpointCount = 100_000
	maxEdgeCount     = 1_000_000
	// maxOperationCount limits the distinct operation names. Later ones become the empty name.
	maxOperationCount = 100_000
	maxNameLength     = 1024
	unknownService    = "unknown_service"
)

// SpillFile stores pending spans. It is written sequentially from offset 0.
type SpillFile interface {
	io.Writer
	io.ReaderAt
}

// record is the fixed-size form of a span. Service and Peer index Builder.endpoints, where index 0
// means none.
type record struct {
	TraceID, ID, ParentID    uint64
	Start, End               int64
	Service, Peer, Operation int32
	ByteCount                int32
	AdjustedCount            float32
	Kind                     spanKind
	Proxy                    proxyRole
	FollowsFrom, IsFailed    bool
}

// partition holds the pending spans of the traces that hash to it, in arrival order.
type partition struct {
	records []record
	extents []extent
}

// extent locates consecutive records in the spill file.
type extent struct {
	offset      int64
	recordCount int
}

// interner assigns consecutive indexes to values. Index 0 is the zero value.
type interner[T comparable] struct {
	values  []T
	indexes map[T]int32
}

// internValue returns the index of value, or 0 if it is new and limit values exist.
func (i *interner[T]) internValue(value T, limit int) int32 {
	if i.indexes == nil {
		i.values = make([]T, 1)
		i.indexes = map[T]int32{i.values[0]: 0}
	}
	index, found := i.indexes[value]
	if !found && len(i.values) <= limit {
		index = int32(len(i.values))
		i.values, i.indexes[value] = append(i.values, value), index
	}
	return index
}

// Builder accumulates spans into a Graph. Its memory is bounded whatever the number of spans. It is
// not safe for concurrent use.
type Builder struct {
	spill        SpillFile
	spillSize    int64
	partitions   [partitionCount]partition
	pendingCount int
	pendingLimit int

	endpoints  interner[endpoint]
	operations interner[string]
	// services holds the endpoints that reported a span as a service.
	services map[int32]bool
	// applications maps the endpoint of a sidecar to those of the applications beside which it was seen.
	applications map[int32]map[int32]bool
	edges        map[[2]int32]*Edge
	sampler      sampler
	// listedEdges holds the rows of edge lists.
	listedEdges []listedEdge

	spanCount, traceCount int64
	firstStart, lastEnd   int64
	anomalies             map[string]int64
	// err is the first exceeded limit or spill failure.
	err error
}

// NewBuilder returns an empty builder. With a spill file, the spans of a trace may be any distance
// apart in the input. With nil, which suits a live stream, a trace is assembled once about half a
// million spans have followed its last span.
func NewBuilder(spill SpillFile) *Builder {
	return &Builder{
		spill: spill, pendingLimit: maxPendingSpanCount, sampler: newSampler(),
		services: map[int32]bool{}, applications: map[int32]map[int32]bool{}, edges: map[[2]int32]*Edge{}, anomalies: map[string]int64{},
	}
}

func (b *Builder) internEndpoint(value endpoint) int32 {
	if value == (endpoint{}) {
		return 0
	}
	if length := max(len(value.name), len(value.system), len(value.host), len(value.port), len(value.namespace), len(value.scope)); length > maxNameLength {
		b.err = cmp.Or(b.err, fmt.Errorf("a service or store has a name of %d bytes, the limit is %d", length, maxNameLength))
		return 0
	}
	if value.kind == KindService && value.name == "" {
		// Outside hosts are unbounded, and must leave room for the estate's own nodes.
		return b.endpoints.internValue(value, maxEndpointCount/2)
	}
	index := b.endpoints.internValue(value, maxEndpointCount)
	if index == 0 {
		b.err = cmp.Or(b.err, fmt.Errorf("the traces name more than %d services and stores", maxEndpointCount))
	}
	return index
}

func (b *Builder) addSpan(s *span) {
	b.spanCount++
	if s.traceID == 0 || s.id == 0 {
		b.anomalies["spans without a trace id or span id (skipped)"]++
		return
	}
	if s.start <= 0 {
		b.anomalies["spans without a timestamp (treated as sequential)"]++
	} else {
		b.firstStart, b.lastEnd = min(cmp.Or(b.firstStart, s.start), s.start), max(b.lastEnd, s.start, s.end)
	}
	if s.kind == spanUnspecified {
		var isValid bool
		s.kind, isValid = parseSpanKind(s.values[attributeKind])
		if !isValid {
			b.anomalies["spans of an unknown kind (treated as internal)"]++
		}
	}
	s.normalizeMessagingKind()
	role := s.getProxyRole()
	if role == proxyInbound { // Linkerd also records a client span, for the hop to the application.
		s.kind = spanServer
	}
	service, peer := s.getService(role), s.getPeer()
	if strings.HasPrefix(service.name, unknownService) && len(service.name) <= maxNameLength {
		b.anomalies["spans without a service name (named "+service.name+")"]++
	}
	added := record{
		TraceID: s.traceID, ID: s.id, ParentID: s.parentID, Start: max(0, s.start), End: max(0, s.start, s.end),
		Service: b.internEndpoint(service), Peer: b.internEndpoint(peer), Proxy: role,
		ByteCount: s.getByteCount(), AdjustedCount: s.getAdjustedCount(), Kind: s.kind, FollowsFrom: s.followsFrom, IsFailed: s.isFailed(),
	}
	if s.kind != spanClient || s.parentID == 0 {
		if operation := s.getOperation(); len(operation) <= maxNameLength {
			added.Operation = b.operations.internValue(operation, maxOperationCount)
		}
	}
	if b.err != nil {
		return
	}
	target := &b.partitions[s.traceID%partitionCount]
	target.records = append(target.records, added)
	b.pendingCount++
	if b.pendingCount >= b.pendingLimit {
		b.releasePendingSpans()
	}
}

func (b *Builder) releasePendingSpans() {
	b.pendingCount = 0
	for index := range b.partitions {
		part := &b.partitions[index]
		if b.spill == nil {
			part.records = b.assembleIdleTraces(part.records)
		} else if len(part.records) > 0 && b.err == nil {
			if err := binary.Write(b.spill, binary.LittleEndian, part.records); err != nil {
				b.err = fmt.Errorf("writing the spill file: %w", err)
			}
			part.extents = append(part.extents, extent{b.spillSize, len(part.records)})
			b.spillSize += int64(binary.Size(part.records))
			part.records = part.records[:0]
		}
		b.pendingCount += len(part.records)
	}
}

// assembleIdleTraces assembles the traces with no span in the newer half of records and returns the
// rest. If that would free less than a quarter, it assembles every trace.
func (b *Builder) assembleIdleTraces(records []record) []record {
	active := map[uint64]bool{}
	for _, recent := range records[len(records)/2:] {
		active[recent.TraceID] = true
	}
	idle := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return active[r.TraceID] })
	if len(idle) < len(records)/4 {
		b.assembleTraces(records)
		return records[:0]
	}
	b.assembleTraces(idle)
	return slices.DeleteFunc(records, func(r record) bool { return !active[r.TraceID] })
}

// Build assembles every pending trace and returns the graph of all spans so far. More spans may be
// added afterwards. A call to an untraced host becomes an edge if the host is named after a traced
// service, or if inv, which may be nil, has its name or address.
func (b *Builder) Build(inv *inventory.Inventory) (*Graph, error) {
	for index := range b.partitions {
		records := b.partitions[index].records
		for _, stored := range b.partitions[index].extents {
			records = append(records, make([]record, stored.recordCount)...)
			section := io.NewSectionReader(b.spill, stored.offset, b.spillSize-stored.offset)
			if err := binary.Read(section, binary.LittleEndian, records[len(records)-stored.recordCount:]); err != nil {
				b.err = cmp.Or(b.err, fmt.Errorf("reading the spill file: %w", err))
			}
		}
		if b.err == nil {
			b.assembleTraces(records)
		}
		b.partitions[index] = partition{}
	}
	b.pendingCount = 0
	if b.err != nil {
		return nil, b.err
	}
	if b.traceCount == 0 && len(b.listedEdges) == 0 {
		return nil, ErrNoSpans
	}
	inv = cmp.Or(inv, &inventory.Inventory{})
	graph := b.buildGraph(inv)
	b.addListedRoutes(graph, inv)
	return graph, nil
}
