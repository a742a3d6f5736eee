package redis

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// An append-only file of commands has no checksum, so damage inside a value loads without an error. The agent
// keeps one in a file beside it, and extends it before any write is acknowledged or confirmed. A start therefore
// discards the bytes that no checksum covers. Files without a binding checksum load whole: those of an earlier
// release, of an adoption in progress, and of a manual repair.
const (
	incrementalSuffix  = ".incr.aof"
	incrementalPattern = ".*" + incrementalSuffix
	// commandFilePattern also matches a base file that was written without aof-use-rdb-preamble.
	commandFilePattern = ".*.aof"
	checksumSuffix     = ".crc32"
	checksumFormat     = "size=%d crc32=%x\n"
	// bindingFormat follows checksumFormat, and has the checksum of that line.
	bindingFormat = "binding=%08x\n"
	// maxChecksumStep is the most bytes by which the periodic check extends a checksum, since writes wait for it.
	maxChecksumStep = 16 << 20
	// finalChecksumTimeout bounds the wait for a disk that may hang.
	finalChecksumTimeout = time.Second
)

// prefixChecksum covers the first size bytes of a file.
type prefixChecksum struct {
	size  int64
	value uint32
	// isBinding is set if no saved write lies after size, in this file or a later one.
	isBinding bool
}

func (c *prefixChecksum) Write(part []byte) (int, error) {
	c.size, c.value = c.size+int64(len(part)), crc32.Update(c.value, crc32.IEEETable, part)
	return len(part), nil
}

// extendFromFile adds at most maxSize further bytes of the file at path, and syncs those, so that no power loss changes them.
func (c *prefixChecksum) extendFromFile(path string, maxSize int64) (addedSize int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if addedSize, err = io.Copy(c, io.NewSectionReader(file, c.size, maxSize)); err != nil || addedSize == 0 {
		return 0, err
	}
	return addedSize, file.Sync()
}

func (c *prefixChecksum) encode() []byte {
	encoded := fmt.Appendf(nil, checksumFormat, c.size, c.value)
	if c.isBinding {
		encoded = fmt.Appendf(encoded, bindingFormat, crc32.ChecksumIEEE(encoded))
	}
	return encoded
}

// readChecksum returns the zero value if the checksum of the file at path is missing or unreadable.
func readChecksum(path string) (stored prefixChecksum) {
	content, _ := files.ReadIfPresent(path + checksumSuffix)
	if _, err := fmt.Sscanf(content, checksumFormat, &stored.size, &stored.value); err != nil {
		return prefixChecksum{}
	}
	stored.isBinding = true
	stored.isBinding = strings.HasPrefix(content, string(stored.encode()))
	return stored
}

// writeChecksum is atomic and durable: it creates the file by a rename, and then overwrites a part of one sector.
func writeChecksum(path string, checksum prefixChecksum) error {
	file, err := os.OpenFile(path+checksumSuffix, os.O_WRONLY|syscall.O_DSYNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(path+checksumSuffix, checksum.encode())
	}
	if err != nil {
		return err
	}
	_, err = file.Write(checksum.encode())
	return errors.Join(err, file.Close())
}

// checksumPosition is checksumWrites for a standby that has reached position.
func (e *Engine) checksumPosition(position domain.Position, generation uint64) error {
	reached := coveredPosition{position, generation}
	if covered := e.covered.Load(); covered != nil && *covered == reached {
		return nil
	}
	if err := e.checksumWrites(); err != nil {
		return err
	}
	e.covered.Store(&reached)
	return nil
}

// coveredPosition is a position that the checksums cover in one generation of persistenceState.
type coveredPosition struct {
	position   domain.Position
	generation uint64
}

// checksumWrites covers every write that the server has logged. It precedes their confirmation.
func (e *Engine) checksumWrites() error { return e.updateChecksums(incrementalPattern, math.MaxInt64) }

// updateChecksums is extendChecksumsLocked for a server whose files are known to hold its data.
func (e *Engine) updateChecksums(pattern string, maxSize int64) error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	if !e.persistence.isConfirmed() {
		return nil
	}
	return e.extendChecksumsLocked(pattern, maxSize)
}

// checksumStoppedServer covers the last writes of direct clients, once the agent has ended the server.
func (e *Engine) checksumStoppedServer() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = e.checksumWrites() // none of those writes is saved
	}()
	select {
	case <-done:
	case <-time.After(finalChecksumTimeout):
	}
}

// checksumLoadedFiles covers the files of a server that has just loaded them.
func (e *Engine) checksumLoadedFiles() error {
	if err := e.removeChecksums(isChecksumStale); err != nil {
		return err
	}
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	return e.extendChecksumsLocked(commandFilePattern, math.MaxInt64)
}

// extendChecksumsLocked covers at most maxSize further bytes of each file that matches pattern. The checksum of a
// file that a rewrite has removed stays until a later incremental file has one, since it shows that they are binding.
func (e *Engine) extendChecksumsLocked(pattern string, maxSize int64) (failure error) {
	var hasNewChecksum bool
	for _, path := range e.listAppendOnlyFiles(pattern) {
		checksum := readChecksum(path)
		addedSize, err := checksum.extendFromFile(path, maxSize)
		if err == nil && addedSize > 0 {
			checksum.isBinding = !e.isAdopting.Load()
			err = writeChecksum(path, checksum)
			hasNewChecksum = hasNewChecksum || err == nil && addedSize == checksum.size && strings.HasSuffix(path, incrementalSuffix)
		}
		if !errors.Is(err, fs.ErrNotExist) { // a rewrite removes the file
			failure = errors.Join(failure, err)
		}
	}
	if !hasNewChecksum {
		return failure
	}
	return errors.Join(failure, e.removeChecksumsLocked(isChecksumStale))
}

// verifyChecksums returns errDamagedFiles for a file whose content has changed. A shorter one is an old disk.
func (e *Engine) verifyChecksums() error {
	for _, path := range e.listAppendOnlyFiles(commandFilePattern) {
		var actual prefixChecksum
		expected := readChecksum(path)
		if _, err := actual.extendFromFile(path, expected.size); err != nil {
			return err
		}
		if actual.size == expected.size && actual.value != expected.value {
			return fmt.Errorf("%w: %s does not match its %s file", errDamagedFiles, path, checksumSuffix)
		}
	}
	return nil
}

// discardUncoveredWrites truncates the log of a stopped server at the first byte that no checksum covers.
func (e *Engine) discardUncoveredWrites() error {
	isBinding := func(path string) bool { return readChecksum(strings.TrimSuffix(path, checksumSuffix)).isBinding }
	checksumPaths := e.listAppendOnlyFiles(incrementalPattern + checksumSuffix)
	if len(checksumPaths) == 0 || !isBinding(checksumPaths[len(checksumPaths)-1]) {
		return nil
	}
	paths := e.listAppendOnlyFiles(incrementalPattern)
	firstIndex := slices.IndexFunc(paths, func(path string) bool { return getFileSize(path) > readChecksum(path).size })
	if firstIndex < 0 {
		return nil
	}
	firstPath := paths[firstIndex]
	coveredSize := readChecksum(firstPath).size
	slog.Info("discarding writes that were never acknowledged", "resource", e.Resource.Name, "path", firstPath, "offset", coveredSize)
	// From the end, so that an interruption leaves no gap in the log.
	for _, path := range slices.Backward(paths[firstIndex+1:]) {
		if err := truncateFile(path, 0); err != nil {
			return err
		}
	}
	return truncateFile(firstPath, coveredSize)
}

func truncateFile(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Sync(), file.Close())
}

// getFileSize returns -1 for a missing file.
func getFileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return -1
	}
	return info.Size()
}

// isChecksumStale reports whether the file at path has been removed or truncated, as the server does with an incomplete command.
func isChecksumStale(path string) bool { return getFileSize(path) < readChecksum(path).size }

// removeChecksums removes the checksum of each file whose path isSelected accepts.
func (e *Engine) removeChecksums(isSelected func(path string) bool) error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	return e.removeChecksumsLocked(isSelected)
}

func (e *Engine) removeChecksumsLocked(isSelected func(path string) bool) (err error) {
	for _, path := range e.listAppendOnlyFiles(commandFilePattern + checksumSuffix) {
		if isSelected(strings.TrimSuffix(path, checksumSuffix)) {
			err = errors.Join(err, files.RemoveIfPresent(path))
		}
	}
	return err
}
