package pagecheck

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxRangePageCount is the most that is read at once, and maxRequestPageCount the most in one call.
	maxRangePageCount   = 128
	maxRequestPageCount = 1024
	maxFirstIndex       = 1 << 32
)

type pageState uint8

const (
	// pageAbsent lies beyond the end of its file.
	pageAbsent pageState = iota
	pageZero
	pageInvalid
	// pageWithoutItems is valid, and has no tuples that can be compared.
	pageWithoutItems
	pageWithItems
)

// digest is an entry of api.PageDigests.
type digest struct {
	State pageState
	LSN   domain.LSN
	// Hash covers the tuples of a pageWithItems, and all bytes of a pageInvalid.
	Hash uint32
}

func computeDigest(page pgdata.Page, block uint32, hasChecksums bool) digest {
	if len(page) < pgdata.PageSize {
		return digest{}
	}
	if page.IsZero() {
		return digest{State: pageZero}
	}
	if !page.HasValidHeader() || hasChecksums && !page.HasValidChecksum(block) {
		return digest{State: pageInvalid, Hash: crc32.ChecksumIEEE(page)}
	}
	if hash, hasItems := page.HashItems(); hasItems {
		return digest{State: pageWithItems, LSN: page.GetLSN(), Hash: hash}
	}
	return digest{State: pageWithoutItems, LSN: page.GetLSN()}
}

func validateRanges(ranges []api.PageRange) error {
	var pageCount int64
	for _, pages := range ranges {
		_, _, isRelation := pgdata.ParseRelationFile(pages.Path)
		if !isRelation || !filepath.IsLocal(pages.Path) {
			return fmt.Errorf("path is %q, expected a relation's file", pages.Path)
		}
		pageCount += pages.PageCount
		if pages.FirstIndex < 0 || pages.FirstIndex > maxFirstIndex || pages.PageCount < 1 || pages.PageCount > maxRangePageCount || pageCount > maxRequestPageCount {
			return fmt.Errorf("the range is %+v, expected 1 to %d pages, and at most %d in all", pages, maxRangePageCount, maxRequestPageCount)
		}
	}
	return nil
}

// ReadDigests answers a peer, within the host's budget.
func (c *Checker) ReadDigests(ctx context.Context, ranges []api.PageRange) (*api.PageDigests, error) {
	replayed, positionErr := c.GetPosition()
	control, err := pgdata.ReadControlFile(c.DataDirectory)
	if err := errors.Join(positionErr, err, validateRanges(ranges)); err != nil {
		return nil, err
	}
	buffer, err := mapAlignedBuffer(maxRangePageCount * pgdata.PageSize)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Munmap(buffer) }()
	var digests []digest
	for _, pages := range ranges {
		size := int(pages.PageCount) * pgdata.PageSize
		byteCount, err := readUncached(filepath.Join(c.DataDirectory, pages.Path), buffer[:size], pages.FirstIndex*pgdata.PageSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !errors.Is(err, unix.EIO) {
			return nil, err
		}
		if byteCount > 0 {
			if err := c.Budget.WaitForBytes(ctx, byteCount); err != nil {
				return nil, err
			}
		}
		block := control.FindFirstBlock(pages.Path) + uint32(pages.FirstIndex)
		for offset := 0; offset < size; offset, block = offset+pgdata.PageSize, block+1 {
			next := computeDigest(buffer[min(offset, byteCount):min(offset+pgdata.PageSize, byteCount)], block, control.HasChecksums())
			if offset >= byteCount && errors.Is(err, unix.EIO) {
				next.State = pageInvalid
			}
			digests = append(digests, next)
		}
	}
	encoded, err := binary.Append(nil, binary.BigEndian, digests)
	return &api.PageDigests{Replayed: replayed, RedoLSN: control.RedoLSN, Digests: encoded}, err
}

// mapAlignedBuffer returns a buffer for O_DIRECT, which the caller must unmap.
func mapAlignedBuffer(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

// readUncached reads what the disk has, and evicts nothing from the page cache, if the file system allows that.
func readUncached(path string, buffer []byte, offset int64) (byteCount int, err error) {
	for _, flag := range []int{unix.O_DIRECT, 0} {
		var file *os.File
		if file, err = os.OpenFile(path, os.O_RDONLY|flag, 0); err == nil {
			byteCount, err = file.ReadAt(buffer, offset)
			_ = file.Close()
		}
		if !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	return byteCount, err
}
