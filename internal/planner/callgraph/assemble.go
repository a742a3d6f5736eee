package callgraph

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	// roundingTolerance is the overlap, in nanoseconds, that microsecond timestamps can give to two
	// sequential calls.
	roundingTolerance = 2_000
	// waitTolerance is how long after its handler, in nanoseconds, a call may end and still count as
	// awaited. Some SDKs take start times from a millisecond clock.
	waitTolerance = 1_000_000
	// maxSharedIDCount limits the spans with one id that are compared as candidates for a parent.
	maxSharedIDCount = 64
	// maxTraceDepth limits the nesting of spans. A deeper span starts a tree of its own.
	maxTraceDepth = 10_000
)

// draftCall is a call under construction. Its interval is on the caller's clock wherever the caller
// recorded a client span.
type draftCall struct {
	Call
	start, end int64
	// successorRank orders siblings by the first call that waits for them.
	successorRank int
	children      []draftCall
}

// assembler turns the spans of one trace into call trees.
type assembler struct {
	*Builder
	// spans is sorted by span id.
	spans                   []record
	firstChild, nextSibling []int
	visited                 []bool
	adjustedCount           float32
	treeCount               uint64
	depth                   int
}

func (b *Builder) assembleTraces(records []record) {
	slices.SortFunc(records, func(x, y record) int {
		if x.TraceID != y.TraceID {
			return cmp.Compare(x.TraceID, y.TraceID)
		}
		return cmp.Or(cmp.Compare(x.ID, y.ID), cmp.Compare(x.Service, y.Service),
			cmp.Compare(y.Kind, x.Kind), cmp.Compare(y.Start, x.Start), cmp.Compare(y.End, x.End))
	})
	for len(records) > 0 {
		length := sort.Search(len(records), func(index int) bool { return records[index].TraceID != records[0].TraceID })
		b.traceCount++
		(&assembler{Builder: b, spans: b.removeDuplicates(records[:length])}).assembleTrace()
		records = records[length:]
	}
}

// removeDuplicates drops repeated spans, and the fragments that Zipkin reports under a span's id.
func (b *Builder) removeDuplicates(spans []record) []record {
	kept := spans[:1]
	for _, current := range spans[1:] {
		last := &kept[len(kept)-1]
		isRepeat := current.Kind == last.Kind && last.Start-current.Start <= roundingTolerance
		isFragment := current.Start == 0 && (current.Kind == last.Kind || current.Kind == spanUnspecified)
		if current.ID == last.ID && current.Service == last.Service && (isRepeat || isFragment) {
			b.anomalies["duplicate spans (counted once)"]++
		} else {
			kept = append(kept, current)
		}
	}
	return kept
}

// findSpan returns the index of the span with id that fits best as the parent of span child, or -1.
func (a *assembler) findSpan(id uint64, child int, accept func(*record) bool) int {
	best, bestScore := -1, -1
	first, _ := slices.BinarySearchFunc(a.spans, id, func(r record, id uint64) int { return cmp.Compare(r.ID, id) })
	for index := first; index < min(len(a.spans), first+maxSharedIDCount) && a.spans[index].ID == id; index++ {
		candidate, score := &a.spans[index], 0
		if candidate.Service == a.spans[child].Service {
			score += 4
		}
		if candidate.Kind == spanServer {
			score += 2
		}
		if candidate.Start <= a.spans[child].Start {
			score++
		}
		if index != child && score > bestScore && accept(candidate) {
			best, bestScore = index, score
		}
	}
	return best
}

func (a *assembler) findParent(child int) int {
	current := &a.spans[child]
	// In Zipkin, the two sides of a call may share one id.
	if current.Kind == spanServer || current.Kind == spanConsumer {
		if client := a.findSpan(current.ID, child, func(r *record) bool { return r.Kind == spanClient || r.Kind == spanProducer }); client >= 0 {
			return client
		}
	}
	if current.ParentID == 0 {
		return -1
	}
	if current.ParentID == current.ID {
		a.anomalies["spans that are their own parent (treated as roots)"]++
		return -1
	}
	parent := a.findSpan(current.ParentID, child, func(*record) bool { return true })
	if parent < 0 {
		a.anomalies["spans whose parent is missing (treated as roots)"]++
	}
	return parent
}

func (a *assembler) assembleTrace() {
	a.firstChild, a.nextSibling = slices.Repeat([]int{-1}, len(a.spans)), make([]int, len(a.spans))
	a.visited = make([]bool, len(a.spans))
	var roots []int
	for index := range a.spans {
		if parent := a.findParent(index); parent < 0 {
			roots = append(roots, index)
			a.adjustedCount = max(a.adjustedCount, a.spans[index].AdjustedCount)
		} else {
			a.nextSibling[index], a.firstChild[parent] = a.firstChild[parent], index
		}
	}
	for _, root := range roots {
		a.normalizeSpans(root)
		a.assembleTree(root, originClient)
	}
	for index := range a.spans {
		if !a.visited[index] {
			a.anomalies["spans in a parent cycle or nested too deeply (treated as roots)"]++
			a.assembleTree(index, originClient)
		}
	}
}

// assembleTree records the tree below span root as one request of its route.
func (a *assembler) assembleTree(root int, source origin) {
	current := &a.spans[root]
	if current.Kind == spanConsumer && source == originClient {
		source = originBackground
		if current.Peer != 0 {
			a.getEdge(current.Peer, current.Service).CallCount++
		}
	}
	calls := flattenCalls(nil, a.assembleCall(root))
	a.treeCount++
	key := routeKey{current.Service, current.Operation, source}
	duration := time.Duration(max(0, current.End-current.Start))
	a.sampler.addTree(key, sampledTree{current.TraceID * (2*a.treeCount - 1), max(1, a.adjustedCount), calls, duration, current.IsFailed})
}

// assembleCall returns the call that span handler serves, and counts the edges of its children.
func (a *assembler) assembleCall(handler int) draftCall {
	current := &a.spans[handler]
	a.services[current.Service] = true
	call := draftCall{Call: Call{Node: current.Service, Operation: current.Operation, ByteCount: current.ByteCount}, start: current.Start, end: current.End}
	a.collectCalls(&call, current, handler, false)
	orderSiblings(call.children)
	// Siblings are in order of completion, so the greedy chain is the longest.
	chainEnds := map[int32]int32{}
	for index, child := range call.children {
		edge := a.getEdge(call.Node, child.Node)
		edge.CallCount++
		if !child.Asynchronous && child.PredecessorCount >= chainEnds[child.Node] {
			edge.SequentialCallCount++
			chainEnds[child.Node] = int32(index + 1)
		}
	}
	return call
}

// collectCalls appends to caller the calls that span index and its descendants in the same service
// make. It reports whether it found any.
func (a *assembler) collectCalls(caller *draftCall, handler *record, index int, isDetached bool) bool {
	current := &a.spans[index]
	a.visited[index] = true
	a.depth++
	defer func() { a.depth-- }()
	isLate := current.Kind == spanClient && handler.Kind == spanServer && handler.End > handler.Start && current.End > handler.End+waitTolerance
	isDetached = isDetached || current != handler && (current.FollowsFrom || current.Kind == spanProducer || isLate)
	if current.Kind == spanServer {
		// After a redirect, a later request to the same service waits for its own calls.
		handler = current
	}
	if current.Kind == spanProducer && current.Peer != 0 {
		caller.children = append(caller.children, draftCall{Call: Call{Node: current.Peer, ByteCount: current.ByteCount, Asynchronous: true}})
	}
	hasCalls := false
	for child := a.firstChild[index]; child >= 0 && a.depth < maxTraceDepth; child = a.nextSibling[child] {
		switch {
		case a.visited[child]:
		case a.spans[child].Kind == spanConsumer && (current.Kind != spanConsumer || a.spans[child].Service != current.Service):
			a.addConsumer(caller, current, child)
		case a.spans[child].Service == current.Service:
			hasCalls = a.collectCalls(caller, handler, child, isDetached) || hasCalls
		default:
			hasCalls = true
			a.addRemoteCall(caller, index, child, isDetached)
		}
	}
	if current.Kind == spanProducer && current.Peer == 0 && a.firstChild[index] < 0 {
		a.anomalies["messages without a destination or a consumer (skipped)"]++
	}
	// The name and the address in a handler's own span describe the request that it serves.
	if peer := a.endpoints.values[current.Peer]; current == handler && current.Kind != spanClient && (peer.kind == KindService || peer.isInferred) {
		return hasCalls
	}
	// Only the innermost of nested client spans, such as an ORM's and a driver's, is a round trip.
	if hasCalls || current.Peer == 0 || a.endpoints.values[current.Peer].kind == KindQueue || current.Peer == current.Service {
		return hasCalls
	}
	caller.children = append(caller.children,
		draftCall{Call: Call{Node: current.Peer, ByteCount: current.ByteCount, Asynchronous: isDetached}, start: current.Start, end: current.End})
	return true
}

// addConsumer starts a background route at span consumer, which is a child of span parent.
func (a *assembler) addConsumer(caller *draftCall, parent *record, consumer int) {
	queue := a.spans[consumer].Peer
	if parent.Kind == spanProducer {
		queue = cmp.Or(parent.Peer, queue)
	}
	if service := a.spans[consumer].Service; queue != 0 {
		a.getEdge(queue, service).CallCount++
	} else if service != caller.Node {
		caller.children = append(caller.children, draftCall{Call: Call{Node: service, Asynchronous: true}})
	}
	a.assembleTree(consumer, originBackground)
}

// addRemoteCall appends the call that span child serves in another service than span parent.
func (a *assembler) addRemoteCall(caller *draftCall, parent, child int, isDetached bool) {
	client, server := &a.spans[parent], &a.spans[child]
	call := draftCall{Call: Call{Node: server.Service}, start: server.Start, end: server.End}
	switch store := a.findPseudoService(child); {
	case store != 0:
		a.visited[child], call.Node, call.Asynchronous = true, store, isDetached
	case client.Kind == spanProducer:
		a.addConsumer(caller, client, child)
		return
	case isDetached || server.FollowsFrom:
		call.Asynchronous = true
		a.assembleTree(child, originBackground)
	default:
		call = a.assembleCall(child)
	}
	if client.Kind == spanClient && client.Start != 0 && a.firstChild[parent] == child && a.nextSibling[child] < 0 {
		call.start, call.end, call.ByteCount = client.Start, client.End, max(call.ByteCount, client.ByteCount)
	}
	caller.children = append(caller.children, call)
}

// findPseudoService returns the store for which the service name of span index stands, or 0. Some
// callers report a store's spans as client spans of such a service, with no address.
func (a *assembler) findPseudoService(index int) int32 {
	peer, service := a.endpoints.values[a.spans[index].Peer], a.endpoints.values[a.spans[index].Service].name
	if a.firstChild[index] >= 0 || peer.host != "" || cmp.Or(peer.name, service) != service || peer.kind == "" || peer.kind == KindQueue {
		return 0
	}
	peer.name, peer.scope = service, ""
	if peer.kind == KindService {
		peer = endpoint{name: service}
		peer.system, _, _ = strings.Cut(strings.ToLower(peer.name), "-")
		peer.kind = knownStores[peer.system].kind
		if peer.kind == "" {
			return 0
		}
	}
	return a.internEndpoint(peer)
}

func (b *Builder) getEdge(from, to int32) *Edge {
	edge := b.edges[[2]int32{from, to}]
	if edge == nil {
		edge = &Edge{}
		if len(b.edges) >= maxEdgeCount {
			b.err = cmp.Or(b.err, fmt.Errorf("the traces have more than %d edges", maxEdgeCount))
			return edge
		}
		b.edges[[2]int32{from, to}] = edge
	}
	return edge
}

// orderSiblings sorts calls by completion and sets their predecessor counts. Calls that no later
// call tells apart are sorted by node, so that requests that differ only in timing get equal trees.
func orderSiblings(calls []draftCall) {
	spreadTruncatedStarts(calls)
	for index := range calls {
		if call := &calls[index]; call.start == 0 || call.Asynchronous {
			call.start, call.end = 0, 0
		} else {
			call.end = max(call.start+1, call.end-roundingTolerance)
		}
	}
	slices.SortStableFunc(calls, func(x, y draftCall) int { return cmp.Compare(x.end, y.end) })
	for index := range calls {
		count := sort.Search(index, func(earlier int) bool { return calls[earlier].end > calls[index].start })
		calls[index].PredecessorCount = int32(count)
		calls[count].successorRank = 1
	}
	for index := 1; index < len(calls); index++ {
		calls[index].successorRank += calls[index-1].successorRank
	}
	slices.SortStableFunc(calls, func(x, y draftCall) int {
		return cmp.Or(cmp.Compare(x.successorRank, y.successorRank), cmp.Compare(x.PredecessorCount, y.PredecessorCount), cmp.Compare(x.Node, y.Node))
	})
}

// spreadTruncatedStarts handles an SDK that truncates start times to a millisecond, but measures durations exactly. A call that
// can have started after the end of the previous one is moved there, since too many sequential calls are the safer error.
func spreadTruncatedStarts(calls []draftCall) {
	const resolution = int64(time.Millisecond)
	if slices.ContainsFunc(calls, func(call draftCall) bool { return !call.Asynchronous && call.start%resolution != 0 }) {
		return
	}
	slices.SortStableFunc(calls, func(x, y draftCall) int { return cmp.Or(cmp.Compare(x.start, y.start), cmp.Compare(x.end, y.end)) })
	var previousEnd int64
	for index := range calls {
		call := &calls[index]
		if call.Asynchronous || call.start == 0 {
			continue
		}
		if delay := previousEnd - call.start; delay > 0 && delay < resolution {
			call.start, call.end = call.start+delay, call.end+delay
		}
		previousEnd = call.end
	}
}

func flattenCalls(calls []Call, root draftCall) []Call {
	position := len(calls)
	calls = append(calls, root.Call)
	for _, child := range root.children {
		calls = flattenCalls(calls, child)
	}
	calls[position].Size = int32(len(calls) - position)
	return calls
}
