package load

import (
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/estate"
)

// scenario is a correct run that a test case then changes.
type scenario struct {
	checkout, readOrders, review, browse, probe Operation
	tables                                      map[tableName]tableContent
}

var ordersProbeTable = tableName{estate.OrdersDatabase, probeTable}

func newScenario() *scenario {
	order := estate.Answer{Key: "alice", Version: 1, AmountCents: 1377}
	newRequest := func(id string, kind Kind, sessionID string, answer estate.Answer) Operation {
		operation := Operation{ID: id, Kind: kind, SessionID: sessionID, ProductID: 1, Start: 10, End: 20, Outcome: OutcomeOK, Answer: answer, ServedBy: "north"}
		if !operation.isWrite() {
			operation.Start, operation.End = 30, 40
		}
		return operation
	}
	return &scenario{
		checkout:   newRequest("checkout", KindCheckout, "alice", order),
		readOrders: newRequest("read", KindReadOrders, "alice", estate.Answer{Key: "alice", Version: 1}),
		review:     newRequest("review", KindReview, "alice", estate.Answer{Key: "1", Version: 1}),
		browse:     newRequest("browse", KindBrowse, "bob", estate.Answer{Key: "1", Version: 1, AmountCents: 137}),
		probe:      Operation{ID: "probe", Kind: KindProbe, Database: estate.OrdersDatabase, Outcome: OutcomeOK},
		tables: map[tableName]tableContent{
			ordersTable:      {map[string][]estate.Answer{"checkout": {order}}, map[string]total{"alice": {1, 1}}},
			paymentsTable:    {map[string][]estate.Answer{"checkout": {{Key: "alice", AmountCents: 1377}}}, map[string]total{"all balances": {0, 0}}},
			reviewsTable:     {map[string][]estate.Answer{"review": {{Key: "1", Version: 1}}}, map[string]total{"1": {1, 1}}},
			ordersProbeTable: {rows: map[string][]estate.Answer{"probe": {{}}}},
		},
	}
}

func (s *scenario) doubleRow(table tableName, id string) {
	rows := s.tables[table].rows
	rows[id] = append(rows[id], rows[id]...)
}

func TestCheckerFindsExactlyTheExpectedViolations(t *testing.T) {
	type kinds = []ViolationKind
	for name, testCase := range map[string]struct {
		change   func(s *scenario)
		expected kinds
	}{
		"correct run":                   {func(*scenario) {}, nil},
		"order is missing":              {func(s *scenario) { clear(s.tables[ordersTable].rows) }, kinds{LostWrite}},
		"order is unconfirmed":          {func(s *scenario) { s.tables[ordersTable].rows["checkout"][0].Version = 0 }, kinds{LostWrite}},
		"payment is missing":            {func(s *scenario) { clear(s.tables[paymentsTable].rows) }, kinds{LostWrite}},
		"probe is missing":              {func(s *scenario) { clear(s.tables[ordersProbeTable].rows) }, kinds{LostWrite}},
		"payment is doubled":            {func(s *scenario) { s.doubleRow(paymentsTable, "checkout") }, kinds{DoubledWrite}},
		"failed write exists":           {func(s *scenario) { s.review.Outcome = OutcomeFailed }, kinds{ClientError, FailedWriteApplied}},
		"failed write is absent":        {func(s *scenario) { s.probe.Outcome, s.probe.ID = OutcomeFailed, "absent" }, kinds{ClientError}},
		"unknown write exists":          {func(s *scenario) { s.checkout.Outcome = OutcomeUnknown }, kinds{ClientError}},
		"unknown write is absent":       {func(s *scenario) { s.checkout.Outcome, s.checkout.ID = OutcomeUnknown, "absent" }, kinds{ClientError}},
		"session misses its order":      {func(s *scenario) { s.readOrders.Answer.Version = 0 }, kinds{StaleRead}},
		"cache misses a review":         {func(s *scenario) { s.browse.Answer.Version = 0 }, kinds{StaleRead}},
		"concurrent read misses review": {func(s *scenario) { s.browse.Answer.Version, s.browse.Start = 0, 15 }, nil},
		"read version is not saved":     {func(s *scenario) { s.browse.Answer.Version = 2 }, kinds{UnsavedRead}},
		"price is wrong":                {func(s *scenario) { s.browse.Answer.AmountCents++ }, kinds{WrongAnswer}},
		"answer is another session's":   {func(s *scenario) { s.readOrders.Answer.Key = "bob" }, kinds{WrongAnswer}},
		"site is missing":               {func(s *scenario) { s.browse.ServedBy = "" }, kinds{WrongAnswer}},
		"money is created":              {func(s *scenario) { s.tables[paymentsTable].totals["all balances"] = total{1, 0} }, kinds{MoneyNotConserved}},
		"counter exceeds its rows":      {func(s *scenario) { s.tables[reviewsTable].totals["1"] = total{2, 1} }, kinds{CounterMismatch}},
		"unknown write is doubled": {func(s *scenario) {
			s.probe.Outcome = OutcomeUnknown
			s.doubleRow(ordersProbeTable, "probe")
		}, kinds{ClientError, DoubledWrite}},
		"confirmed order of an unknown checkout lacks its payment": {func(s *scenario) {
			s.checkout.Outcome = OutcomeUnknown
			clear(s.tables[paymentsTable].rows)
		}, kinds{ClientError, LostWrite}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			testCase.change(s)
			history := &History{Sites: []domain.Site{"north", "ridge"}, Operations: []Operation{s.browse, s.readOrders, s.checkout, s.review, s.probe}}
			var actual kinds
			for _, violation := range findViolations(history, s.tables) {
				actual = append(actual, violation.Kind)
			}
			assert.Equal(t, testCase.expected, actual)
		})
	}
}

func TestProbeFailsOnlyOnAnErrorThatRollsBack(t *testing.T) {
	assert.Equal(t, OutcomeFailed, classifyProbeError(&pgconn.PgError{Severity: "ERROR", Code: "25006"}))
	for _, err := range []error{
		io.ErrUnexpectedEOF,
		&pgconn.PgError{Severity: "ERROR", Code: "08007"},
		&pgconn.PgError{Severity: "ERROR", Code: "40003"},
		&pgconn.PgError{Severity: "FATAL", Code: "40001"},
	} {
		assert.Equal(t, OutcomeUnknown, classifyProbeError(err), err)
	}
}
