package redis

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

// An append-only file of commands has no checksum, so damage inside a value loads without an error, and so does a part that is
// empty or ends after any command. The agent keeps a length and a checksum in a file beside each part, and extends them before any
// write is acknowledged or confirmed. A start therefore discards the bytes that no checksum covers. Files without a binding
// checksum load whole: those of an earlier release, of an adoption in progress, and of a manual repair.
const (
	incrementalSuffix  = ".incr.aof"
	incrementalPattern = ".*" + incrementalSuffix
	// maxChecksumStep is the most bytes by which the periodic check extends a checksum.
	maxChecksumStep = 16 << 20
	// finalChecksumTimeout bounds the wait for a disk that may hang.
	finalChecksumTimeout = time.Second
)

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
func (e *Engine) checksumWrites() error { return e.updateChecksums(math.MaxInt64) }

// updateChecksums is extendChecksumsLocked for a server whose files are known to hold its data.
func (e *Engine) updateChecksums(maxSize int64) error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	if !e.persistence.isConfirmed() {
		return nil
	}
	m, err := e.visitManifest(func(m manifest) error { return e.extendChecksumsLocked(m, maxSize) })
	if err == nil && len(m.incrementalPaths) == 0 {
		err = fmt.Errorf("%w: %s is missing or names no incremental file", errDamagedFiles, e.getAppendOnlyPrefix()+manifestSuffix)
	}
	if errors.Is(err, errDamagedFiles) {
		e.runtimeDamage.Store(new(err))
	}
	return err
}

// visitManifest repeats visit while a rewrite replaces the files that it uses. The server changes the manifest before it removes a file.
func (e *Engine) visitManifest(visit func(manifest) error) (manifest, error) {
	m, err := e.readManifest()
	for err == nil {
		visitErr, previous := visit(m), m
		if !errors.Is(visitErr, fs.ErrNotExist) {
			return m, visitErr
		}
		if m, err = e.readManifest(); err == nil && m.content == previous.content {
			err = fmt.Errorf("%w: %w", errDamagedFiles, visitErr)
		}
	}
	return m, err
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
	if err := e.reconcileChecksums(); err != nil {
		return err
	}
	e.checksumMutex.Lock()
	_, err := e.visitManifest(func(m manifest) error { return e.extendChecksumsLocked(m, math.MaxInt64) })
	e.checksumMutex.Unlock()
	if err != nil {
		return err
	}
	return e.extendBaseChecksum(math.MaxInt64)
}

// extendChecksumsLocked records the length of the base file, and covers at most maxSize further bytes of each incremental file. It leaves no
// gap: a file gets a checksum only once all earlier ones are covered.
func (e *Engine) extendChecksumsLocked(m manifest, maxSize int64) error {
	if err := e.recordBaseLengthLocked(m); err != nil {
		return err
	}
	var hasNewChecksum bool
	for _, path := range m.incrementalPaths {
		checksum, err := readChecksum(path)
		if err != nil {
			return err
		}
		addedSize, err := checksum.extendFromFile(path, maxSize)
		if err == nil && addedSize > 0 {
			checksum.isBinding, hasNewChecksum = !e.isAdopting.Load(), hasNewChecksum || !checksum.isPresent
			err = writeChecksum(path, checksum)
		}
		if err != nil {
			return err
		}
		if addedSize == maxSize {
			break
		}
	}
	if !hasNewChecksum {
		return nil
	}
	// The checksum of a file that a rewrite has removed stays until now, since it shows that they are binding.
	return e.removeChecksumsLocked(func(path string) bool { return e.isReplaced(m, path) })
}

// isReplaced reports whether a rewrite has replaced the part at path with those of m.
func (e *Engine) isReplaced(m manifest, path string) bool {
	if strings.HasSuffix(path, incrementalSuffix) {
		return e.parsePartNumber(path) < m.firstNumber
	}
	return m.basePath != "" && e.parsePartNumber(path) < e.parsePartNumber(m.basePath)
}

// recordBaseLengthLocked reads none of the file, since writes wait for it.
func (e *Engine) recordBaseLengthLocked(m manifest) error {
	if m.basePath == "" || m.firstNumber == 0 {
		return nil
	}
	length, err := readFileSize(m.basePath)
	if err != nil {
		return err
	}
	switch checksum, err := readChecksum(m.basePath); {
	case err != nil:
		return err
	case checksum.nextNumber != 0:
		return checkBaseLength(m, checksum, length)
	default:
		checksum.baseLength, checksum.nextNumber = length, m.firstNumber
		return writeChecksum(m.basePath, checksum)
	}
}

// checkBaseLength compares the base file of m, which has length bytes, with what checksum has recorded.
func checkBaseLength(m manifest, checksum prefixChecksum, length int64) error {
	switch {
	case length == 0 && strings.HasSuffix(m.basePath, ".rdb"): // The server would load it as an empty file of commands.
		return fmt.Errorf("%w: %s is empty", errDamagedFiles, m.basePath)
	case checksum.nextNumber == 0:
	case length != checksum.baseLength:
		return buildLengthError(m.basePath, length, checksum.baseLength)
	case m.firstNumber != checksum.nextNumber:
		return fmt.Errorf("%w: the manifest continues %s with file number %d, expected %d", errDamagedFiles, m.basePath, m.firstNumber, checksum.nextNumber)
	}
	return nil
}

// extendBaseChecksum covers at most maxSize further bytes of a base file whose length is recorded. No write waits while it reads them.
func (e *Engine) extendBaseChecksum(maxSize int64) error {
	_, err := e.visitManifest(func(m manifest) error {
		if m.basePath == "" {
			return nil
		}
		e.checksumMutex.Lock()
		previous, err := readChecksum(m.basePath)
		e.checksumMutex.Unlock()
		if err != nil || previous.nextNumber == 0 || previous.size == previous.baseLength {
			return err
		}
		extended := previous
		if _, err := extended.extendFromFile(m.basePath, maxSize); err != nil {
			return err
		}
		e.checksumMutex.Lock()
		defer e.checksumMutex.Unlock()
		if current, err := readChecksum(m.basePath); err != nil || current != previous {
			return err
		}
		return writeChecksum(m.basePath, extended)
	})
	return err
}

// isChecksumStale reports whether the file at path has been removed or shortened, as a server that runs without the agent may do.
func isChecksumStale(path string) bool {
	size, sizeErr := readFileSize(path)
	stored, err := readChecksum(path)
	return errors.Is(sizeErr, fs.ErrNotExist) || sizeErr == nil && err == nil && (size < stored.size || stored.nextNumber != 0 && size != stored.baseLength)
}

// removeChecksums removes the checksum of each file whose path isSelected accepts.
func (e *Engine) removeChecksums(isSelected func(path string) bool) error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	return e.removeChecksumsLocked(isSelected)
}

// removeChecksumsLocked begins with the last file, so that an interruption leaves no gap.
func (e *Engine) removeChecksumsLocked(isSelected func(path string) bool) error {
	paths, err := e.listAppendOnlyFiles("*" + checksumSuffix)
	for _, path := range slices.Backward(paths) {
		if err == nil && isSelected(strings.TrimSuffix(path, checksumSuffix)) {
			err = runWithFaults(files.RemoveIfPresent, path)
		}
	}
	return err
}
