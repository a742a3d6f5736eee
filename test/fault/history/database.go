package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	accountCount   = 200
	initialBalance = 1000
	maxAmount      = 50
	// maxCancelDelay is about the duration of a commit, so that many cancel requests arrive during one.
	maxCancelDelay = 12 * time.Millisecond
	retryDelay     = 200 * time.Millisecond
	// codeCannotConnectNow is the SQLSTATE with which siteshift refuses a request that it did not execute.
	codeCannotConnectNow = "57P03"
)

// IdentityColumns is a select list that returns a primary's timeline, which is its epoch, and its name.
const IdentityColumns = `('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8, current_setting('cluster_name')`

const (
	appendStatement = `INSERT INTO lists VALUES ($1, ARRAY[$2::int8])
		ON CONFLICT (key) DO UPDATE SET elements = lists.elements || $2::int8 RETURNING elements, ` + IdentityColumns
	readListStatement  = `SELECT (SELECT elements FROM lists WHERE key = $1), ` + IdentityColumns
	readTotalStatement = `SELECT sum(balance)::int8, ` + IdentityColumns + ` FROM accounts`
	// transferStatements locks the lower account first, which prevents deadlocks.
	transferStatements = `BEGIN;
		UPDATE accounts SET balance = balance - (%[4]d) WHERE id = %[2]d;
		UPDATE accounts SET balance = balance + (%[4]d) WHERE id = %[3]d;
		INSERT INTO ledger VALUES (%[1]d, %[2]d, %[3]d, %[4]d) RETURNING ` + IdentityColumns
	createStatements = `CREATE SCHEMA %s;
		CREATE TABLE lists (key int8 PRIMARY KEY, elements int8[] NOT NULL);
		CREATE TABLE accounts (id int8 PRIMARY KEY, balance int8 NOT NULL);
		CREATE TABLE ledger (id int8 NOT NULL, source int8 NOT NULL, destination int8 NOT NULL, amount int8 NOT NULL);
		INSERT INTO accounts SELECT generate_series(0, %d - 1), %d`
)

// databaseConnection runs the list and the bank workload on one PostgreSQL connection.
type databaseConnection struct {
	url, schema string
	profile     profile
	random      *rand.Rand
	session     *pgx.Conn
}

func (c *databaseConnection) connect(ctx context.Context) error {
	config, err := pgx.ParseConfig(c.url)
	if err != nil {
		return err
	}
	config.RuntimeParams["search_path"] = c.schema
	c.session, err = pgx.ConnectConfig(ctx, config)
	if err == nil && c.profile.synchronousCommit != "" {
		if _, err = c.session.Exec(ctx, "SET synchronous_commit = "+c.profile.synchronousCommit); err != nil {
			c.close()
		}
	}
	return err
}

func (c *databaseConnection) close() {
	if c.session != nil {
		_ = c.session.PgConn().Conn().Close()
		c.session = nil
	}
}

func (c *databaseConnection) chooseKind(random *rand.Rand) (kind, readKind Kind) {
	switch percentile := random.IntN(100); {
	case c.profile.isProbe:
		return KindProbe, ""
	case percentile < 55:
		return KindAppend, KindReadList
	case percentile < 85:
		return KindReadList, ""
	case percentile < 95:
		return KindTransfer, ""
	default:
		return KindReadTotal, ""
	}
}

func (c *databaseConnection) execute(ctx context.Context, operation *Operation) (err error) {
	if c.session == nil {
		err = c.connect(ctx)
	}
	if c.profile.isProbe {
		isInRecovery := false
		if err == nil {
			err = c.session.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&isInRecovery)
		}
		if err != nil {
			c.close()
		}
		if err != nil || isInRecovery {
			return err
		}
	}
	if err != nil {
		operation.Outcome = OutcomeFailed
		return err
	}
	if c.profile.cancelsQueries && operation.Kind == KindAppend {
		// As with a driver's timeout, the request can also arrive during the next statement.
		session := c.session.PgConn()
		defer time.AfterFunc(time.Duration(c.random.Int64N(int64(maxCancelDelay))), func() {
			cancelCtx, cancel := context.WithTimeout(context.Background(), operationTimeout)
			defer cancel()
			_ = session.CancelRequest(cancelCtx)
		}).Stop()
	}
	mayHaveCommitted, err := c.runStatements(ctx, operation)
	operation.Outcome = ClassifyError(err)
	if err != nil {
		operation.List, operation.Epoch, operation.Server = nil, 0, ""
		if !mayHaveCommitted {
			operation.Outcome = OutcomeFailed
		}
		if c.session.IsClosed() || c.session.PgConn().TxStatus() != 'I' {
			c.close()
		}
	}
	return err
}

func (c *databaseConnection) runStatements(ctx context.Context, o *Operation) (mayHaveCommitted bool, err error) {
	switch o.Kind {
	case KindReadList:
		return false, c.session.QueryRow(ctx, readListStatement, o.Key).Scan(&o.List, &o.Epoch, &o.Server)
	case KindReadTotal:
		return false, c.session.QueryRow(ctx, readTotalStatement).Scan(&o.Value, &o.Epoch, &o.Server)
	case KindTransfer:
		return c.runTransfer(ctx, o)
	default:
		return true, c.session.QueryRow(ctx, c.profile.bottleneck.buildAppendStatement(), o.Key, o.Value).Scan(&o.List, &o.Epoch, &o.Server)
	}
}

// drawTransfer returns a source that is the lower account.
func drawTransfer(random *rand.Rand) (source, destination, amount int) {
	source = random.IntN(accountCount - 1)
	destination = source + 1 + random.IntN(accountCount-1-source)
	return source, destination, random.IntN(2*maxAmount) - maxAmount
}

// runTransfer commits in a second round trip, so that holds meet open transactions.
func (c *databaseConnection) runTransfer(ctx context.Context, o *Operation) (mayHaveCommitted bool, err error) {
	source, destination, amount := drawTransfer(c.random)
	statements := fmt.Sprintf(transferStatements, o.Value, source, destination, amount)
	results, err := c.session.PgConn().Exec(ctx, statements).ReadAll()
	if err != nil {
		return false, err
	}
	identity := results[len(results)-1].Rows[0]
	if _, err := fmt.Sscanf(string(identity[0]), "%d", &o.Epoch); err != nil {
		return false, err
	}
	o.Server = string(identity[1])
	tag, err := c.session.Exec(ctx, "COMMIT")
	if err == nil && tag.String() != "COMMIT" {
		return false, fmt.Errorf("COMMIT returned %s", tag)
	}
	return true, err
}

// ClassifyError returns the outcome of a committing statement for which pgx returned err. An ERROR
// aborts the transaction, and a retryable refusal says that the statement was not executed. Any other
// FATAL error or a lost connection can follow a commit.
func ClassifyError(err error) Outcome {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil:
		return OutcomeOK
	case isServerError && (serverError.SeverityUnlocalized == "ERROR" || serverError.Code == codeCannotConnectNow):
		return OutcomeFailed
	default:
		return OutcomeUnknown
	}
}

func runOnNewConnection(ctx context.Context, url, schema string, run func(*pgx.Conn) error) error {
	c := &databaseConnection{url: url, schema: schema}
	if err := c.connect(ctx); err != nil {
		return err
	}
	defer c.close()
	return run(c.session)
}

func createTables(ctx context.Context, resource Resource, schema string) error {
	err := runOnNewConnection(ctx, resource.ProxyURLs[0], schema, func(session *pgx.Conn) error {
		_, err := session.Exec(ctx, fmt.Sprintf(createStatements, pgx.Identifier{schema}.Sanitize(), accountCount, initialBalance))
		return err
	})
	if err != nil {
		return fmt.Errorf("create the schema %s in %s: %w", schema, resource.Name, err)
	}
	return nil
}

// readTables reads all tables in one snapshot, through the proxy at url.
func readTables(ctx context.Context, url, schema string) (state FinalState, err error) {
	const query = `SELECT (SELECT json_object_agg(key, elements) ` +
		`FROM lists), (SELECT json_object_agg(id, balance) FROM accounts), (SELECT json_agg(ledger) FROM ledger)`
	err = runOnNewConnection(ctx, url, schema, func(session *pgx.Conn) error {
		return session.QueryRow(ctx, query).Scan(&state.Lists, &state.Balances, &state.Ledger)
	})
	return state, err
}
