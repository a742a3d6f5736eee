package handoffcheck

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestOnlyALargeUnloggedTableCostsANewLogin(t *testing.T) {
	t.Parallel()
	connection, err := pgx.Connect(t.Context(), testserver.StartPostgres(t).URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	for _, rowCount := range []int{0, 1, 100000} {
		name := fmt.Sprint("rows_", rowCount)
		_, err := connection.Exec(t.Context(), fmt.Sprintf("CREATE UNLOGGED TABLE %s AS SELECT generate_series(1, %d)", name, rowCount))
		require.NoError(t, err)
		isUsed, err := hasRow(t.Context(), connection, &unloggedRelation{identifier: name})
		require.NoError(t, err)
		require.Equal(t, rowCount > 0, isUsed, name)
		require.Equal(t, rowCount > 1, connection.IsClosed(), name)
	}
}
