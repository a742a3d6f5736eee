package pagecheck

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// The delay before each further read of a suspect page doubles from minRecheckDelay to maxRecheckDelay.
	minRecheckDelay = 20 * time.Millisecond
	maxRecheckDelay = 10 * time.Second
	// checkpointDelay lets a race end by itself, before it costs a checkpoint.
	checkpointDelay     = time.Second
	confirmationTimeout = time.Hour
)

// ErrDamaged reports a page that only a copy of the replica can repair.
var ErrDamaged = errors.New("a page is damaged")

// Replica is the server whose files are checked, and its access to the site's other replicas.
type Replica interface {
	// GetPosition returns a position that the server has reached. It fails unless the server is a primary or has caught up.
	GetPosition() (domain.Position, error)
	// ReadLogEnd returns an LSN that follows the start of every record that has changed a file so far.
	ReadLogEnd(ctx context.Context) (domain.LSN, error)
	// IsInCatalog reports whether the file at path belongs to a logged relation.
	IsInCatalog(ctx context.Context, path string) (bool, error)
	// RunCheckpoint attempts a checkpoint or a restartpoint whose redo LSN follows the end of the log.
	RunCheckpoint(ctx context.Context) error
	ListPeers() []string
	ReadPeerDigests(ctx context.Context, peer string, ranges []api.PageRange) (*api.PageDigests, error)
	ReadPeerCommitCount(ctx context.Context, peer string, transactions api.TransactionRange) (*api.CommitCount, error)
	ReadPeerSectorCount(ctx context.Context, peer string, sectors api.SectorRange) (*api.SectorCount, error)
}

// Checker is safe for concurrent use.
type Checker struct {
	Replica
	DataDirectory string
	Budget        *budget.Budget
}

// version is one page in one replica's file.
type version struct {
	digest
	replayed domain.Position
	redoLSN  domain.LSN
}

// suspect is a page that the peers contradict. Its range has one page.
type suspect struct {
	api.PageRange
	own version
	// minPeerLSN is the lowest LSN that those peers had replayed.
	minPeerLSN domain.LSN
}

func decodeVersions(reply *api.PageDigests, pageCount int) ([]version, error) {
	digests, versions := make([]digest, pageCount), make([]version, pageCount)
	_, err := binary.Decode(reply.Digests, binary.BigEndian, digests)
	for index, decoded := range digests {
		versions[index] = version{decoded, reply.Replayed, reply.RedoLSN}
	}
	return versions, err
}

// isContradicted reports whether peer has what the file of own should hold, and does not.
func isContradicted(own, peer version) bool {
	switch {
	case own.replayed.Timeline != peer.replayed.Timeline:
		return false
	case own.State == pageInvalid:
		return peer.State != pageInvalid
	case peer.State != pageWithItems || own.State == pageWithItems && own.Hash == peer.Hash:
		return false
	case own.LSN < peer.LSN:
		return peer.LSN <= own.redoLSN
	default:
		return own.LSN == peer.LSN || own.LSN <= peer.redoLSN
	}
}

// isOutvoted takes the versions of the peers that have answered.
func isOutvoted(own version, peers []version) bool {
	// A copy repeats a zeroed page, so a peer that has one too is no evidence.
	isHole := own.State == pageZero && !slices.ContainsFunc(peers, func(peer version) bool { return peer.State != pageZero && !isContradicted(own, peer) })
	if own.State == pageInvalid || isHole {
		return slices.ContainsFunc(peers, func(peer version) bool { return isContradicted(own, peer) })
	}
	return len(peers) > 1 && !slices.ContainsFunc(peers, func(peer version) bool { return !isContradicted(own, peer) || peer.Hash != peers[0].Hash })
}

func splitRanges(ranges []api.PageRange) (pages []api.PageRange) {
	for _, whole := range ranges {
		for index := range whole.PageCount {
			pages = append(pages, api.PageRange{Path: whole.Path, FirstIndex: whole.FirstIndex + index, PageCount: 1})
		}
	}
	return pages
}

// findSuspects asks a second peer only if the first does not answer, or does not confirm every page.
func (c *Checker) findSuspects(ctx context.Context, ranges []api.PageRange) (suspects []suspect, err error) {
	reply, err := c.ReadDigests(ctx, ranges)
	if err != nil {
		return nil, err
	}
	pages := splitRanges(ranges)
	own, err := decodeVersions(reply, len(pages))
	peers := make([][]version, len(pages))
	minPeerLSN := pgdata.NoLimit
	for _, peer := range c.ListPeers() {
		reply, err := c.ReadPeerDigests(ctx, peer, ranges)
		if err != nil {
			continue
		}
		versions, err := decodeVersions(reply, len(pages))
		if err != nil {
			return nil, fmt.Errorf("the digests of %s: %w", peer, err)
		}
		isConfirmed := true
		minPeerLSN = min(minPeerLSN, reply.Replayed.LSN)
		for index, other := range versions {
			peers[index] = append(peers[index], other)
			isConfirmed = isConfirmed && own[index].State != pageInvalid && !isContradicted(own[index], other)
		}
		if isConfirmed {
			return nil, nil
		}
	}
	for index, page := range pages {
		if isOutvoted(own[index], peers[index]) {
			suspects = append(suspects, suspect{page, own[index], minPeerLSN})
		}
	}
	return suspects, errors.Join(err, ctx.Err())
}

// recheckSuspects returns those of previous that are unchanged, and still contradicted.
func (c *Checker) recheckSuspects(ctx context.Context, previous []suspect) ([]suspect, error) {
	ranges, versions := make([]api.PageRange, len(previous)), map[api.PageRange]version{}
	for index, page := range previous {
		ranges[index], versions[page.PageRange] = page.PageRange, page.own
	}
	suspects, err := c.findSuspects(ctx, ranges)
	return slices.DeleteFunc(suspects, func(page suspect) bool {
		before := versions[page.PageRange]
		return page.own.digest != before.digest || page.own.replayed.Timeline != before.replayed.Timeline
	}), err
}

// CheckRanges returns ErrDamaged for a page that meets the conditions in the package comment. Any other error leaves the ranges unchecked.
func (c *Checker) CheckRanges(ctx context.Context, ranges []api.PageRange) error {
	suspects, err := c.findSuspects(ctx, ranges)
	if err != nil || len(suspects) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	readLSN, err := c.ReadLogEnd(ctx)
	// Peers that lag behind a truncation need no checkpoint either.
	replayedLSN := suspects[0].own.replayed.LSN
	for delay := minRecheckDelay; err == nil && len(suspects) > 0; delay = min(2*delay, maxRecheckDelay) {
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
		if suspects, err = c.recheckSuspects(ctx, suspects); err == nil && len(suspects) > 0 && delay >= checkpointDelay && suspects[0].minPeerLSN >= replayedLSN {
			suspects, err = c.confirmSuspect(ctx, suspects, readLSN)
		}
	}
	return err
}

// confirmSuspect takes the next step for the first of suspects, which were first read before readLSN. It returns those that remain.
func (c *Checker) confirmSuspect(ctx context.Context, suspects []suspect, readLSN domain.LSN) ([]suspect, error) {
	first := suspects[0]
	switch isUsed, err := c.IsInCatalog(ctx, first.Path); {
	case err != nil || !isUsed:
		return slices.DeleteFunc(suspects, func(page suspect) bool { return page.Path == first.Path }), err
	case first.own.redoLSN <= readLSN:
		return suspects, c.RunCheckpoint(ctx)
	case first.minPeerLSN <= readLSN:
		return suspects, nil
	case first.own.State == pageInvalid:
		return nil, fmt.Errorf("%w: page %d of %s is unreadable, or has an invalid header or checksum", ErrDamaged, first.FirstIndex, first.Path)
	default:
		return nil, fmt.Errorf("%w: page %d of %s lacks the tuples that both other replicas have", ErrDamaged, first.FirstIndex, first.Path)
	}
}

// CheckContent is CheckRanges for content that a copy has read at offset in the file at path. Pages with valid checksums need no peer.
func (c *Checker) CheckContent(ctx context.Context, control pgdata.ControlFile, path string, offset int64, content []byte) error {
	firstIndex, pageCount := offset/pgdata.PageSize, int64(len(content)/pgdata.PageSize)
	firstBlock := control.FindFirstBlock(path) + uint32(firstIndex)
	for index := range pageCount {
		if page := pgdata.Page(content[index*pgdata.PageSize:][:pgdata.PageSize]); !control.HasChecksums() || !page.HasValidChecksum(firstBlock+uint32(index)) {
			return c.CheckRanges(ctx, listRanges(path, firstIndex+index, firstIndex+pageCount))
		}
	}
	return nil
}

func listRanges(path string, firstIndex, endIndex int64) (ranges []api.PageRange) {
	for index := firstIndex; index < endIndex; index += maxRangePageCount {
		ranges = append(ranges, api.PageRange{Path: path, FirstIndex: index, PageCount: min(maxRangePageCount, endIndex-index)})
	}
	return ranges
}
