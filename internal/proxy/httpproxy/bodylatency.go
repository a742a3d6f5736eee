package httpproxy

import (
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// maxProfileCount limits the operations of one service that have their own bodyProfile. As many more profiles cover
	// the others by the first segment of their path, and the rest share one.
	maxProfileCount = 256
	// An operation streams if over maxLongShare of its bodies last for api.OverdueAge. The analysis tolerates that share of slow calls.
	maxLongShare = 0.05
	// A profile's counts are halved at maxProfileCallCount, so that it follows a change of the service.
	maxProfileCallCount = 1000
)

// bodyProfile counts the source site's responses of unknown length to one operation.
type bodyProfile struct{ callCount, longCount float64 }

// bodyProfileTable tells a late body from a stream or a long poll, which look alike at the target site, by what the
// source site does for the same operation.
type bodyProfileTable struct {
	mutex    sync.Mutex
	profiles map[string]*bodyProfile
}

// appendProfileName distinguishes the variants of an operation, such as "?watch=1", by the keys of the query and the type of the response.
func appendProfileName(name []byte, c *call, path string) []byte {
	name = appendOperationName(name, c.steered.Method, path)
	for parameter := range strings.SplitSeq(c.request.URL.RawQuery, "&") {
		if key, _, _ := strings.Cut(parameter, "="); len(name)+len(key) < maxOperationNameLength && !isIdentifier(key) {
			name = append(append(name, ' '), key...)
		}
	}
	mediaType, _, _ := strings.Cut(c.response.Header.Get("Content-Type"), ";")
	return append(append(name, ' '), mediaType[:min(len(mediaType), maxOperationNameLength/2)]...)
}

// classifyBody adds the body of c to the profile of its operation if isReference, and reports whether that operation's bodies are known to end soon.
func (t *bodyProfileTable) classifyBody(c *call, isReference bool) (isFinite bool) {
	var buffer [2 * maxOperationNameLength]byte
	name := appendProfileName(buffer[:0], c, c.steered.Path)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	profile := t.profiles[string(name)]
	if profile == nil && len(t.profiles) >= maxProfileCount {
		firstSegment, _, _ := strings.Cut(strings.TrimPrefix(c.steered.Path, "/"), "/")
		name = append(appendProfileName(buffer[:0], c, firstSegment), '*')
		profile = t.profiles[string(name)]
	}
	if profile == nil && len(t.profiles) >= 2*maxProfileCount {
		name, profile = nil, t.profiles[""]
	}
	if isReference {
		if profile == nil {
			profile = &bodyProfile{}
			t.profiles[string(name)] = profile
		}
		profile.recordBody(c.bodyWaitTime)
	}
	return profile != nil && profile.longCount <= maxLongShare*profile.callCount
}

func (p *bodyProfile) recordBody(waitTime time.Duration) {
	if p.callCount >= maxProfileCallCount {
		p.callCount, p.longCount = p.callCount/2, p.longCount/2
	}
	p.callCount++
	if waitTime >= api.OverdueAge {
		p.longCount++
	}
}

// getBodyLatency returns the part of the latency of c that follows its response head.
func (p *Proxy) getBodyLatency(c *call, outcome api.Outcome) time.Duration {
	if c.bodyWaitTime == 0 || hasContentType(c.response.Header, eventStreamType) {
		return 0
	}
	// A server that states a length has its whole answer, so it is not waiting for an event.
	if c.response.ContentLength >= 0 {
		return c.bodyWaitTime
	}
	// A stream that is refused, or left at once, says nothing about the length of the others.
	isReference := c.servingSite == p.inv.SourceSite && (outcome == api.OutcomeSuccess || c.bodyWaitTime >= api.OverdueAge)
	if c.service.bodyProfiles.classifyBody(c, isReference) {
		return c.bodyWaitTime
	}
	return 0
}
