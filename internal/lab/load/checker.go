package load

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"siteshift.example/siteshift/internal/lab/estate"
)

// ViolationKind names a rule of the checker.
type ViolationKind string

// The kinds of violation.
const (
	// LostWrite is an acknowledged write that is missing from its table, or differs there.
	LostWrite ViolationKind = "lost_write"
	// DoubledWrite is a write with more than one row.
	DoubledWrite ViolationKind = "doubled_write"
	// FailedWriteApplied is a write that has a row although it was reported as failed.
	FailedWriteApplied ViolationKind = "failed_write_applied"
	// StaleRead is a read that misses a write that was acknowledged before the read started.
	StaleRead ViolationKind = "stale_read"
	// UnsavedRead is a read of a version that the database does not hold afterwards.
	UnsavedRead ViolationKind = "unsaved_read"
	// WrongAnswer is a response with an incorrect key, amount or site.
	WrongAnswer ViolationKind = "wrong_answer"
	// MoneyNotConserved is a balance that differs from the sum of the payments.
	MoneyNotConserved ViolationKind = "money_not_conserved"
	// CounterMismatch is a version counter that differs from the number of its rows.
	CounterMismatch ViolationKind = "counter_mismatch"
	// ClientError is an operation whose outcome is not ok.
	ClientError ViolationKind = "client_error"
)

// Violation is one breach of a rule.
type Violation struct {
	Kind   ViolationKind `json:"kind"`
	Detail string        `json:"detail"`
}

type versionKey struct {
	table tableName
	key   string
}

// checker compares a history with the tables. It performs no I/O.
type checker struct {
	history *History
	tables  map[tableName]tableContent
	// newestWrites lists, for each key and in order of End, the acknowledged writes whose version
	// exceeds that of every write acknowledged earlier.
	newestWrites map[versionKey][]*Operation
	violations   []Violation
}

func findViolations(history *History, tables map[tableName]tableContent) []Violation {
	c := checker{history: history, tables: tables, newestWrites: map[versionKey][]*Operation{}}
	operations := slices.SortedFunc(slices.Values(history.Operations), func(a, b Operation) int { return cmp.Compare(a.End, b.End) })
	for index := range operations {
		operation := &operations[index]
		switch {
		case operation.Outcome != OutcomeOK:
			c.addViolation(ClientError, operation, "%s: %s", operation.Outcome, operation.Error)
		case operation.Kind == KindProbe:
		case operation.isWrite():
			c.checkAnswer(operation)
			c.indexWrite(operation)
		default:
			c.checkAnswer(operation)
			c.checkRead(operation)
		}
		if operation.isWrite() {
			c.checkWrite(operation)
		}
	}
	c.checkTotals()
	return c.violations
}

func (c *checker) addViolation(kind ViolationKind, operation *Operation, format string, values ...any) {
	c.violations = append(c.violations, Violation{kind, fmt.Sprintf("%s %s (%s, from %s, at %s): %s",
		operation.Kind, operation.ID, cmp.Or(operation.Database, operation.SessionID), operation.Site,
		c.history.StartTime.Add(operation.Start).Format(time.StampMilli), fmt.Sprintf(format, values...))})
}

func (c *checker) checkAnswer(operation *Operation) {
	expected := estate.Answer{Key: operation.getKey(), Version: operation.Answer.Version}
	switch operation.Kind {
	case KindBrowse:
		expected.AmountCents = estate.ComputePriceCents(operation.ProductID)
	case KindCheckout:
		for _, productID := range estate.ListBasketProducts(operation.ProductID) {
			expected.AmountCents += estate.ComputePriceCents(productID)
		}
	}
	if operation.Answer != expected {
		c.addViolation(WrongAnswer, operation, "the answer is %+v, expected %+v", operation.Answer, expected)
	}
	if !slices.Contains(c.history.Sites, operation.ServedBy) {
		c.addViolation(WrongAnswer, operation, "%s is %q, expected one of %v", estate.SiteHeader, operation.ServedBy, c.history.Sites)
	}
}

func (c *checker) indexWrite(write *Operation) {
	key := versionKey{write.getTable(), write.getKey()}
	if writes := c.newestWrites[key]; len(writes) == 0 || writes[len(writes)-1].Answer.Version < write.Answer.Version {
		c.newestWrites[key] = append(writes, write)
	}
}

// checkRead requires the writes of every session, which is stricter than read-your-writes.
func (c *checker) checkRead(read *Operation) {
	table, key := read.getTable(), read.getKey()
	writes := c.newestWrites[versionKey{table, key}]
	if count := sort.Search(len(writes), func(index int) bool { return writes[index].End > read.Start }); count > 0 {
		if write := writes[count-1]; read.Answer.Version < write.Answer.Version {
			c.addViolation(StaleRead, read, "read version %d of key %s, but %s had acknowledged version %d to %s %s earlier",
				read.Answer.Version, key, write.ID, write.Answer.Version, write.SessionID, read.Start-write.End)
		}
	}
	if final := c.tables[table].totals[key].stored; read.Answer.Version > final {
		c.addViolation(UnsavedRead, read, "read version %d of key %s, but %s ends at version %d", read.Answer.Version, key, table, final)
	}
}

func (c *checker) checkWrite(write *Operation) {
	table := write.getTable()
	c.checkRows(write, table, write.Outcome, write.Answer)
	if write.Kind != KindCheckout {
		return
	}
	// The payment of a confirmed order was acknowledged to the checkout service, whatever the client saw.
	outcome, expected := write.Outcome, write.Answer
	if orders := c.tables[table].rows[write.ID]; outcome == OutcomeUnknown && len(orders) > 0 && orders[0].Version > 0 {
		outcome, expected = OutcomeOK, orders[0]
	}
	expected.Version = 0
	c.checkRows(write, paymentsTable, outcome, expected)
}

func (c *checker) checkRows(write *Operation, table tableName, outcome Outcome, expected estate.Answer) {
	switch rows := c.tables[table].rows[write.ID]; {
	case len(rows) > 1:
		c.addViolation(DoubledWrite, write, "%s has %d rows", table, len(rows))
	case outcome == OutcomeFailed && len(rows) > 0:
		c.addViolation(FailedWriteApplied, write, "%s has a row despite the error %q", table, write.Error)
	case outcome == OutcomeOK && !slices.Contains(rows, expected):
		c.addViolation(LostWrite, write, "%s has the rows %+v, expected %+v", table, rows, expected)
	}
}

func (c *checker) checkTotals() {
	for _, query := range listTableQueries() {
		kind := CounterMismatch
		if query.name == paymentsTable {
			kind = MoneyNotConserved
		}
		totals := c.tables[query.name].totals
		for _, key := range slices.Sorted(maps.Keys(totals)) {
			if total := totals[key]; total.stored != total.computed {
				c.violations = append(c.violations, Violation{kind, fmt.Sprintf("%s: %s is %d, expected %d", query.name, key, total.stored, total.computed)})
			}
		}
	}
}
