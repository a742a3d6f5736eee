package history

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"

	"github.com/go-sql-driver/mysql"
)

// codeServerShutdown is the error with which siteshift refuses a request that it did not execute, if the message names siteshift.
const codeServerShutdown = 1053

// Each statement takes the prefix of the recording's tables as its first value.
const (
	mysqlAppendStatements = `SET @list = '%[3]d';
		INSERT INTO %[1]s_lists VALUES (%[2]d, '%[3]d') ON DUPLICATE KEY UPDATE elements = (@list := CONCAT(elements, ',%[3]d'));
		SELECT @list, @@report_host`
	mysqlReadListStatement  = `SELECT (SELECT elements FROM %[1]s_lists WHERE id = ?), @@report_host`
	mysqlReadTotalStatement = `SELECT SUM(balance), @@report_host FROM %[1]s_accounts`
	mysqlTransferStatements = `BEGIN;
		UPDATE %[1]s_accounts SET balance = balance - (%[5]d) WHERE id = %[3]d;
		UPDATE %[1]s_accounts SET balance = balance + (%[5]d) WHERE id = %[4]d;
		INSERT INTO %[1]s_ledger (id, source, destination, amount) VALUES (%[2]d, %[3]d, %[4]d, %[5]d);
		SELECT @@report_host`
	mysqlCreateStatements = `CREATE TABLE %[1]s_lists (id bigint PRIMARY KEY, elements text NOT NULL);
		CREATE TABLE %[1]s_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
		CREATE TABLE %[1]s_ledger (number serial PRIMARY KEY, id bigint NOT NULL, source bigint NOT NULL, destination bigint NOT NULL, amount bigint NOT NULL);
		INSERT INTO %[1]s_accounts WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < %[2]d) SELECT id, %[3]d FROM ids`
	mysqlFinalStatement = `SELECT JSON_OBJECT(
		'lists', (SELECT JSON_OBJECTAGG(id, CAST(CONCAT('[', elements, ']') AS JSON)) FROM %[1]s_lists),
		'balances', (SELECT JSON_OBJECTAGG(id, balance) FROM %[1]s_accounts),
		'ledger', (SELECT JSON_ARRAYAGG(JSON_OBJECT('id', id, 'source', source, 'destination', destination, 'amount', amount)) FROM %[1]s_ledger))`
)

// mysqlConnection runs the list and the bank workload on one MySQL connection, which has a prepared statement and a user variable.
type mysqlConnection struct {
	url, prefix string
	isProbe     bool
	random      *rand.Rand
	pool        *sql.DB
	session     *sql.Conn
	readList    *sql.Stmt
}

func (c *mysqlConnection) connect(ctx context.Context) error {
	parsed, err := url.Parse(c.url)
	if err != nil {
		return err
	}
	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.DBName = "tcp", parsed.Host, parsed.User.Username(), strings.TrimPrefix(parsed.Path, "/")
	config.Passwd, _ = parsed.User.Password()
	config.MultiStatements, config.Logger = true, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return err
	}
	c.pool = sql.OpenDB(connector)
	if c.session, err = c.pool.Conn(ctx); err != nil {
		c.close()
	}
	return err
}

func (c *mysqlConnection) close() {
	if c.session != nil {
		_ = c.session.Close()
	}
	if c.pool != nil {
		_ = c.pool.Close()
	}
	c.pool, c.session, c.readList = nil, nil, nil
}

func (c *mysqlConnection) chooseKind(random *rand.Rand) (kind, readKind Kind) {
	return (&databaseConnection{profile: profile{isProbe: c.isProbe}}).chooseKind(random)
}

// execute has nothing to do for the probe of a standby, which refuses the login.
func (c *mysqlConnection) execute(ctx context.Context, operation *Operation) error {
	if c.session == nil {
		if err := c.connect(ctx); err != nil {
			if !c.isProbe {
				operation.Outcome = OutcomeFailed
			}
			return err
		}
	}
	mayHaveCommitted, err := c.runStatements(ctx, operation)
	if operation.Outcome = OutcomeOK; err == nil {
		return nil
	}
	operation.Outcome, operation.List, operation.Server = OutcomeUnknown, nil, ""
	refusal, isFromServer := errors.AsType[*mysql.MySQLError](err)
	if !mayHaveCommitted || isFromServer && refusal.Number == codeServerShutdown && strings.HasPrefix(refusal.Message, "siteshift:") {
		operation.Outcome = OutcomeFailed
	}
	c.close()
	return err
}

func (c *mysqlConnection) runStatements(ctx context.Context, o *Operation) (mayHaveCommitted bool, err error) {
	switch o.Kind {
	case KindReadList:
		if c.readList == nil {
			if c.readList, err = c.session.PrepareContext(ctx, fmt.Sprintf(mysqlReadListStatement, c.prefix)); err != nil {
				return false, err
			}
		}
		return false, scanList(c.readList.QueryRowContext(ctx, o.Key), o)
	case KindReadTotal:
		return false, c.session.QueryRowContext(ctx, fmt.Sprintf(mysqlReadTotalStatement, c.prefix)).Scan(&o.Value, &o.Server)
	case KindTransfer:
		source, destination, amount := drawTransfer(c.random)
		statements := fmt.Sprintf(mysqlTransferStatements, c.prefix, o.Value, source, destination, amount)
		if err := c.session.QueryRowContext(ctx, statements).Scan(&o.Server); err != nil {
			return false, err
		}
		_, err := c.session.ExecContext(ctx, "COMMIT")
		return true, err
	default:
		return true, scanList(c.session.QueryRowContext(ctx, fmt.Sprintf(mysqlAppendStatements, c.prefix, o.Key, o.Value)), o)
	}
}

func scanList(row *sql.Row, o *Operation) error {
	var elements sql.NullString
	if err := row.Scan(&elements, &o.Server); err != nil {
		return err
	}
	return json.Unmarshal([]byte("["+elements.String+"]"), &o.List)
}

func createMySQLTables(ctx context.Context, resource Resource, prefix string) error {
	c := &mysqlConnection{url: resource.ProxyURLs[0]}
	defer c.close()
	err := c.connect(ctx)
	if err == nil {
		_, err = c.session.ExecContext(ctx, fmt.Sprintf(mysqlCreateStatements, prefix, accountCount, initialBalance))
	}
	if err != nil {
		return fmt.Errorf("create the tables %s_* in %s: %w", prefix, resource.Name, err)
	}
	return nil
}

// readMySQLTables reads all tables in one snapshot, through the proxy at url.
func readMySQLTables(ctx context.Context, url, prefix string) (FinalState, error) {
	c, state := &mysqlConnection{url: url}, FinalState{IsMySQL: true}
	defer c.close()
	var encoded []byte
	err := c.connect(ctx)
	if err == nil {
		err = c.session.QueryRowContext(ctx, fmt.Sprintf(mysqlFinalStatement, prefix)).Scan(&encoded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &state)
	}
	return state, err
}
