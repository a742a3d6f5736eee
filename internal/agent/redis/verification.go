package redis

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// loadingSuffix names an empty file that exists from the verification of the files until reconcileChecksums. A checksum can end inside a
// command, which the load removes, so only meanwhile may the last file be shorter than its checksum.
const loadingSuffix = ".loading"

// verifiedPart is an incremental file of a stopped server.
type verifiedPart struct {
	path     string
	size     int64
	checksum prefixChecksum
}

// prepareFiles returns errDamagedFiles unless the files of a stopped server hold all that their checksums cover. It removes what follows that.
func (e *Engine) prepareFiles() error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	m, err := e.readManifest()
	if err != nil {
		return err
	}
	isBinding, err := e.verifyManifest(m)
	if err != nil || m.content == "" {
		return err
	}
	parts, err := e.verifyParts(m)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errDamagedFiles, err)
	}
	if err == nil && isBinding {
		err = e.discardUncoveredWrites(parts)
	}
	if err != nil || len(parts) == 0 {
		return err
	}
	if err := runWithFaults(func(path string) error { return durable.WriteFile(path, nil) }, e.getAppendOnlyPrefix()+loadingSuffix); err != nil {
		return err
	}
	return runWithFaults(trimZeroTail, parts[len(parts)-1].path)
}

// verifyManifest checks that m names each file with a checksum, unless a rewrite has replaced that. isBinding is that of the last incremental file with one.
func (e *Engine) verifyManifest(m manifest) (isBinding bool, err error) {
	checksumPaths, err := e.listAppendOnlyFiles("*" + checksumSuffix)
	if err != nil {
		return false, err
	}
	var lastPath string
	for _, checksumPath := range checksumPaths {
		path := strings.TrimSuffix(checksumPath, checksumSuffix)
		if path != m.basePath && !slices.Contains(m.incrementalPaths, path) && !e.isReplaced(m, path) {
			return false, fmt.Errorf("%w: %s is missing or does not name %s", errDamagedFiles, e.getAppendOnlyPrefix()+manifestSuffix, filepath.Base(path))
		}
		if strings.HasSuffix(path, incrementalSuffix) {
			lastPath = path
		}
	}
	if lastPath == "" {
		return false, nil
	}
	last, err := readChecksum(lastPath)
	return last.isBinding, err
}

// verifyParts compares each file of m with its checksum, and returns the incremental ones.
func (e *Engine) verifyParts(m manifest) (parts []verifiedPart, err error) {
	if m.basePath != "" {
		base, err := verifyPart(m.basePath, false)
		if err == nil {
			err = checkBaseLength(m, base.checksum, base.size)
		}
		if err != nil {
			return nil, err
		}
	}
	wasLoading, err := checkPresence(e.getAppendOnlyPrefix() + loadingSuffix)
	if err != nil {
		return nil, err
	}
	for index, path := range m.incrementalPaths {
		part, err := verifyPart(path, wasLoading && index == len(m.incrementalPaths)-1)
		if err != nil {
			return nil, err
		}
		gapIndex := slices.IndexFunc(parts, func(earlier verifiedPart) bool { return earlier.size > 0 && !earlier.checksum.isPresent })
		if part.checksum.isBinding && gapIndex >= 0 {
			return nil, fmt.Errorf("%w: %s has no %s file, although a later file has one", errDamagedFiles, parts[gapIndex].path, checksumSuffix)
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func verifyPart(path string, mayBeShorter bool) (part verifiedPart, err error) {
	part.path = path
	if part.size, err = readFileSize(path); err != nil {
		return part, err
	}
	if part.checksum, err = readChecksum(path); err != nil || mayBeShorter && part.size < part.checksum.size {
		return part, err
	}
	var actual prefixChecksum
	switch _, err := actual.extendFromFile(path, part.checksum.size); {
	case err != nil:
		return part, err
	case actual.size != part.checksum.size:
		return part, buildLengthError(path, actual.size, part.checksum.size)
	case actual.value != part.checksum.value:
		return part, fmt.Errorf("%w: %s does not match its %s file", errDamagedFiles, path, checksumSuffix)
	}
	return part, nil
}

// discardUncoveredWrites truncates the log of a stopped server at the first byte that no checksum covers.
func (e *Engine) discardUncoveredWrites(parts []verifiedPart) error {
	firstIndex := slices.IndexFunc(parts, func(part verifiedPart) bool { return part.size > part.checksum.size })
	if firstIndex < 0 {
		return nil
	}
	first := parts[firstIndex]
	slog.Info("discarding writes that were never acknowledged", "resource", e.Resource.Name, "path", first.path, "offset", first.checksum.size)
	// From the end, so that an interruption leaves no gap in the log.
	for _, part := range slices.Backward(parts[firstIndex+1:]) {
		if part.checksum.size > 0 { // Release 8fd8432b could cover a file before an earlier one.
			if err := writeChecksum(part.path, prefixChecksum{isBinding: true}); err != nil {
				return err
			}
		}
		if err := truncateFile(part.path, 0); err != nil {
			return err
		}
	}
	return truncateFile(first.path, first.checksum.size)
}

func truncateFile(path string, size int64) error {
	return runWithFaults(func(path string) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(file.Truncate(size), file.Sync(), file.Close())
	}, path)
}

// reconcileChecksums follows the load of a server. It computes the checksum of the last file again if the load has shortened that.
func (e *Engine) reconcileChecksums() error {
	e.checksumMutex.Lock()
	defer e.checksumMutex.Unlock()
	loadingPath := e.getAppendOnlyPrefix() + loadingSuffix
	if wasLoading, err := checkPresence(loadingPath); err != nil || !wasLoading {
		return err
	}
	_, err := e.visitManifest(func(m manifest) error {
		for _, path := range m.incrementalPaths {
			if err := shortenChecksum(path); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := runWithFaults(files.RemoveIfPresent, loadingPath); err != nil {
		return err
	}
	return runWithFaults(durable.SyncDirectory, filepath.Dir(loadingPath))
}

// shortenChecksum replaces a checksum that is longer than the file at path. A removal would make a start discard the whole file.
func shortenChecksum(path string) error {
	size, err := readFileSize(path)
	if err != nil {
		return err
	}
	stored, err := readChecksum(path)
	if err != nil || stored.size <= size {
		return err
	}
	shortened := prefixChecksum{isBinding: stored.isBinding}
	if _, err := shortened.extendFromFile(path, size); err != nil {
		return err
	}
	return writeChecksum(path, shortened)
}
