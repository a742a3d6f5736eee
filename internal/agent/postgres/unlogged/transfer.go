package unlogged

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/klauspost/compress/s2"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/transport/link"
)

// blocksPerMessage keeps the one message in flight from filling the link's queue.
const blocksPerMessage = 256

// Sender delivers a message to Server.StagePages of the target. After an error, the transfer can only be closed.
type Sender func(context.Context, *api.UnloggedPages) error

// Transfer is the source's part of one handoff. Without relations, its methods perform no I/O.
type Transfer struct {
	server    *Server
	databases []*database

	mutex     sync.Mutex
	relations []relation
	// sentHashes is keyed by path and block. It includes the pages of next.
	sentHashes     map[string]map[int64]int64
	next           api.UnloggedPages
	nextBlockCount int
	// comparisonDuration is that of the last SendChanges.
	comparisonDuration time.Duration
	// changedBlockCount is that of the last SendChanges.
	changedBlockCount int
}

type database struct {
	name            string
	connectionCount int
	// The first of connections holds the locks.
	connections []*pgx.Conn
}

// GetComparisonDuration predicts the least time that the final SendChanges takes.
func (t *Transfer) GetComparisonDuration() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.comparisonDuration
}

// ListNames returns the names of the relations that the transfer covers, as database.schema.relation.
func (t *Transfer) ListNames() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return listNames(t.relations)
}

// RemoveCovered returns names without those of ListNames.
func (t *Transfer) RemoveCovered(names []string) []string {
	covered := t.ListNames()
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(covered, name) })
}

// CatchUp repeats SendChanges, with writes flowing, for as long as each call finds clearly fewer changes than the one before.
// The final call then has only those of a short call to send.
func (t *Transfer) CatchUp(ctx context.Context, send Sender) error {
	const maxChangeRatio = 0.75
	for previousCount := math.MaxInt; ; {
		err := t.SendChanges(ctx, send, false)
		t.mutex.Lock()
		count := t.changedBlockCount
		t.mutex.Unlock()
		if err != nil || count <= blocksPerMessage || float64(count) > maxChangeRatio*float64(previousCount) {
			return err
		}
		previousCount = count
	}
}

// SendChanges sends the pages that the target lacks. The final call follows the drain, and keeps the relations locked until Close.
func (t *Transfer) SendChanges(ctx context.Context, send Sender, isFinal bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sentHashes == nil {
		t.sentHashes, t.next.TransferID = map[string]map[int64]int64{}, rand.Uint64()
	}
	if isFinal {
		t.relations = nil
	}
	t.comparisonDuration, t.changedBlockCount = 0, 0
	for _, database := range t.databases {
		if err := t.server.beginTransactions(ctx, database); err != nil {
			return fmt.Errorf("read the unlogged relations of database %q: %w", database.name, err)
		}
		err := t.sendDatabaseLocked(ctx, send, database.connections, isFinal)
		// The server fails if a relation was locked, truncated or dropped. A later call sends the rest.
		if _, isFromServer := errors.AsType[*pgconn.PgError](err); !isFinal && (err == nil || isFromServer) {
			err = database.endTransactions(ctx)
		}
		if err != nil {
			return fmt.Errorf("transfer the unlogged relations of database %q: %w", database.name, err)
		}
	}
	if isFinal && len(t.relations) > 0 {
		// A rollback flushes nothing, nor does a seal within a segment. The target would issue that transaction's ID again, and commit its rows.
		if _, err := t.server.WriteMarker(ctx); err != nil {
			return fmt.Errorf("flush the WAL after the transfer of the unlogged relations: %w", err)
		}
	}
	return t.sendNextLocked(ctx, send)
}

func (t *Transfer) sendDatabaseLocked(ctx context.Context, send Sender, connections []*pgx.Conn, isFinal bool) error {
	listRelations := t.server.listRelations
	if isFinal {
		listRelations = t.server.lockRelations
	}
	relations, err := listRelations(ctx, connections[0])
	if err := errors.Join(err, checkSize(relations)); err != nil {
		return err
	}
	for _, relation := range relations {
		for _, file := range relation.Files {
			if err := t.sendFileLocked(ctx, send, connections, file); err != nil {
				return fmt.Errorf("%s: %w", file.Identifier, err)
			}
		}
	}
	if isFinal {
		t.relations = append(t.relations, relations...)
	}
	return nil
}

func (t *Transfer) sendFileLocked(ctx context.Context, send Sender, connections []*pgx.Conn, file relationFile) error {
	if t.sentHashes[file.Path] == nil {
		t.sentHashes[file.Path] = map[int64]int64{}
	}
	startedAt := time.Now()
	changed, err := listChangedBlocks(ctx, connections, file, t.sentHashes[file.Path])
	t.comparisonDuration += time.Since(startedAt)
	t.changedBlockCount += len(changed)
	if err != nil {
		return err
	}
	for blocks := range slices.Chunk(changed, blocksPerMessage) {
		hashes := map[int64]int64{}
		pages, err := readPages(ctx, connections[0], file, blocks, hashes)
		if err == nil && t.nextBlockCount+len(blocks) > blocksPerMessage {
			err = t.sendNextLocked(ctx, send)
		}
		if err != nil {
			return err
		}
		maps.Copy(t.sentHashes[file.Path], hashes)
		t.next.Files = append(t.next.Files, api.UnloggedFile{Path: file.Path, Blocks: blocks, Pages: s2.Encode(nil, pages)})
		t.nextBlockCount += len(blocks)
	}
	return nil
}

func (t *Transfer) sendNextLocked(ctx context.Context, send Sender) error {
	if len(t.next.Files) == 0 {
		return nil
	}
	message := t.next
	t.next.Files, t.nextBlockCount = nil, 0
	t.next.Index++
	return send(ctx, &message)
}

// SendEnd follows the final SendChanges and the seal. A promotion of the target at sealed then installs the relations.
func (t *Transfer) SendEnd(ctx context.Context, send Sender, sealed domain.Position) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, database := range t.databases {
		if !link.IsIdle(database.connections[0].PgConn().Conn()) {
			return errors.New("the connection that locked the unlogged relations was terminated before the seal")
		}
	}
	for _, relation := range t.relations {
		for _, file := range relation.Files {
			t.next.Files = append(t.next.Files, api.UnloggedFile{Path: file.Path, BlockCount: file.BlockCount})
		}
	}
	t.next.SealedPosition = sealed
	return t.sendNextLocked(ctx, send)
}

// Close releases the locks.
func (t *Transfer) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, database := range t.databases {
		for _, connection := range database.connections {
			_ = connection.Close(context.Background())
		}
	}
}
