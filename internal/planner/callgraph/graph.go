package callgraph

import "time"

// NodeKind classifies a node.
type NodeKind string

// The node kinds.
const (
	KindService  NodeKind = "service"
	KindDatabase NodeKind = "database"
	KindCache    NodeKind = "cache"
	KindQueue    NodeKind = "queue"
)

// Node is a service or a store.
type Node struct {
	Name string   `json:"name"`
	Kind NodeKind `json:"kind"`
	// Instance is the system and address of a database or cache, where the spans give an address.
	// The nodes of one instance move together.
	Instance string `json:"instance,omitempty"`
}

// Edge totals the calls from one node to another.
type Edge struct {
	From      string `json:"from"`
	To        string `json:"to"`
	CallCount int64  `json:"call_count"`
	// SequentialCallCount sums, over the calls that From handled, the longest chain of
	// non-overlapping synchronous calls to To.
	SequentialCallCount int64 `json:"sequential_call_count"`
}

// Graph is the result of an import.
type Graph struct {
	SpanCount  int64  `json:"span_count"`
	TraceCount int64  `json:"trace_count"`
	Nodes      []Node `json:"nodes"`
	Edges      []Edge `json:"edges"`
	// Anomalies counts, by cause, the input that was skipped or repaired.
	Anomalies map[string]int64 `json:"anomalies,omitempty"`
	Routes    []Route          `json:"routes"`
	// Operations holds the names that Call.Operation indexes.
	Operations []string `json:"-"`
	// DurationSeconds is the time from the first span's start to the last span's end.
	DurationSeconds float64 `json:"duration_seconds"`
}

// Route is an entry point: the requests whose root is one operation of one service.
type Route struct {
	Service   string `json:"service"`
	Operation string `json:"operation"`
	// Background marks work that no client waits for, such as a queue consumer.
	Background bool `json:"background,omitempty"`
	// RequestCount is the number of requests, scaled by the sampling probability that spans declare.
	RequestCount float64 `json:"request_count"`
	// TraceCount is the number of requests that were traced.
	TraceCount int `json:"-"`
	// Trees is a uniform sample of the requests, with equal trees merged.
	Trees []Tree `json:"-"`
	// SampleCount is the number of requests in that sample.
	SampleCount int `json:"-"`
	// Durations holds the duration of the root span of each request in that sample that did not fail.
	Durations []time.Duration `json:"-"`
}

// GetName returns the service and the operation.
func (r Route) GetName() string {
	if r.Operation == "" {
		return r.Service
	}
	return r.Service + " " + r.Operation
}

// Tree is the call tree of a request.
type Tree struct {
	// Share is the fraction of the route's requests that have this tree.
	Share float64
	// Calls is in preorder. Siblings are in order of completion.
	Calls []Call
}

// Call is one request to a node.
type Call struct {
	// Node indexes Graph.Nodes, and Operation indexes Graph.Operations.
	Node, Operation int32
	// Size is the number of calls in the subtree, this one included.
	Size int32
	// PredecessorCount is the number of siblings that completed before this call started.
	PredecessorCount int32
	// ByteCount is the size of the request and the response, or 0 if the spans do not give it.
	ByteCount int32
	// Asynchronous marks a call that the caller does not wait for. It is a leaf: the work that it
	// starts is a background route.
	Asynchronous bool
}
