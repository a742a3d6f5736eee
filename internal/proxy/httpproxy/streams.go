package httpproxy

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// defaultStreamDrainTimeout keeps a rollback of streams within the 30 s that every rollback has.
const defaultStreamDrainTimeout = 20 * time.Second

// streamTable holds the open WebSockets, gRPC streams and event streams that this proxy has steered.
type streamTable struct {
	mutex   sync.Mutex
	streams map[*call]*streamState
}

type streamState struct {
	site       domain.Site
	startDrain func()
	// isRemaining is set while a new call would go to the other site.
	isRemaining bool
	// drainTimer is non-nil while the stream is due to be closed.
	drainTimer *time.Timer
}

// addStream follows the routing of c, which site serves, until removeStream. Another call replaces site and startDrain.
func (p *Proxy) addStream(c *call, site domain.Site, startDrain func()) {
	p.streams.mutex.Lock()
	defer p.streams.mutex.Unlock()
	stream := cmp.Or(p.streams.streams[c], &streamState{})
	p.streams.streams[c], c.isStream = stream, true
	stream.site, stream.startDrain = site, startDrain
	p.reviewStreamLocked(c, stream)
}

func (t *streamTable) removeStream(c *call) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streams[c].cancelDrain()
	delete(t.streams, c)
}

// reviewStreams applies the current routing to every open stream.
func (p *Proxy) reviewStreams() {
	p.streams.mutex.Lock()
	defer p.streams.mutex.Unlock()
	for c, stream := range p.streams.streams {
		p.reviewStreamLocked(c, stream)
	}
}

func (p *Proxy) reviewStreamLocked(c *call, stream *streamState) {
	decision := p.state.Load().steering.SteerCall(c.steered)
	isSpillover := stream.site != c.decision.Site && decision.Site == c.decision.Site && decision.AllowsSpillover
	stream.isRemaining = decision.Site != stream.site && !isSpillover
	policy := cmp.Or(c.service.CloseStreams, inventory.CloseOnRollback)
	isDue := stream.isRemaining && (policy == inventory.CloseAlways || policy == inventory.CloseOnRollback && stream.site == p.inv.TargetSite)
	if !isDue {
		stream.cancelDrain()
	} else if stream.drainTimer == nil {
		// Short streams end by themselves in the first half, and the reconnections spread over the second.
		half := p.getMinDrainDelay()
		stream.drainTimer = time.AfterFunc(half+rand.N(half+1), func() {
			p.streams.mutex.Lock()
			defer p.streams.mutex.Unlock()
			stream.cancelDrain()
			stream.startDrain()
		})
	}
}

func (p *Proxy) getMinDrainDelay() time.Duration {
	return cmp.Or(p.configuration.Load().Routing.StreamDrainTimeout, defaultStreamDrainTimeout) / 2
}

func (s *streamState) cancelDrain() {
	if s.drainTimer != nil {
		s.drainTimer.Stop()
		s.drainTimer = nil
	}
}

// countRemainingStreams maps a batch to its streams that a new call would not follow.
func (t *streamTable) countRemainingStreams() map[string]int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := map[string]int{}
	for c, stream := range t.streams {
		if stream.isRemaining && c.decision.Batch != "" {
			counts[c.decision.Batch]++
		}
	}
	return counts
}
