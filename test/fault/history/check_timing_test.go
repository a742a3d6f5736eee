package history

import (
	"testing"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	northProxy = "north-proxy"
	ridgeProxy = "ridge-proxy"
	// operationInterval is the time from the end of a client's operation to the start of its next one.
	operationInterval = 50 * time.Millisecond
)

// buildBusyHistory returns a minute with one rollback, in which north acknowledges one client's writes without a gap.
func buildBusyHistory(faults []Fault) *History {
	h := &History{
		Duration: time.Minute, ListsAllFaults: true, SourceSite: "north", Faults: faults,
		ProxySites:  map[string]domain.Site{northProxy: "north", ridgeProxy: "ridge"},
		FinalStates: map[string]FinalState{"db": {IsRedis: true, Lists: map[int64][]int64{}}},
		Commands:    []Command{{Interval: Interval{time.Second, 20 * time.Second}, Command: api.Command{Kind: api.CommandRollback, Batch: "first"}, RoutedAt: 2 * time.Second}},
	}
	addClient(h, Operation{Resource: "db", Kind: KindAppend, Address: northProxy + ":1"}, func(*Operation) {})
	return h
}

// addClient repeats template until the end of h. Each append has a list of its own.
func addClient(h *History, template Operation, edit func(*Operation)) {
	template.Client, template.Outcome = len(h.Operations), OutcomeOK
	for start := time.Duration(0); start < h.Duration; {
		o := template
		o.Interval, o.Key, o.Value = Interval{start, start + time.Millisecond}, int64(len(h.Operations)), int64(len(h.Operations))
		edit(&o)
		if o.Kind == KindAppend && isAcknowledged(&o) {
			o.List = []int64{o.Value}
			h.FinalStates["db"].Lists[o.Key] = o.List
		}
		h.Operations, start = append(h.Operations, o), o.End+operationInterval
	}
}

func TestCheckerJudgesEachSession(t *testing.T) {
	window := Interval{3 * time.Second, 9 * time.Second}
	holdUntil := func(end time.Duration) func(*Operation) {
		return func(o *Operation) {
			if o.overlaps(window) {
				o.End = max(o.End, end)
			}
		}
	}
	failWith := func(text string) func(*Operation) {
		return func(o *Operation) {
			if o.overlaps(window) {
				o.Outcome, o.Error = OutcomeFailed, text
			}
		}
	}
	hold, stalled := holdUntil(window.End), []Rule{RuleSessionStall}
	for name, example := range map[string]struct {
		host     string
		edit     func(*Operation)
		fault    Fault
		expected []Rule
	}{
		"held for 4 s":                     {northProxy, holdUntil(7 * time.Second), Fault{}, nil},
		"held for 6 s":                     {northProxy, hold, Fault{}, stalled},
		"refused for 6 s":                  {northProxy, failWith(codeCannotConnectNow), Fault{}, stalled},
		"cancelled by itself for 6 s":      {northProxy, failWith(canceledErrorText), Fault{}, nil},
		"held by its own paused proxy":     {ridgeProxy, hold, Fault{ProxyHosts: []string{ridgeProxy}}, nil},
		"held while another proxy is down": {northProxy, hold, Fault{ProxyHosts: []string{ridgeProxy}}, stalled},
		"cut off from the owner":           {ridgeProxy, hold, Fault{CutsLink: true}, nil},
		"held at the owner during a cut":   {northProxy, hold, Fault{CutsLink: true}, stalled},
		"its whole proxy is held":          {ridgeProxy, hold, Fault{}, []Rule{RuleStall, RuleSessionStall}},
	} {
		t.Run(name, func(t *testing.T) {
			example.fault.Interval = window
			h := buildBusyHistory([]Fault{example.fault})
			addClient(h, Operation{Resource: "db", Kind: KindAppend, Address: example.host + ":1"}, example.edit)
			requireBrokenRules(t, h, example.expected)
			h.Overloads = []Interval{window}
			requireBrokenRules(t, h, example.expected)
		})
	}
}

func TestShortHoldsOfOneCommandAddUp(t *testing.T) {
	const holdDuration = 200 * time.Millisecond
	for holdCount, expected := range map[int][]Rule{24: nil, 26: {RuleSessionStall}} {
		h := buildBusyHistory(nil)
		var holds []Interval
		addClient(h, Operation{Resource: "db", Kind: KindAppend, Address: northProxy + ":1"}, func(o *Operation) {
			if o.Start > h.Commands[0].Start && len(holds) < holdCount {
				o.End = o.Start + holdDuration
				holds = append(holds, o.Interval)
			}
		})
		h.Holds = map[string][]Interval{"db": holds}
		requireBrokenRules(t, h, expected)
		h.Overloads = holds[:2]
		requireBrokenRules(t, h, nil)
	}
}

func TestCheckerJudgesRollbacksByTheirRequests(t *testing.T) {
	const late = 35 * time.Second
	serveAtTargetUntil := func(end time.Duration) func(*Operation) {
		return func(o *Operation) {
			if o.Start < end {
				o.Server = "ridge"
			}
		}
	}
	failUntilLate := func(o *Operation) {
		if o.Start < late {
			o.Outcome = OutcomeFailed
		}
	}
	returnToTarget := func(o *Operation) {
		if o.Start > late {
			o.Server = "ridge"
		}
	}
	tooSlow := []Rule{RuleRouting}
	for name, example := range map[string]struct {
		kind        Kind
		edit        func(*Operation)
		fault       Fault
		nextCommand api.CommandKind
		expected    []Rule
	}{
		"before the acknowledgement":     {KindRequest, serveAtTargetUntil(2 * time.Second), Fault{}, "", nil},
		"after the acknowledgement":      {KindRequest, serveAtTargetUntil(3 * time.Second), Fault{}, "", []Rule{RuleStaleRouting}},
		"pinned, in time":                {KindPinnedRequest, serveAtTargetUntil(29 * time.Second), Fault{}, "", nil},
		"pinned, late":                   {KindPinnedRequest, serveAtTargetUntil(late), Fault{}, "", tooSlow},
		"pinned, never":                  {KindPinnedRequest, serveAtTargetUntil(never), Fault{}, "", tooSlow},
		"pinned, in time after a cut":    {KindPinnedRequest, serveAtTargetUntil(late), Fault{CutsLink: true}, "", nil},
		"pinned, never after a cut":      {KindPinnedRequest, serveAtTargetUntil(never), Fault{CutsLink: true}, "", tooSlow},
		"errors during a cut":            {KindRequest, failUntilLate, Fault{CutsLink: true}, "", tooSlow},
		"its own proxy is down":          {KindRequest, failUntilLate, Fault{ExemptsRouting: true, ProxyHosts: []string{northProxy}}, "", nil},
		"another proxy is down":          {KindRequest, failUntilLate, Fault{ExemptsRouting: true, ProxyHosts: []string{ridgeProxy}}, "", tooSlow},
		"the other site has no store":    {KindRequest, failUntilLate, Fault{ExemptsRouting: true, StoreSites: []domain.Site{"ridge"}}, "", tooSlow},
		"at the target again":            {KindRequest, returnToTarget, Fault{}, "", []Rule{RuleStaleRouting}},
		"at the target by a new advance": {KindRequest, returnToTarget, Fault{}, api.CommandAdvance, nil},
	} {
		t.Run(name, func(t *testing.T) {
			example.fault.HealedAt, example.fault.End = 10*time.Second, never
			h := buildBusyHistory([]Fault{example.fault})
			h.Commands = append(h.Commands, Command{Interval: Interval{late, late}, Command: api.Command{Kind: example.nextCommand, Batch: "first"}})
			addClient(h, Operation{Resource: "first", Kind: example.kind, Address: northProxy + ":2", Server: "north"}, example.edit)
			requireBrokenRules(t, h, example.expected)
		})
	}
}

func TestAReadAtAnExemptProxyDoesNotJoinTwoRefusals(t *testing.T) {
	for readProxy, expected := range map[string][]Rule{ridgeProxy: nil, northProxy: {RuleSessionStall}} {
		h := buildBusyHistory([]Fault{{Interval: Interval{3 * time.Second, 12 * time.Second}, CutsLink: true}})
		var stepIndex int
		addClient(h, Operation{Resource: "db", Kind: KindAppend, Address: northProxy + ":1"}, func(o *Operation) {
			if o.Start < 3*time.Second {
				return
			}
			switch stepIndex++; stepIndex {
			case 1, 3:
				o.Outcome, o.Error, o.End = OutcomeFailed, codeCannotConnectNow, o.Start+500*time.Millisecond
			case 2:
				o.Kind, o.Address, o.Outcome, o.End = KindReadList, readProxy+":1", OutcomeFailed, o.Start+4800*time.Millisecond
			}
		})
		requireBrokenRules(t, h, expected)
	}
}
