package verification

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// exportedSnapshot is the file that pg_export_snapshot writes.
type exportedSnapshot struct {
	name, path string
	// owner is the part that names the exporting transaction, and visibility the part from xmin on.
	owner, visibility string
}

// exportSnapshot begins a transaction on connection, and exports its snapshot.
func exportSnapshot(ctx context.Context, connection *pgx.Conn) (exported exportedSnapshot, err error) {
	if _, err := connection.Exec(ctx, beginSQL); err != nil {
		return exported, err
	}
	const query = `SELECT name, current_setting('data_directory') || '/pg_snapshots/' || name, pg_read_file('pg_snapshots/' || name) FROM pg_export_snapshot() name`
	var content string
	if err := connection.QueryRow(ctx, query).Scan(&exported.name, &exported.path, &content); err != nil {
		return exported, err
	}
	index := strings.Index(content, "\nxmin:") + 1
	exported.owner, exported.visibility = content[:index], content[index:]
	if index == 0 {
		return exported, fmt.Errorf("the snapshot file %s has no line xmin", exported.path)
	}
	return exported, nil
}

// transplantSnapshot begins a transaction on reader that sees what the primary's snapshot sees.
// PostgreSQL imports only from a transaction of the same server, whose xmin is not newer. So holder
// has exported own before the primary exported its snapshot, and that file takes the primary's content.
func transplantSnapshot(ctx context.Context, holder, reader *pgx.Conn, own, primary exportedSnapshot) error {
	if strings.Contains(primary.visibility, "\nsof:1\n") {
		// A standby's pg_subtrans is not complete enough to resolve such a snapshot.
		return errors.New("a running transaction has more than 64 subtransactions")
	}
	content := strings.TrimSuffix(own.owner+primary.visibility, "\n")
	_, err := holder.Exec(ctx, fmt.Sprintf("COPY (SELECT string_to_table(%s, E'\\n')) TO %s", quoteLiteral(content), quoteLiteral(own.path)))
	if err == nil {
		_, err = reader.Exec(ctx, beginSQL+"; SET TRANSACTION SNAPSHOT "+quoteLiteral(own.name))
	}
	return err
}

func quoteLiteral(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}
