package intake

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"siteshift.example/siteshift/api"
)

const (
	defaultWindowDuration = time.Hour
	// A window expires in bucketCount parts, each with these limits.
	bucketCount        = 8
	maxBucketByteCount = 8 << 20
	maxBucketEdgeCount = 1 << 16
	// spanOverhead is the memory of a stored span beyond its text, with the slack of its slice.
	spanOverhead   = 64
	chunkSpanCount = 4096
	// levelCount exceeds every result of getTraceLevel.
	levelCount = 65
)

// getTraceLevel returns the highest sampling level that keeps the trace.
func getTraceLevel(traceID []byte) int { return bits.LeadingZeros64(xxhash.Sum64(traceID)) }

type storedSpan struct {
	api.EncodedSpan
	level int
	// receivedAfter counts from Window.createdAt.
	receivedAfter time.Duration
}

func (s storedSpan) getSize() int { return len(s.Service) + len(s.Data) + spanOverhead }

type edgeKey struct{ from, to string }

type bucket struct {
	startedAt        time.Time
	level, byteCount int
	// spans is only appended to or replaced, so a reader may use it without the mutex.
	spans []storedSpan
	edges map[edgeKey]int64
}

// Window is one node's recent traffic. It is safe for concurrent use.
type Window struct {
	nodeName  string
	createdAt time.Time
	mutex     sync.Mutex
	duration  time.Duration
	buckets   []*bucket
}

// NewWindow returns an empty window. A duration of 0 means one hour.
func NewWindow(nodeName string, duration time.Duration) *Window {
	return &Window{nodeName: nodeName, duration: cmp.Or(duration, defaultWindowDuration), createdAt: time.Now()}
}

// GetDuration returns the time for which the window keeps traffic.
func (w *Window) GetDuration() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.duration
}

// SetDuration replaces the duration of NewWindow. The window keeps the traffic that is recent enough.
func (w *Window) SetDuration(duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.duration = cmp.Or(duration, defaultWindowDuration)
}

// rotateBucketsLocked drops the expired buckets and returns the current one.
func (w *Window) rotateBucketsLocked() *bucket {
	w.buckets = slices.DeleteFunc(w.buckets, func(b *bucket) bool { return time.Since(b.startedAt) >= w.duration })
	if len(w.buckets) == 0 || time.Since(w.buckets[len(w.buckets)-1].startedAt) > w.duration/bucketCount {
		w.buckets = append(w.buckets, &bucket{startedAt: time.Now(), edges: map[edgeKey]int64{}})
	}
	return w.buckets[len(w.buckets)-1]
}

// addSpan halves the current bucket's sample whenever that is full.
func (w *Window) addSpan(span storedSpan) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := w.rotateBucketsLocked()
	if span.level < current.level {
		return
	}
	span.receivedAfter = time.Since(w.createdAt)
	current.spans, current.byteCount = append(current.spans, span), current.byteCount+span.getSize()
	for current.byteCount > maxBucketByteCount {
		current.level++
		current.spans = slices.DeleteFunc(slices.Clone(current.spans), func(stored storedSpan) bool {
			if stored.level < current.level {
				current.byteCount -= stored.getSize()
			}
			return stored.level < current.level
		})
	}
}

// AddEdges adds the calls that a proxy has counted since its last report.
func (w *Window) AddEdges(edges []api.EdgeCount) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	counts := w.rotateBucketsLocked().edges
	for _, edge := range edges {
		if key := (edgeKey{edge.From, edge.To}); len(counts) < maxBucketEdgeCount || counts[key] > 0 {
			counts[key] += edge.CallCount
		}
	}
}

// StreamTraffic serves rpc.ReadTraffic.
func (w *Window) StreamTraffic(_ context.Context, request *api.ReadTrafficRequest, send func(*api.TrafficChunk) error) error {
	chunk := api.TrafficChunk{Node: w.nodeName}
	var parts [][]storedSpan
	w.mutex.Lock()
	w.rotateBucketsLocked()
	for _, current := range w.buckets {
		if request.MaxAge > 0 {
			firstIndex, _ := slices.BinarySearchFunc(current.spans, time.Since(w.createdAt)-request.MaxAge, func(span storedSpan, limit time.Duration) int {
				return cmp.Compare(span.receivedAfter, limit)
			})
			if firstIndex < len(current.spans) {
				parts, chunk.SamplingLevel = append(parts, current.spans[firstIndex:]), max(chunk.SamplingLevel, current.level)
			}
			continue
		}
		parts, chunk.SamplingLevel = append(parts, current.spans), max(chunk.SamplingLevel, current.level)
		for key, count := range current.edges {
			chunk.Edges = append(chunk.Edges, api.EdgeCount{From: key.from, To: key.to, CallCount: count})
		}
	}
	w.mutex.Unlock()
	spans := slices.Concat(parts...)
	var byteCounts [levelCount]int
	for _, span := range spans {
		byteCounts[span.level] += span.getSize()
	}
	for level, total := levelCount-1, 0; level >= chunk.SamplingLevel; level-- {
		total += byteCounts[level]
		if total > request.MaxByteCount {
			chunk.SamplingLevel = level + 1
		}
	}
	for _, span := range spans {
		if span.level >= chunk.SamplingLevel {
			chunk.Spans = append(chunk.Spans, span.EncodedSpan)
		}
		if len(chunk.Spans) == chunkSpanCount {
			if err := send(&chunk); err != nil {
				return err
			}
			chunk.Spans, chunk.Edges = nil, nil
		}
	}
	return send(&chunk)
}
