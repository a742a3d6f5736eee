package redis

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	checksumSuffix = ".crc32"
	checksumFormat = "size=%d crc32=%x\n"
	// bindingFormat follows checksumFormat, and has the checksum of that line.
	bindingFormat = "binding=%08x\n"
	// baseFormat follows checksumFormat instead for a base file. Release 8fd8432b neither writes nor reads it.
	baseFormat = "length=%d next=%d\n"
)

// prefixChecksum covers the first size bytes of a file.
type prefixChecksum struct {
	size  int64
	value uint32
	// isBinding is set if no saved write lies after size, in this file or a later one.
	isBinding bool
	// isPresent is unset for a file without a checksum file.
	isPresent bool
	// baseLength is the whole size of a base file, and nextNumber the number of the incremental file that continues it, or 0 if both are unknown.
	baseLength, nextNumber int64
}

func (c *prefixChecksum) Write(part []byte) (int, error) {
	c.size, c.value = c.size+int64(len(part)), crc32.Update(c.value, crc32.IEEETable, part)
	return len(part), nil
}

// extendFromFile adds at most maxSize further bytes of the file at path, and syncs those, so that no power loss changes them.
// It returns errDamagedFiles if the file is shorter than c.
func (c *prefixChecksum) extendFromFile(path string, maxSize int64) (addedSize int64, err error) {
	file, err := callWithFaults(os.Open, path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if info.Size() < c.size {
		return 0, buildLengthError(path, info.Size(), c.size)
	}
	if addedSize, err = io.Copy(c, io.NewSectionReader(file, c.size, maxSize)); err != nil || addedSize == 0 {
		return 0, err
	}
	return addedSize, runWithFaults(func(string) error { return file.Sync() }, path)
}

func buildLengthError(path string, actualSize, expectedSize int64) error {
	return fmt.Errorf("%w: %s has %d bytes, expected %d by its %s file", errDamagedFiles, path, actualSize, expectedSize, checksumSuffix)
}

func (c *prefixChecksum) encode() []byte {
	encoded := fmt.Appendf(nil, checksumFormat, c.size, c.value)
	switch {
	case c.nextNumber != 0:
		return fmt.Appendf(encoded, baseFormat, c.baseLength, c.nextNumber)
	case c.isBinding:
		return fmt.Appendf(encoded, bindingFormat, crc32.ChecksumIEEE(encoded))
	}
	return encoded
}

// readChecksum returns the zero value if the file at path has no checksum file, and errDamagedFiles if that is malformed.
func readChecksum(path string) (stored prefixChecksum, err error) {
	encoded, err := callWithFaults(os.ReadFile, path+checksumSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	content := string(encoded)
	if _, err := fmt.Sscanf(content, checksumFormat, &stored.size, &stored.value); err != nil || stored.size < 0 {
		return stored, fmt.Errorf("%w: %s has %.64q, expected a size and a checksum", errDamagedFiles, path+checksumSuffix, content)
	}
	stored.isPresent, stored.isBinding = true, true
	stored.isBinding = strings.HasPrefix(content, string(stored.encode()))
	_, rest, _ := strings.Cut(content, "\n")
	if _, err := fmt.Sscanf(rest, baseFormat, &stored.baseLength, &stored.nextNumber); err != nil {
		stored.baseLength, stored.nextNumber = 0, 0
	}
	return stored, nil
}

// writeChecksum is atomic and durable: it creates the file by a rename, and then overwrites a part of one sector.
func writeChecksum(path string, checksum prefixChecksum) error {
	return runWithFaults(func(checksumPath string) error {
		file, err := os.OpenFile(checksumPath, os.O_WRONLY|syscall.O_DSYNC, 0)
		if errors.Is(err, fs.ErrNotExist) {
			return durable.WriteFile(checksumPath, checksum.encode())
		}
		if err != nil {
			return err
		}
		_, err = file.Write(checksum.encode())
		return errors.Join(err, file.Close())
	}, path+checksumSuffix)
}

func readFileSize(path string) (int64, error) {
	info, err := callWithFaults(os.Stat, path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// checkPresence is files.IsPresent that returns any other error than a missing file.
func checkPresence(path string) (isPresent bool, err error) {
	if _, err = readFileSize(path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
