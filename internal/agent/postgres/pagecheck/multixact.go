package pagecheck

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/clock"
)

// pg_multixact has no checksums either, and a row whose updater it lacks stays visible beside its next version. The server only appends to
// its files, and they hold everything before the position of the replica's last checkpoint.

const (
	offsetsDirectory = "pg_multixact/offsets"
	membersDirectory = "pg_multixact/members"
	sectorSize       = 512
)

// multixactLayout describes the pages of one directory, which hold groups of entries.
type multixactLayout struct{ groupSize, entriesPerGroup uint32 }

var multixactLayouts = map[string]multixactLayout{offsetsDirectory: {4, 1}, membersDirectory: {20, 4}}

// countFinalSectors returns how many sectors at the start of a segment precede the entry nextIndex, which wraps around.
func (l multixactLayout) countFinalSectors(segmentNumber, nextIndex uint32) int {
	entriesPerPage := pgdata.PageSize / l.groupSize * l.entriesPerGroup
	entryCount := uint32(max(0, int32(nextIndex-segmentNumber*(commitSegmentSize/pgdata.PageSize)*entriesPerPage)))
	size := int(entryCount/entriesPerPage)*pgdata.PageSize + int(entryCount%entriesPerPage/l.entriesPerGroup*l.groupSize)
	return min(size, commitSegmentSize) / sectorSize
}

func getMultixactPath(sectors api.SectorRange) string {
	return fmt.Sprintf("%s/%04X", sectors.Directory, sectors.SegmentNumber)
}

// CountSectors counts those of sectors that are not zero.
func (c *Checker) CountSectors(ctx context.Context, sectors api.SectorRange) (*api.SectorCount, error) {
	if _, isKnown := multixactLayouts[sectors.Directory]; !isKnown {
		return nil, fmt.Errorf("the directory is %q, expected %s or %s", sectors.Directory, offsetsDirectory, membersDirectory)
	}
	position, err := c.GetPosition()
	if err != nil {
		return nil, err
	}
	buffer, err := mapAlignedBuffer(commitSegmentSize)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Munmap(buffer) }()
	byteCount, err := readUncached(filepath.Join(c.DataDirectory, getMultixactPath(sectors)), buffer, 0)
	reply := &api.SectorCount{Timeline: position.Timeline, IsRemoved: errors.Is(err, fs.ErrNotExist)}
	if err != nil && !reply.IsRemoved && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EIO) {
		return nil, err
	}
	for sector := range slices.Chunk(buffer[:min(byteCount, int(sectors.Count)*sectorSize)], sectorSize) {
		if len(bytes.TrimLeft(sector, "\x00")) > 0 {
			reply.WrittenCount++
		}
	}
	return reply, c.Budget.WaitForBytes(ctx, byteCount)
}

// lacksSectors reports whether both peers have written more of the segment's final sectors than this replica. It is false while a peer does not answer.
func (c *Checker) lacksSectors(ctx context.Context, sectors api.SectorRange) (bool, error) {
	control, err := pgdata.ReadControlFile(c.DataDirectory)
	if err != nil {
		return false, err
	}
	nextIndex := control.NextMultixactID
	if sectors.Directory == membersDirectory {
		nextIndex = control.NextMemberOffset
	}
	sectors.Count = uint32(multixactLayouts[sectors.Directory].countFinalSectors(sectors.SegmentNumber, nextIndex))
	own, err := c.CountSectors(ctx, sectors)
	if err != nil || own.IsRemoved || own.WrittenCount == sectors.Count {
		return false, err
	}
	peers := c.ListPeers()
	for _, peer := range peers {
		if other, err := c.ReadPeerSectorCount(ctx, peer, sectors); err != nil || other.Timeline != own.Timeline || other.WrittenCount <= own.WrittenCount {
			return false, ctx.Err()
		}
	}
	return len(peers) > 1, nil
}

// checkMultixacts calls awaitTurn before it reads byteCount bytes.
func (c *Checker) checkMultixacts(ctx context.Context, awaitTurn func(byteCount int) error) error {
	for directory := range multixactLayouts {
		entries, err := os.ReadDir(filepath.Join(c.DataDirectory, directory))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			number, err := strconv.ParseUint(entry.Name(), 16, 32)
			if err != nil {
				continue
			}
			sectors := api.SectorRange{Directory: directory, SegmentNumber: uint32(number)}
			if err := awaitTurn(commitSegmentSize); err != nil {
				return err
			}
			if isDamaged, err := confirmFinding(ctx, func() (bool, error) { return c.lacksSectors(ctx, sectors) }); err != nil {
				return err
			} else if isDamaged {
				return fmt.Errorf("%w: %s has zeros where both other replicas have entries", ErrDamaged, getMultixactPath(sectors))
			}
		}
	}
	return nil
}

// confirmFinding repeats a check that finds damage. A rewind or a copy may have begun during its read, and the next one fails by then.
func confirmFinding(ctx context.Context, check func() (isDamaged bool, err error)) (bool, error) {
	if isDamaged, err := check(); !isDamaged {
		return false, err
	}
	if err := clock.Sleep(ctx, checkpointDelay); err != nil {
		return false, err
	}
	return check()
}
