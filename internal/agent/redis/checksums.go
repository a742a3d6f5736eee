package redis

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"
	"syscall"

	"siteshift.example/siteshift/internal/platform/files"
)

// An append-only file of commands has no checksum, so damage inside a value loads without an error. The agent
// keeps one in a file beside it. A missing or unreadable one covers nothing.
const (
	incrementalPattern = ".*.incr.aof"
	// commandFilePattern also matches a base file that was written without aof-use-rdb-preamble.
	commandFilePattern = ".*.aof"
	checksumSuffix     = ".crc32"
	checksumFormat     = "size=%d crc32=%x\n"
	// maxChecksumStep is the most bytes by which the periodic check extends a checksum, since writes wait for it.
	maxChecksumStep = 16 << 20
)

// prefixChecksum covers the first size bytes of a file.
type prefixChecksum struct {
	size  int64
	value uint32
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

func readChecksum(path string) (stored prefixChecksum) {
	content, _ := files.ReadIfPresent(path + checksumSuffix)
	if _, err := fmt.Sscanf(content, checksumFormat, &stored.size, &stored.value); err != nil {
		return prefixChecksum{}
	}
	return stored
}

// writeChecksum overwrites the previous value in place, so that a power loss leaves one of the two.
func writeChecksum(path string, checksum prefixChecksum) error {
	file, err := os.OpenFile(path+checksumSuffix, os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, checksumFormat, checksum.size, checksum.value)
	return errors.Join(err, file.Close())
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

// checksumLoadedFiles covers the files of a server that has just loaded them.
func (e *Engine) checksumLoadedFiles() error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	return e.extendChecksumsLocked(commandFilePattern, math.MaxInt64)
}

// extendChecksumsLocked covers at most maxSize further bytes of each file that matches pattern.
func (e *Engine) extendChecksumsLocked(pattern string, maxSize int64) (failure error) {
	for _, path := range e.listAppendOnlyFiles(pattern + checksumSuffix) {
		if !files.IsPresent(strings.TrimSuffix(path, checksumSuffix)) {
			failure = errors.Join(failure, files.RemoveIfPresent(path))
		}
	}
	for _, path := range e.listAppendOnlyFiles(pattern) {
		checksum := readChecksum(path)
		addedSize, err := checksum.extendFromFile(path, maxSize)
		if err == nil && addedSize > 0 {
			err = writeChecksum(path, checksum)
		}
		if !errors.Is(err, fs.ErrNotExist) { // a rewrite removes the file
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

// verifyChecksums returns errDamagedFiles for a file whose content has changed. A shorter one is an old disk.
func (e *Engine) verifyChecksums() error {
	for _, path := range e.listAppendOnlyFiles(commandFilePattern) {
		var actual prefixChecksum
		expected := readChecksum(path)
		if _, err := actual.extendFromFile(path, expected.size); err != nil {
			return err
		}
		if actual.size == expected.size && actual != expected {
			return fmt.Errorf("%w: %s does not match its %s file", errDamagedFiles, path, checksumSuffix)
		}
	}
	return nil
}

// removeChecksums precedes any start of the server, which may truncate a file.
func (e *Engine) removeChecksums() (err error) {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	e.persistence.invalidate()
	for _, path := range e.listAppendOnlyFiles(commandFilePattern + checksumSuffix) {
		err = errors.Join(err, files.RemoveIfPresent(path))
	}
	return err
}
