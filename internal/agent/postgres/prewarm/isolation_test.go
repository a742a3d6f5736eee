package prewarm

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// lookupTracer calls afterLookup at the end of each query of pg_extension.
type lookupTracer struct {
	isLookup    bool
	afterLookup func()
}

func (l *lookupTracer) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	l.isLookup = strings.Contains(query.SQL, "pg_extension")
	return ctx
}

func (l *lookupTracer) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {
	if l.isLookup {
		l.afterLookup()
	}
}

func TestAFunctionThatTakesTheNameOfTheExtensionsIsNotCalled(t *testing.T) {
	ctx, server := t.Context(), testserver.StartPostgres(t)
	config, err := pgx.ParseConfig(server.URL)
	require.NoError(t, err)
	tracer := new(lookupTracer)
	config.Tracer = tracer
	connection, err := pgx.ConnectConfig(ctx, config)
	require.NoError(t, err)
	defer connection.Close(ctx)
	owner, err := pgx.Connect(ctx, server.URL)
	require.NoError(t, err)
	defer owner.Close(ctx)
	_, err = owner.Exec(ctx, "CREATE SCHEMA tools; CREATE EXTENSION pg_prewarm SCHEMA tools; CREATE TABLE orders (id int PRIMARY KEY)")
	require.NoError(t, err)
	relation := api.HotRelation{FirstBlocks: []int64{0}, Lengths: []int64{1}}
	require.NoError(t, owner.QueryRow(ctx, "SELECT pg_relation_filenode('orders_pkey')").Scan(&relation.FileNode))
	isReplaced := false
	tracer.afterLookup = func() {
		_, err := owner.Exec(ctx, `ALTER SCHEMA tools RENAME TO moved; CREATE SCHEMA tools;
			CREATE FUNCTION tools.pg_prewarm(regclass, text, text, int8, int8) RETURNS int8 LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$`)
		isReplaced = err == nil
	}
	require.NoError(t, Loader{}.loadRelation(ctx, connection, relation))
	require.True(t, isReplaced)
}
