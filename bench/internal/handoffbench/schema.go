package handoffbench

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	tellersPerBranch = 10
	// tablesPerTransaction keeps a transaction within the server's lock table.
	tablesPerTransaction = 100
	// accountStride is below the number of accounts in a page.
	accountStride = 50
	// dirtyingRowCount bounds the rows that one transaction of dirtyAccounts locks.
	dirtyingRowCount = 500

	commonTablesSQL = `CREATE TABLE branches WITH (fillfactor = 20) AS SELECT id, 0::int8 AS balance FROM generate_series(0, %d) id;
		CREATE TABLE tellers WITH (fillfactor = 50) AS SELECT id, 0::int8 AS balance FROM generate_series(0, %d) id;
		CREATE TABLE history (id int8, account int, delta int, written_at timestamptz DEFAULT now());
		ALTER TABLE branches ADD PRIMARY KEY (id); ALTER TABLE tellers ADD PRIMARY KEY (id);`
	accountsSQL = `CREATE TABLE %[1]s WITH (fillfactor = 90) AS
			SELECT id, 0::int8 AS balance, md5(id::text)::char(84) AS filler FROM generate_series(0, %[2]d) id;
		ALTER TABLE %[1]s ADD PRIMARY KEY (id);`
)

func formatTableName(table int) string {
	if table == 0 {
		return "accounts"
	}
	return fmt.Sprintf("accounts_%d", table)
}

// getRowCount gives table 0 half of the accounts, and divides the rest among the other tables.
func (o workloadOptions) getRowCount(table int) int {
	switch {
	case o.tableCount == 1:
		return o.accountCount
	case table == 0:
		return max(1, o.accountCount/2)
	default:
		return max(1, o.accountCount/2/(o.tableCount-1))
	}
}

// formatInGroups concatenates the text that format returns for each table, in groups of tablesPerTransaction.
func (o workloadOptions) formatInGroups(format func(table int) string) (groups []string) {
	for first := 0; first < o.tableCount; first += tablesPerTransaction {
		var group strings.Builder
		for table := first; table < min(first+tablesPerTransaction, o.tableCount); table++ {
			group.WriteString(format(table))
		}
		groups = append(groups, group.String())
	}
	return groups
}

// listSchemaStatements returns the transactions that create and fill the tables.
func (o workloadOptions) listSchemaStatements() []string {
	accounts := o.formatInGroups(func(table int) string {
		return fmt.Sprintf(accountsSQL, formatTableName(table), o.getRowCount(table)-1)
	})
	return append(accounts, fmt.Sprintf(commonTablesSQL, o.branchCount-1, tellersPerBranch*o.branchCount-1))
}

// createTables keeps the tables of an earlier run on the same hosts.
func (w *workload) createTables(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, w.urls[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var hasTables bool
	if err := connection.QueryRow(ctx, "SELECT to_regclass('history') IS NOT NULL").Scan(&hasTables); err != nil || hasTables {
		return err
	}
	for _, statement := range append(w.options.listSchemaStatements(), "VACUUM ANALYZE") {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return fmt.Errorf("create the tables: %w", err)
		}
	}
	return nil
}

// dirtyAccounts updates a row in every page of the accounts table, and changes no balance.
func (w *workload) dirtyAccounts(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, w.urls[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	const query = `UPDATE accounts SET balance = balance WHERE id = ANY (ARRAY(SELECT generate_series($1::int, $2::int, $3::int)))`
	const idCount = accountStride * dirtyingRowCount
	for firstID := 0; err == nil && firstID < w.options.getRowCount(0); firstID += idCount {
		_, err = connection.Exec(ctx, query, firstID, firstID+idCount-1, accountStride)
	}
	return err
}

// checkTables fails if one of acknowledgedIDs does not exist exactly once, or if the balances differ from the history.
func (w *workload) checkTables(ctx context.Context, acknowledgedIDs []int64) error {
	connection, err := pgx.Connect(ctx, w.urls[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var accountTotal int64
	for _, terms := range w.options.formatInGroups(func(table int) string { return " + (SELECT sum(balance) FROM " + formatTableName(table) + ")" }) {
		if err := connection.QueryRow(ctx, "SELECT $1::int8"+terms, accountTotal).Scan(&accountTotal); err != nil {
			return err
		}
	}
	const query = `SELECT (SELECT count(*) FROM (SELECT unnest($1::int8[]) EXCEPT SELECT id FROM history) AS lost), count(*) - count(DISTINCT id),
		sum(delta) = ALL (ARRAY[$2::int8, (SELECT sum(balance) FROM tellers), (SELECT sum(balance) FROM branches)]) FROM history`
	var lostCount, repeatedCount int
	var isBalanced bool
	err = connection.QueryRow(ctx, query, acknowledgedIDs, accountTotal).Scan(&lostCount, &repeatedCount, &isBalanced)
	if err == nil && (lostCount+repeatedCount > 0 || !isBalanced) {
		err = fmt.Errorf("%d acknowledged writes are lost and %d repeated; the balances match the history: %t", lostCount, repeatedCount, isBalanced)
	}
	return err
}
