package httpproxy

import (
	"net/http"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/proxy/fallback"
)

// A window closes once it has both this age and this many calls at the target site. A report holds
// the open window and the one before, so that old calls cannot hide a new regression.
const (
	minWindowAge       = 30 * time.Second
	minWindowCallCount = 500
)

// The first unpinned operations that a proxy sees get strata of their own, up to these numbers. Clients choose the paths.
const (
	maxOperationsPerStratum = 16
	maxOperationsPerBatch   = 128
)

// stratumKey identifies comparable calls. Its zero value is api.EntryStratum.
type stratumKey struct {
	service                    string
	isRead, isTunnel, isPinned bool
	// operation is that of the affinity rule.
	operation string
}

func (k stratumKey) String() string {
	if k.service == "" {
		return api.EntryStratum
	}
	if k.operation != "" {
		return api.PinnedStratumPrefix + k.service + " " + k.operation
	}
	name := "writes to " + k.service
	if k.isRead {
		name = "reads from " + k.service
	} else if k.isTunnel {
		name = "connections to " + k.service
	}
	if k.isPinned {
		return api.PinnedStratumPrefix + name
	}
	return name
}

type stratumWindows struct {
	open, closed api.Stratum
	openedAt     time.Time
	// operations divides the unpinned reads or writes of a service by the name of their operation.
	operations map[string]*stratumWindows
}

// strataCounters holds the recent calls to the services of one batch under one routing version.
type strataCounters struct {
	mutex          sync.Mutex
	windows        map[stratumKey]*stratumWindows
	operationCount int
	// warmUpEnd is set by the first call.
	warmUpEnd time.Time
}

func buildStratumKey(c *call, method string) stratumKey {
	return stratumKey{
		service: c.service.Name, operation: c.decision.Rule.Operation, isTunnel: c.isTunnel,
		isRead: method == http.MethodGet || method == http.MethodHead, isPinned: c.decision.Resource != "",
	}
}

// hasJudgedLatency omits inner calls. One that a client waits for delays an entering one too, and any other has no latency budget.
func (c *call) hasJudgedLatency() bool { return c.decision.EntersBatch && !c.service.IsAsynchronous }

func (s *strataCounters) recordCall(c *call, method string, isAtTarget bool, outcome api.Outcome, latency time.Duration) {
	key := buildStratumKey(c, method)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startedAt := c.responseTime.Add(-latency)
	if s.windows == nil {
		s.windows, s.warmUpEnd = map[stratumKey]*stratumWindows{}, startedAt.Add(api.WarmUpPeriod)
	}
	if !c.hasJudgedLatency() {
		latency = api.UnjudgedLatency
	}
	s.getSampleLocked(key, isAtTarget, startedAt).RecordCall(outcome, latency)
	if c.breakerRole != roleNone && !isAtTarget && !c.isShed && fallback.FindFailureKind(outcome) == fallback.NoFailure {
		s.windows[key].open.FallbackCount++
	}
	if c.decision.EntersBatch && !key.isPinned {
		s.getSampleLocked(stratumKey{}, isAtTarget, startedAt).RecordCall(outcome, latency)
	}
	if key.isPinned || key.isTunnel {
		return
	}
	if windows := s.findOperationLocked(s.windows[key], method, c.steered.Path); windows != nil {
		windows.getSample(isAtTarget, startedAt, s.warmUpEnd).RecordCall(outcome, api.UnjudgedLatency)
	}
}

// findOperationLocked returns nil for a new operation that exceeds a limit.
func (s *strataCounters) findOperationLocked(parent *stratumWindows, method, path string) *stratumWindows {
	var buffer [maxOperationNameLength]byte
	name := appendOperationName(buffer[:0], method, path)
	windows := parent.operations[string(name)]
	if windows == nil && len(parent.operations) < maxOperationsPerStratum && s.operationCount < maxOperationsPerBatch {
		windows = &stratumWindows{openedAt: parent.openedAt}
		parent.operations[string(name)] = windows
		s.operationCount++
	}
	return windows
}

func (s *strataCounters) getSampleLocked(key stratumKey, isAtTarget bool, startedAt time.Time) *api.CallSample {
	windows := s.windows[key]
	if windows == nil {
		windows = &stratumWindows{openedAt: startedAt, operations: map[string]*stratumWindows{}}
		s.windows[key] = windows
	}
	return windows.getSample(isAtTarget, startedAt, s.warmUpEnd)
}

func (w *stratumWindows) getSample(isAtTarget bool, startedAt, warmUpEnd time.Time) *api.CallSample {
	if w.open.Target.CallCount >= minWindowCallCount && startedAt.Sub(w.openedAt) >= minWindowAge {
		w.closed, w.open, w.openedAt = w.open, api.Stratum{}, startedAt
	}
	switch {
	case !isAtTarget:
		return &w.open.Source
	case startedAt.Before(warmUpEnd):
		return &w.open.WarmUp
	default:
		return &w.open.Target
	}
}

func (w *stratumWindows) addTo(strata api.Strata, name string) {
	strata.AddStratum(name, w.closed)
	strata.AddStratum(name, w.open)
}

func (s *strataCounters) buildStrata() api.Strata {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	strata := api.Strata{}
	for key, windows := range s.windows {
		windows.addTo(strata, key.String())
		for name, operation := range windows.operations {
			operation.addTo(strata, api.OperationStratumPrefix+key.service+" "+name)
		}
	}
	return strata
}
