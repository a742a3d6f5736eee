package history

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// The indexes of the operations in buildValidHistory.
const (
	firstAppend = iota
	firstRead
	unknownAppend
	failedAppend
	transfer
	secondAppend
	secondRead
	totalRead
	firstSet
	secondSet
	cacheHit
	cacheDelete
	cacheMiss
)

// buildValidHistory returns a history of sequential operations with a handoff before secondAppend.
func buildValidHistory() *History {
	north, ridge := "north-agent-1", "ridge-agent-1"
	h := &History{
		FormatVersion: FormatVersion, ID: "example", Duration: time.Second, ListsAllFaults: true,
		ServerSites: map[string]domain.Site{north: "north", ridge: "ridge"},
		Commands:    []Command{{Interval: Interval{0, time.Second}, Command: api.Command{Kind: api.CommandRollback, Batch: "first"}, RoutedAt: time.Second}},
		Operations: []Operation{
			firstAppend:   {Kind: KindAppend, Value: 1, List: []int64{1}, Epoch: 2, Server: north},
			firstRead:     {Kind: KindReadList, List: []int64{1}},
			unknownAppend: {Kind: KindAppend, Value: 2, Outcome: OutcomeUnknown},
			failedAppend:  {Kind: KindAppend, Value: 3, Outcome: OutcomeFailed},
			transfer:      {Kind: KindTransfer, Value: 4, Epoch: 2, Server: north},
			secondAppend:  {Kind: KindAppend, Value: 5, List: []int64{1, 2, 5}, Epoch: 3, Server: ridge},
			secondRead:    {Kind: KindReadList, List: []int64{1, 2, 5}},
			totalRead:     {Kind: KindReadTotal, Value: accountCount * initialBalance},
			firstSet:      {Kind: KindCacheSet, Value: 6},
			secondSet:     {Kind: KindCacheSet, Value: 7},
			cacheHit:      {Kind: KindCacheGet, Value: 7},
			cacheDelete:   {Kind: KindCacheDelete},
			cacheMiss:     {Kind: KindCacheGet},
		},
	}
	for index := range h.Operations {
		operation := &h.Operations[index]
		start := time.Duration(index+1) * 10 * time.Millisecond
		operation.Resource, operation.Interval = "db", Interval{start, start + time.Millisecond}
		if index >= firstSet {
			operation.Resource = "cache"
		}
		if operation.Outcome == "" {
			operation.Outcome = OutcomeOK
		}
	}
	balances := map[int64]int64{0: initialBalance - 10, 1: initialBalance + 10}
	for account := int64(2); account < accountCount; account++ {
		balances[account] = initialBalance
	}
	h.FinalStates = map[string]FinalState{
		"db": {Lists: map[int64][]int64{0: {1, 2, 5}}, Balances: balances, Ledger: []LedgerEntry{{ID: 4, Destination: 1, Amount: 10}}},
	}
	return h
}

// delayOperations moves the operations from firstIndex on, and the end of the history, by delay.
func delayOperations(h *History, firstIndex int, delay time.Duration) {
	for index := firstIndex; index < len(h.Operations); index++ {
		h.Operations[index].Start += delay
		h.Operations[index].End += delay
	}
	h.Duration += delay
}

func addFault(h *History, fault Fault) {
	fault.End = never
	h.Faults = append(h.Faults, fault)
}

func removeBank(h *History) {
	h.Operations[transfer], h.Operations[totalRead] = h.Operations[firstRead], h.Operations[firstRead]
	h.FinalStates["db"] = FinalState{Lists: h.FinalStates["db"].Lists}
}

func requireBrokenRules(t *testing.T, h *History, expected []Rule) {
	t.Helper()
	report := Check(h)
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(report.ViolationCounts)), report.String())
}

func TestCheckerReportsExactlyTheBrokenRules(t *testing.T) {
	setFinalList := func(h *History, values ...int64) { h.FinalStates["db"].Lists[0] = values }
	for _, example := range []struct {
		name     string
		edit     func(h *History)
		expected []Rule
	}{
		{"a valid history", func(*History) {}, nil},
		{"no operations", func(h *History) { h.Operations = nil }, []Rule{RuleIncomplete}},
		{"no final state", func(h *History) { h.FinalStates = nil }, []Rule{RuleIncomplete}},
		{"a lost append", func(h *History) { setFinalList(h, 1, 2) }, []Rule{RuleLostWrite, RuleLostRead}},
		{"a lost direct write", func(h *History) {
			h.Operations[failedAppend].Kind, h.Operations[failedAppend].Key, h.Operations[failedAppend].Outcome = KindProbe, -1, OutcomeOK
			h.Operations[failedAppend].Epoch, h.Operations[failedAppend].Server = 2, "north-agent-1"
		}, []Rule{RuleLostWrite}},
		{"a lost transfer", func(h *History) { h.Operations[transfer].Value = 9 }, []Rule{RuleLostWrite, RuleFailedWrite}},
		{"a replayed append", func(h *History) { setFinalList(h, 1, 2, 5, 5) }, []Rule{RuleDuplicate}},
		{"a failed append that is applied", func(h *History) { setFinalList(h, 1, 2, 5, 3) }, []Rule{RuleFailedWrite}},
		{"a list that no client wrote", func(h *History) { h.FinalStates["db"].Lists[9] = []int64{1} }, []Rule{RuleFailedWrite}},
		{"an unknown append that is read and then lost", func(h *History) {
			h.Operations[secondRead].List, h.Operations[failedAppend].Outcome = []int64{1, 2, 5, 3}, OutcomeUnknown
		}, []Rule{RuleLostRead}},
		{"a read that misses an earlier append", func(h *History) { h.Operations[secondRead].List = []int64{1, 2} }, []Rule{RuleStaleRead}},
		{"a read that misses a concurrent append", func(h *History) {
			h.Operations[secondRead].List, h.Operations[secondRead].Start = []int64{1, 2}, h.Operations[secondAppend].Start
		}, nil},
		{"a read of a later append", func(h *History) { h.Operations[firstRead].List = []int64{1, 2} }, []Rule{RuleStaleRead}},
		{"a wrong total", func(h *History) { h.Operations[totalRead].Value-- }, []Rule{RuleMoney}},
		{"half of a transfer", func(h *History) { h.FinalStates["db"].Balances[1] = initialBalance }, []Rule{RuleMoney}},
		{"two servers in one epoch", func(h *History) { h.Operations[secondAppend].Epoch = 2 }, []Rule{RuleSharedEpoch}},
		{"a write in a stale epoch", func(h *History) { h.Operations[secondAppend].Epoch = 1 }, []Rule{RuleStaleEpoch}},
		{"a PostgreSQL write without an epoch", func(h *History) { h.Operations[secondAppend].Epoch = 0 }, []Rule{RuleStaleEpoch}},
		{"a PostgreSQL without accounts", removeBank, []Rule{RuleMoney}},
		{"a Redis without epochs and accounts", func(h *History) {
			removeBank(h)
			h.Operations[firstAppend].Epoch, h.Operations[secondAppend].Epoch = 0, 0
			h.FinalStates["db"] = FinalState{IsRedis: true, Lists: h.FinalStates["db"].Lists}
		}, nil},
		{"a replaced cache value", func(h *History) { h.Operations[cacheHit].Value = 6 }, []Rule{RuleStaleCache}},
		{"a missed invalidation, even with a fault", func(h *History) { h.Operations[cacheMiss].Value = 7; addFault(h, Fault{}) }, []Rule{RuleStaleCache}},
		{"an unknown set that takes effect late", func(h *History) { h.Operations[firstSet].Outcome, h.Operations[cacheHit].Value = OutcomeUnknown, 6 }, nil},
		{"a failed set that is applied", func(h *History) { h.Operations[secondSet].Outcome = OutcomeFailed }, []Rule{RuleFailedWrite}},
		{"a cache that is emptied", func(h *History) { h.Operations[cacheHit].Value = 0 }, []Rule{RuleEmptiedCache}},
		{"a cache that a failover empties", func(h *History) { h.Operations[cacheHit].Value = 0; addFault(h, Fault{}) }, nil},
		{"a cache that an unrelated fault empties", func(h *History) {
			h.Operations[cacheHit].Value = 0
			addFault(h, Fault{KeepsCaches: true})
		}, []Rule{RuleEmptiedCache}},
		{"a long stall at an unrecorded handoff", func(h *History) { h.Commands = nil; delayOperations(h, secondAppend, 6*time.Second) }, []Rule{RuleStall}},
		{"a long stall that is exempt", func(h *History) {
			delayOperations(h, secondAppend, 6*time.Second)
			addFault(h, Fault{ExemptsStall: true})
		}, nil},
		{"a long stall while another resource is exempt", func(h *History) {
			delayOperations(h, secondAppend, 6*time.Second)
			addFault(h, Fault{ExemptsStall: true, ExemptResources: []string{"cache"}})
		}, []Rule{RuleStall}},
		{"two stalls of one command that add up", func(h *History) {
			delayOperations(h, transfer, 3*time.Second)
			delayOperations(h, secondAppend, 3*time.Second)
			h.Commands[0].End = 5 * time.Second
		}, []Rule{RuleStall}},
		{"a stall at one proxy", func(h *History) {
			delayOperations(h, secondAppend, 4500*time.Millisecond)
			h.Operations[failedAppend].Address, h.Commands = "other", nil
			h.Duration = h.Operations[secondAppend].End + 200*time.Millisecond
			delayOperations(h, firstAppend, 400*time.Millisecond)
		}, []Rule{RuleStall}},
		{"a slow rollback", func(h *History) { h.Commands[0].RoutedAt = 31 * time.Second }, []Rule{RuleRouting}},
		{"a rollback that is never routed", func(h *History) { h.Commands[0].RoutedAt = 0 }, []Rule{RuleRouting}},
		{"a rollback without control nodes", func(h *History) { h.Commands[0].RoutedAt = 0; addFault(h, Fault{ExemptsRouting: true}) }, nil},
	} {
		t.Run(example.name, func(t *testing.T) {
			h := buildValidHistory()
			example.edit(h)
			requireBrokenRules(t, h, example.expected)
		})
	}
}

func TestCheckerComparesEpochsAcrossHistories(t *testing.T) {
	other := buildValidHistory()
	other.Operations[secondAppend].Server = "ridge-agent-2"
	require.Equal(t, map[Rule]int{RuleSharedEpoch: 1}, Check(buildValidHistory(), other).ViolationCounts)
}

func TestStallEndsWithAWriteOfAnyRecorder(t *testing.T) {
	for offset, expected := range map[time.Duration]map[Rule]int{3 * time.Second: {}, time.Minute: {RuleStall: 1}} {
		stalled, other := buildValidHistory(), buildValidHistory()
		stalled.Commands, stalled.ListsAllFaults, other.StartedAt = nil, false, stalled.StartedAt.Add(offset)
		delayOperations(stalled, secondAppend, 6*time.Second)
		require.Equal(t, expected, Check(stalled, other).ViolationCounts, "offset %s", offset)
	}
}

func TestHistorySurvivesItsFile(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "history.jsonl.gz"), buildValidHistory()
	require.NoError(t, expected.WriteFile(path))
	actual, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
