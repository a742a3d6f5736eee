package handoffbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// statementCount is the number of tables that a session writes to, each with a prepared statement.
	statementCount = 20
	longDuration   = 200 * time.Millisecond

	// transferSQL is TPC-B in one round trip, so that a stall is not hidden in seven link crossings.
	transferSQL = `WITH account AS (UPDATE %s SET balance = balance + $4::int WHERE id = $2 RETURNING id),
		teller AS (UPDATE tellers SET balance = balance + $4 WHERE id = $3),
		branch AS (UPDATE branches SET balance = balance + $4 WHERE id = $3 / 10),
		entry AS (INSERT INTO history VALUES ($1, $2, $4))
		SELECT id%s FROM account`
	// tenantColumnsSQL returns the tenant of the session's previous write, and then sets that of this one.
	tenantColumnsSQL = `, coalesce(current_setting('app.tenant', true), ''), set_config('app.tenant', $5, false)`
	// longSQL locks no row that a short write needs.
	longSQL = `WITH entry AS (INSERT INTO history VALUES ($1, 0, 0)) SELECT pg_sleep($2)`
)

// session is one client connection.
type session struct {
	options    workloadOptions
	url        string
	tables     []int
	statements []string
	random     *rand.Rand
	hotRanks   *rand.Zipf
	connection *pgx.Conn
	// expiresAt is set if connections have a lifetime.
	expiresAt time.Time
	// tenant is the value that app.tenant must have.
	tenant string
}

func newSession(options workloadOptions, url string, index int) *session {
	s := &session{options: options, url: url, tables: []int{0}, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	s.hotRanks = rand.NewZipf(s.random, 1.1, 10, uint64(options.getRowCount(0)-1))
	for offset := range min(statementCount, options.tableCount) - 1 {
		s.tables = append(s.tables, 1+(index*(statementCount-1)+offset)%(options.tableCount-1))
	}
	columns := ""
	if options.setsTenant {
		columns = tenantColumnsSQL
	}
	for _, table := range s.tables {
		s.statements = append(s.statements, fmt.Sprintf(transferSQL, formatTableName(table), columns))
	}
	return s
}

// ensureConnection replaces a connection that is closed or has expired.
func (s *session) ensureConnection(ctx context.Context) (err error) {
	if s.connection != nil && (s.expiresAt.IsZero() || time.Now().Before(s.expiresAt)) {
		return nil
	}
	s.closeConnection(ctx)
	if lifetime := s.options.connectionLifetime; lifetime > 0 {
		s.expiresAt = time.Now().Add(lifetime/2 + rand.N(lifetime))
	}
	s.connection, err = pgx.Connect(ctx, s.url)
	return err
}

func (s *session) closeConnection(ctx context.Context) {
	if s.connection != nil {
		_ = s.connection.Close(ctx) // The connection may have failed.
	}
	s.connection = nil
	s.tenant = ""
}

// runWrite closes the connection after any error but a refusal, since the session's state is then unknown.
func (s *session) runWrite(ctx context.Context, w *write) error {
	err := s.ensureConnection(ctx)
	switch {
	case err != nil:
	case w.isLong:
		_, err = s.connection.Exec(ctx, longSQL, w.id, longDuration.Seconds())
	default:
		statement, account := s.drawAccount()
		err = s.transferAmount(ctx, w.id, statement, account)
	}
	if err != nil && !isRefusedForOverload(err) {
		s.closeConnection(ctx)
	}
	return err
}

// drawAccount sends half of the writes to a few accounts of table 0, and spreads the others over all rows.
func (s *session) drawAccount() (statement, account int) {
	switch isHot := s.random.IntN(2) == 0; {
	case isHot && s.options.hotRowCount > 0:
		return 0, s.random.IntN(min(s.options.hotRowCount, s.options.getRowCount(0)))
	case isHot:
		// A prime factor spreads the hot rows over the pages.
		return 0, int(s.hotRanks.Uint64()) * 7919 % s.options.getRowCount(0)
	case len(s.tables) > 1 && s.random.IntN(2) == 0:
		statement = 1 + s.random.IntN(len(s.tables)-1)
	}
	return statement, s.random.IntN(s.options.getRowCount(s.tables[statement]))
}

func (s *session) transferAmount(ctx context.Context, id int64, statement, account int) error {
	var answeredAccount int
	var previousTenant string
	expectedTenant := s.tenant
	arguments := []any{id, account, s.random.IntN(tellersPerBranch * s.options.branchCount), s.random.IntN(10001) - 5000}
	results := []any{&answeredAccount}
	if s.options.setsTenant {
		s.tenant = strconv.FormatInt(id, 10)
		arguments = append(arguments, s.tenant)
		results = append(results, &previousTenant, nil)
	}
	// pgx would drop a statement from its own cache after each refusal.
	_, err := s.connection.Prepare(ctx, s.statements[statement], s.statements[statement])
	if err == nil {
		err = s.connection.QueryRow(ctx, s.statements[statement], arguments...).Scan(results...)
	}
	if err != nil {
		s.tenant = expectedTenant
		return err
	}
	if answeredAccount != account || previousTenant != expectedTenant {
		return fmt.Errorf("the answer has account %d and tenant %q, expected %d and %q", answeredAccount, previousTenant, account, expectedTenant)
	}
	return nil
}
