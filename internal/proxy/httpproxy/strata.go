package httpproxy

import (
	"net/http"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
)

// A window closes once it has both this age and this many calls at the target site. A report holds
// the open window and the one before, so that old calls cannot hide a new regression.
const (
	minWindowAge       = 30 * time.Second
	minWindowCallCount = 500
)

// stratumKey identifies comparable calls. Its zero value is api.EntryStratum.
type stratumKey struct {
	service          string
	isRead, isPinned bool
}

func (k stratumKey) String() string {
	if k.service == "" {
		return api.EntryStratum
	}
	name := "writes to " + k.service
	if k.isRead {
		name = "reads from " + k.service
	}
	if k.isPinned {
		return "pinned " + name
	}
	return name
}

type stratumWindows struct {
	open, closed api.Stratum
	openedAt     time.Time
}

// strataCounters holds the recent calls to the services of one batch under one routing version.
type strataCounters struct {
	mutex   sync.Mutex
	windows map[stratumKey]*stratumWindows
	// warmUpEnd is set by the first call.
	warmUpEnd time.Time
}

func (s *strataCounters) recordCall(c *call, method string, isAtTarget, isError bool, latency time.Duration) {
	key := stratumKey{service: c.service.Name, isRead: method == http.MethodGet || method == http.MethodHead, isPinned: c.decision.Resource != ""}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startedAt := c.responseTime.Add(-latency)
	if s.windows == nil {
		s.windows, s.warmUpEnd = map[stratumKey]*stratumWindows{}, startedAt.Add(api.WarmUpPeriod)
	}
	// An inner call that a client waits for delays an entering one too. Any other has no latency budget.
	if !c.decision.EntersBatch || c.service.IsAsynchronous {
		latency = api.UnjudgedLatency
	}
	s.getSampleLocked(key, isAtTarget, startedAt).RecordCall(isError, latency)
	if c.decision.EntersBatch && !key.isPinned {
		s.getSampleLocked(stratumKey{}, isAtTarget, startedAt).RecordCall(isError, latency)
	}
}

func (s *strataCounters) getSampleLocked(key stratumKey, isAtTarget bool, startedAt time.Time) *api.CallSample {
	windows := s.windows[key]
	switch {
	case windows == nil:
		windows = &stratumWindows{openedAt: startedAt}
		s.windows[key] = windows
	case windows.open.Target.CallCount >= minWindowCallCount && startedAt.Sub(windows.openedAt) >= minWindowAge:
		*windows = stratumWindows{closed: windows.open, openedAt: startedAt}
	}
	switch {
	case !isAtTarget:
		return &windows.open.Source
	case startedAt.Before(s.warmUpEnd):
		return &windows.open.WarmUp
	default:
		return &windows.open.Target
	}
}

func (s *strataCounters) buildStrata() api.Strata {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	strata := api.Strata{}
	for key, windows := range s.windows {
		strata.AddStratum(key.String(), windows.closed)
		strata.AddStratum(key.String(), windows.open)
	}
	return strata
}
