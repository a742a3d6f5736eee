package slots

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestADetachWaitsForTheBackendThatStillHoldsTheRetentionSlot(t *testing.T) {
	t.Parallel()
	primary := &replica{Server: &Server{}, t: t}
	primary.attachServer(testserver.StartPostgres(t))
	holder, err := primary.ConnectDatabase(t.Context(), "")
	require.NoError(t, err)
	_, err = holder.Exec(t.Context(), "SELECT pg_create_physical_replication_slot($1, true, true)", RetentionSlotName)
	require.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, func() { _ = holder.PgConn().Conn().Close() })
	require.NoError(t, primary.RemoveManagedSlots(t.Context(), true, true))
	require.Empty(t, primary.runSQL("SELECT slot_name::text FROM pg_replication_slots"))
}
