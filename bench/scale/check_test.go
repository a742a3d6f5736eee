package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/load"
)

func TestCheckerNamesEachKindOfViolation(t *testing.T) {
	type record struct {
		operations []operation
		rows       []row
	}
	for name, test := range map[string]struct {
		corrupt  func(*record)
		expected []load.ViolationKind
	}{
		"correct history":              {func(*record) {}, nil},
		"unknown write without a row":  {func(r *record) { r.rows = r.rows[:2] }, nil},
		"read that overlaps the write": {func(r *record) { r.operations[2].Start, r.operations[2].Version = 25, 1 }, nil},
		"lost write":                   {func(r *record) { r.rows = r.rows[:1] }, []load.ViolationKind{load.LostWrite, load.UnsavedRead}},
		"doubled write":                {func(r *record) { r.rows = append(r.rows, row{2, 7, 4}) }, []load.ViolationKind{load.DoubledWrite}},
		"version issued twice":         {func(r *record) { r.rows[2].Version = 2 }, []load.ViolationKind{load.CounterMismatch}},
		"stale read":                   {func(r *record) { r.operations[2].Version = 1 }, []load.ViolationKind{load.StaleRead}},
		"failed write with a row":      {func(r *record) { r.operations[3].Outcome = outcomeFailed }, []load.ViolationKind{load.FailedWriteApplied}},
		"row without a write":          {func(r *record) { r.operations = r.operations[:3] }, []load.ViolationKind{load.FailedWriteApplied}},
		"answer for another key":       {func(r *record) { r.operations[2].Outcome = outcomeWrongAnswer }, []load.ViolationKind{load.WrongAnswer}},
	} {
		r := record{[]operation{
			{Kind: kindWrite, Sequence: 1, Key: 7, Version: 1, Start: 0, End: 10},
			{Kind: kindCheckout, Sequence: 2, Key: 7, Version: 2, Start: 20, End: 30},
			{Kind: kindRead, Sequence: 3, Key: 7, Version: 2, Start: 40, End: 50},
			{Kind: kindWrite, Sequence: 4, Key: 7, Start: 60, End: 70, Outcome: outcomeUnknown},
		}, []row{{1, 7, 1}, {2, 7, 2}, {4, 7, 3}}}
		test.corrupt(&r)
		slices.Reverse(r.operations)
		var actual []load.ViolationKind
		for _, violation := range findViolations(r.operations, r.rows, time.Time{}) {
			actual = append(actual, violation.Kind)
		}
		require.Equal(t, test.expected, actual, name)
	}
}
