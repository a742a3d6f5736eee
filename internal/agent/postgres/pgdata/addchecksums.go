package pgdata

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/durable"
)

const checksumChunkSize = 128 * PageSize

// AddChecksums enables data checksums in the directory of a stopped server, which may have crashed: the replay replaces a torn
// page. The control file changes last, so an interruption is harmless. pace follows each read, and its error ends the work.
//
// pg_checksums would need a clean shutdown, and could outlive the agent.
func AddChecksums(dataDirectory string, pace func(byteCount int) error) error {
	control, err := ReadControlFile(dataDirectory)
	if err != nil || control.HasChecksums() {
		return err
	}
	paths, err := listForkFiles(dataDirectory, func(string) bool { return true })
	if err != nil {
		return err
	}
	var buffers [2][checksumChunkSize]byte
	for _, path := range paths {
		if err := addFileChecksums(filepath.Join(dataDirectory, path), control.FindFirstBlock(path), &buffers, pace); err != nil {
			return err
		}
	}
	// One commit of the file system's journal now serves many files.
	for _, path := range paths {
		file, err := os.Open(filepath.Join(dataDirectory, path))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close(), pace(0)); err != nil {
			return err
		}
	}
	return WriteChecksumSetting(dataDirectory, true)
}

func addFileChecksums(path string, firstBlock uint32, buffers *[2][checksumChunkSize]byte, pace func(byteCount int) error) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for offset := int64(0); ; offset += checksumChunkSize {
		size, err := file.ReadAt(buffers[0][:], offset)
		if size == 0 && errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		original, changed := buffers[0][:size], buffers[1][:size]
		copy(changed, original)
		SetChecksums(changed, firstBlock+uint32(offset/PageSize))
		if err := pace(size); err != nil {
			return err
		}
		if !bytes.Equal(original, changed) {
			if _, err := file.WriteAt(changed, offset); err != nil {
				return err
			}
			// Writeback starts now, so that no sync delays an interruption for long.
			_ = unix.SyncFileRange(int(file.Fd()), offset, int64(size), unix.SYNC_FILE_RANGE_WRITE)
		}
	}
}

// WriteChecksumSetting changes the control file of a stopped server, and no page.
func WriteChecksumSetting(dataDirectory string, isEnabled bool) error {
	control, err := ReadControlFile(dataDirectory)
	if err != nil || control.HasChecksums() == isEnabled {
		return err
	}
	path := filepath.Join(dataDirectory, ControlFilePath)
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(path, control.WithChecksums(isEnabled).BuildFile()), os.Chmod(path, info.Mode().Perm()))
}
