package slots

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// HorizonSlotName is the physical slot that retains catalog rows for the copies. It retains no WAL and no other rows.
const HorizonSlotName = "siteshift_catalog_horizon"

// Server manages the slots of one PostgreSQL server, as a primary or as a standby.
type Server struct {
	DataDirectory string
	// ConnectionString reaches the server as a superuser.
	ConnectionString string
	Pool             *pgxpool.Pool
	ConnectDatabase  func(ctx context.Context, database string) (*pgx.Conn, error)
	OpenLog          func() (pgdata.Log, error)

	// trackedNames are the slots of a primary that a successor would keep.
	trackedNames atomic.Pointer[[]string]
	lastOrder    atomic.Pointer[api.SlotOrder]
	// recording guards the origins and hasUnsavedOrigins.
	recording         sync.Mutex
	hasUnsavedOrigins bool
	// applying admits one ApplyOrder at a time.
	applying sync.Mutex
	// fetching is locked while fetchSegments runs.
	fetching sync.Mutex

	mutex sync.Mutex
	// staged holds the copies that await the restart which requestRestart has asked for.
	staged         []api.SlotFiles
	requestRestart func()
	// installedAt has an entry for each installed copy that has not been advanced yet.
	installedAt map[string]time.Time
	// droppedOrigins has the origin of each copy that an order has omitted. The origin can outlast the slot; see SaveDrops.
	droppedOrigins sync.Map
}

// localSlot is a row of pg_replication_slots.
type localSlot struct {
	api.LogicalSlot
	// CatalogXmin includes the transaction ID's epoch.
	CatalogXmin uint64
	IsValid     bool
}

// ValidityCondition holds for a row "slot" of pg_replication_slots that can be decoded.
const ValidityCondition = `catalog_xmin IS NOT NULL AND restart_lsn IS NOT NULL AND wal_status <> 'lost' AND to_jsonb(slot) ->> 'conflicting' IS DISTINCT FROM 'true'`

// listSlots returns the complete, persistent logical slots. The short-lived ones of a subscription's initial table copy are omitted.
func (s *Server) listSlots(ctx context.Context) ([]localSlot, error) {
	const query = `SELECT slot_name::text, database::text, plugin::text, two_phase, (confirmed_flush_lsn - '0/0')::int8,
			coalesce(reference + (catalog_xmin::text::int8 - reference)::bit(32)::int4, 0),
			` + ValidityCondition + `
		FROM pg_replication_slots AS slot, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) AS reference
		WHERE slot_type = 'logical' AND NOT temporary AND confirmed_flush_lsn IS NOT NULL AND slot_name !~ $1`
	rows, _ := s.Pool.Query(ctx, query, tableCopyPattern)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[localSlot])
}

// tableCopyPattern matches the names of the slots that a subscription uses during its initial table copy.
const tableCopyPattern = `^pg_[0-9]+_sync_[0-9]+_[0-9]+$`

func (s *Server) dropSlot(ctx context.Context, name string) error {
	_, err := s.Pool.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", name)
	return err
}

// setHorizon creates the horizon slot, or raises its catalog_xmin. Zero drops it.
func (s *Server) setHorizon(ctx context.Context, catalogXmin uint64) error {
	if catalogXmin == 0 {
		return s.dropSlot(ctx, HorizonSlotName)
	}
	const query = `SELECT coalesce((catalog_xmin::text::int8 - $2::int8)::bit(32)::int4 >= 0, false),
			CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END::text,
			CASE WHEN slot_name IS NULL THEN pg_create_physical_replication_slot(name)::text END
		FROM CAST($1 AS name) AS name LEFT JOIN pg_replication_slots ON slot_name = name`
	var isCurrent bool
	var logEnd string
	err := s.Pool.QueryRow(ctx, query, HorizonSlotName, int64(catalogXmin)).Scan(&isCurrent, &logEnd, nil)
	if err != nil || isCurrent {
		return err
	}
	return s.sendFeedback(ctx, logEnd, catalogXmin)
}

// sendFeedback sends one hot standby feedback message, which is the only way to set the catalog_xmin of a physical slot.
func (s *Server) sendFeedback(ctx context.Context, logEnd string, catalogXmin uint64) error {
	connection, err := pgconn.Connect(ctx, s.ConnectionString+" replication=true application_name='siteshift agent'")
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	// The time, xmin and its epoch are zero.
	feedback := append([]byte{'h'}, make([]byte, 16)...)
	feedback = binary.BigEndian.AppendUint32(feedback, uint32(catalogXmin))
	feedback = binary.BigEndian.AppendUint32(feedback, uint32(catalogXmin>>32))
	frontend := connection.Frontend()
	frontend.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s PHYSICAL %s", HorizonSlotName, logEnd)})
	frontend.Send(&pgproto3.CopyData{Data: feedback})
	frontend.Send(&pgproto3.CopyDone{})
	err = frontend.Flush()
	for err == nil {
		var message pgproto3.BackendMessage
		message, err = connection.ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}
