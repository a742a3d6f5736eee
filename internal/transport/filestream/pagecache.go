package filestream

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A copy passes far more data than the page cache holds, and would evict the pages of every database
	// on both hosts. Files below minUncachedSize, such as the catalogs, are cached as usual.
	minUncachedSize = MaxChunkSize
	// The kernel evicts only whole folios, and no folio crosses a multiple of evictionSize.
	evictionSize = 8 << 20
)

// SourceFile reads a file at increasing offsets, and evicts the pages that were not in the page cache
// when it was opened.
type SourceFile struct {
	file *os.File
	// residency is the result of readResidency for the pages from evictedOffset on.
	residency     []byte
	evictedOffset int64
}

// OpenSourceFile opens the file at path, which had size bytes when it was listed.
func OpenSourceFile(path string, size int64) (*SourceFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	source := &SourceFile{file: file}
	if size >= minUncachedSize {
		// On a filesystem without mmap, the file is cached as usual.
		source.residency, _ = readResidency(file, int(size))
	}
	return source, nil
}

// ReadAt implements io.ReaderAt.
func (f *SourceFile) ReadAt(data []byte, offset int64) (int, error) {
	f.evictPages(int(offset-offset%evictionSize-f.evictedOffset) / os.Getpagesize())
	return f.file.ReadAt(data, offset)
}

// Close implements io.Closer.
func (f *SourceFile) Close() error {
	f.evictPages(len(f.residency))
	return f.file.Close()
}

// evictPages evicts those of the next pageCount pages that were not resident.
func (f *SourceFile) evictPages(pageCount int) {
	for pageCount = min(pageCount, len(f.residency)); pageCount > 0; {
		runLength := 1
		for runLength < pageCount && f.residency[runLength]&1 == f.residency[0]&1 {
			runLength++
		}
		byteCount := int64(runLength * os.Getpagesize())
		if f.residency[0]&1 == 0 {
			_ = unix.Fadvise(int(f.file.Fd()), f.evictedOffset, byteCount, unix.FADV_DONTNEED)
		}
		f.residency, f.evictedOffset, pageCount = f.residency[runLength:], f.evictedOffset+byteCount, pageCount-runLength
	}
}

// readResidency returns one byte for each page in the first size bytes of file. Its lowest bit is set
// if the page is in the page cache.
func readResidency(file *os.File, size int) ([]byte, error) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	residency := make([]byte, (size-1)/os.Getpagesize()+1)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(size), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		residency, err = nil, errno
	}
	return residency, errors.Join(err, unix.Munmap(mapping))
}

// syncAndEvict syncs a file or a directory, and removes its clean pages from the page cache.
func syncAndEvict(file *os.File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if info, err := file.Stat(); err == nil && info.Size() >= minUncachedSize {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return nil
}

func startWriteback(file *os.File) error { return syncFileRange(file, unix.SYNC_FILE_RANGE_WRITE) }

// waitForWriteback consumes the error of a failed write, which a later fsync would not report again.
func waitForWriteback(file *os.File) error {
	return syncFileRange(file, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

// syncFileRange does nothing where the call is not supported.
func syncFileRange(file *os.File, flags int) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, flags)
	if err == nil || slices.Contains([]error{unix.ENOSYS, unix.EOPNOTSUPP, unix.EINVAL, unix.ESPIPE, unix.EPERM}, err) {
		return nil
	}
	return &os.PathError{Op: "sync_file_range", Path: file.Name(), Err: err}
}
