package adminpool

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// LockRelationName returns the qualified name of the relation oid, on which the caller holds a lock. Its schema cannot be renamed
// until the transaction of connection ends. A query of that name thus cannot reach a view, whose functions would run as the superuser.
func LockRelationName(ctx context.Context, connection *pgx.Conn, oid int64) (name string, err error) {
	const query = `SELECT format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE c.oid = $1::int8::oid FOR SHARE OF n`
	err = connection.QueryRow(ctx, query, oid).Scan(&name)
	return name, err
}

// extensionFunctionSource selects the function with the signature $2 in the schema of extension $1, if a superuser owns it.
const extensionFunctionSource = ` FROM pg_extension, pg_proc p JOIN pg_roles r ON r.oid = proowner JOIN pg_namespace n ON n.oid = pronamespace
	WHERE extname = $1 AND p.oid = to_regprocedure(extnamespace::regnamespace || '.' || $2::text) AND rolsuper`

// FindExtensionFunction returns the OID of the function with signature in the schema of extension. It returns 0 if there is
// none that belongs to a superuser.
func FindExtensionFunction(ctx context.Context, connection *pgx.Conn, extension, signature string) (oid uint32, err error) {
	err = connection.QueryRow(ctx, `SELECT coalesce((SELECT p.oid`+extensionFunctionSource+`), 0)`, extension, signature).Scan(&oid)
	return oid, err
}

// LockExtensionFunction returns the qualified name of that function, or "". The owner of its schema cannot give the name to
// another function until the transaction of connection ends.
func LockExtensionFunction(ctx context.Context, connection *pgx.Conn, extension, signature string) (name string, err error) {
	const query = `SELECT coalesce((SELECT format('%I.%I', nspname, proname)` + extensionFunctionSource + ` FOR SHARE OF p, n), '')`
	err = connection.QueryRow(ctx, query, extension, signature).Scan(&name)
	return name, err
}

// CallFunction calls the function oid once for each of argumentLists, without resolving a name. A WAL sender refuses that.
func CallFunction(ctx context.Context, connection *pgconn.PgConn, oid uint32, argumentLists [][]any) (err error) {
	for _, arguments := range argumentLists {
		call := &pgproto3.FunctionCall{Function: oid}
		for _, argument := range arguments {
			call.Arguments = append(call.Arguments, fmt.Append(nil, argument))
		}
		connection.Frontend().Send(call)
	}
	if err := connection.Frontend().Flush(); err != nil {
		return errors.Join(err, connection.Close(ctx))
	}
	for readyCount := 0; readyCount < len(argumentLists); {
		reply, receiveErr := connection.ReceiveMessage(ctx)
		if receiveErr != nil {
			return errors.Join(receiveErr, connection.Close(ctx))
		}
		switch reply := reply.(type) {
		case *pgproto3.ReadyForQuery:
			readyCount++
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(reply)
		}
	}
	return err
}
