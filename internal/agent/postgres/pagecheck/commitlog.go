package pagecheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// pg_xact has no checksums, and a commit that it lacks makes its rows disappear. Every transaction before the oldest one that was
// running at a replica's last checkpoint has its final status in that replica's files, so those can be compared.

const (
	statusesPerByte    = 4
	commitSegmentSize  = 32 * pgdata.PageSize
	statusesPerSegment = statusesPerByte * commitSegmentSize
	statusCommitted    = 1
)

func getCommitSegmentPath(transactionID uint32) string {
	return fmt.Sprintf("pg_xact/%04X", transactionID/statusesPerSegment)
}

// CountCommits shortens transactions to one segment, and to those whose status in the file is final.
func (c *Checker) CountCommits(ctx context.Context, transactions api.TransactionRange) (*api.CommitCount, error) {
	position, positionErr := c.GetPosition()
	control, err := pgdata.ReadControlFile(c.DataDirectory)
	if err := errors.Join(positionErr, err); err != nil {
		return nil, err
	}
	reply, firstIndex := &api.CommitCount{Timeline: position.Timeline}, transactions.FirstID%statusesPerSegment
	// Transaction ids wrap around.
	if finalCount := int32(control.OldestActiveTransactionID - transactions.FirstID); control.OldestActiveTransactionID != 0 && finalCount > 0 {
		reply.TransactionCount = min(transactions.Count, uint32(finalCount), statusesPerSegment-firstIndex)
	}
	buffer, err := mapAlignedBuffer(commitSegmentSize)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Munmap(buffer) }()
	byteCount, err := readUncached(filepath.Join(c.DataDirectory, getCommitSegmentPath(transactions.FirstID)), buffer, 0)
	if errors.Is(err, fs.ErrNotExist) {
		// VACUUM removes a segment before a checkpoint records that. A statement that needs a lost one fails.
		reply.IsRemoved = true
	} else if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EIO) {
		return nil, err
	}
	for index := firstIndex; index < min(firstIndex+reply.TransactionCount, uint32(byteCount)*statusesPerByte); index++ {
		if buffer[index/statusesPerByte]>>(2*(index%statusesPerByte))&3 == statusCommitted {
			reply.CommitCount++
		}
	}
	return reply, c.Budget.WaitForBytes(ctx, byteCount)
}

// lacksCommits reports whether both peers have the same number of commits among transactions, and this replica has fewer.
// It is false while a peer does not answer.
func (c *Checker) lacksCommits(ctx context.Context, transactions api.TransactionRange) (bool, error) {
	for transactions.Count > 0 {
		own, err := c.CountCommits(ctx, transactions)
		if err != nil || own.IsRemoved {
			return false, err
		}
		var peerCounts []uint32
		transactions.Count = own.TransactionCount
		for _, peer := range c.ListPeers() {
			other, err := c.ReadPeerCommitCount(ctx, peer, transactions)
			if err != nil || other.IsRemoved || other.Timeline != own.Timeline || other.CommitCount <= own.CommitCount && other.TransactionCount == own.TransactionCount {
				return false, ctx.Err()
			}
			transactions.Count, peerCounts = min(transactions.Count, other.TransactionCount), append(peerCounts, other.CommitCount)
		}
		// A peer with an earlier checkpoint has counted fewer transactions, so all three count those again.
		if transactions.Count == own.TransactionCount {
			return len(peerCounts) > 1 && peerCounts[0] == peerCounts[1], nil
		}
	}
	return false, nil
}

// checkCommitLog calls awaitTurn before it reads byteCount bytes.
func (c *Checker) checkCommitLog(ctx context.Context, awaitTurn func(byteCount int) error) error {
	control, err := pgdata.ReadControlFile(c.DataDirectory)
	if err != nil || control.OldestActiveTransactionID == 0 {
		return err
	}
	for id := control.OldestTransactionID; int32(control.OldestActiveTransactionID-id) > 0; id += statusesPerSegment - id%statusesPerSegment {
		if err := awaitTurn(commitSegmentSize); err != nil {
			return err
		}
		transactions := api.TransactionRange{FirstID: id, Count: statusesPerSegment}
		isDamaged, err := confirmFinding(ctx, func() (bool, error) { return c.lacksCommits(ctx, transactions) })
		if err != nil {
			return err
		}
		if isDamaged {
			return fmt.Errorf("%w: %s lacks commits that both other replicas have", ErrDamaged, getCommitSegmentPath(id))
		}
	}
	return nil
}
