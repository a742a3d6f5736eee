package redis

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/durable"
)

var errDamagedFiles = errors.New("the server cannot load its files")

// damagePattern matches the log lines with which a server exits because of a file's content.
var damagePattern = regexp.MustCompile(`reading the append only file|Error reading the RDB (base file|preamble)|AOF MANIFEST FILE ERROR|` +
	`the truncated file is not the last file|Unable to obtain the AOF file|Internal error in RDB reading|Wrong signature trying to load DB|AOF-loading-client`)

// checkLastLoad returns errDamagedFiles if the last server has exited for that reason while it was loading.
func (e *Engine) checkLastLoad() error {
	if !e.isLoadUnconfirmed.Load() {
		return nil
	}
	if log, _ := e.Process.ReadStartLog(); damagePattern.MatchString(log) {
		return fmt.Errorf("%w; see %s", errDamagedFiles, e.Process.GetLogPath())
	}
	return nil
}

// checkRuntimeDamage fails once a file of the running server has been removed or truncated. Such a server confirms no write, so it must restart.
func (e *Engine) checkRuntimeDamage() error {
	if damage := e.runtimeDamage.Load(); damage != nil {
		return fmt.Errorf("%w: %w", engine.ErrDiskChanged, *damage)
	}
	return nil
}

// replaceDamagedFiles starts an empty server, once upstream has shown that it can provide a copy.
func (e *Engine) replaceDamagedFiles(ctx context.Context, upstream engine.Upstream, damage error) error {
	if _, err := describeUpstream(ctx, upstream); err != nil {
		return fmt.Errorf("%w; %w", damage, err)
	}
	upstream.ReportRebuild()
	if err := e.quarantineFiles(); err != nil {
		return err
	}
	return e.ensureReplica(ctx)
}

// quarantineFiles moves the files of a stopped server to a new subdirectory.
func (e *Engine) quarantineFiles() error {
	directory, err := os.MkdirTemp(e.Replica.DataDirectory, "damaged-")
	if err != nil {
		return err
	}
	slog.Warn("moving files that the server cannot load", "resource", e.Resource.Name, "directory", directory)
	return e.moveFiles(directory)
}

// moveFiles moves the snapshot first, since a server without an append-only file would load it. The checksums
// go last, so that the files which an interruption leaves count as damaged.
func (e *Engine) moveFiles(directory string) error {
	paths, err := e.listAppendOnlyFiles(".*")
	if err != nil {
		return err
	}
	isChecksum := func(path string) bool { return strings.HasSuffix(path, checksumSuffix) }
	checksumPaths := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !isChecksum(path) })
	moveFile := func(path string) error { return os.Rename(path, filepath.Join(directory, filepath.Base(path))) }
	singlePaths := []string{e.getFilePath("dbfilename"), e.getFilePath("appendfilename")}
	for _, path := range slices.Concat(singlePaths, slices.DeleteFunc(paths, isChecksum), checksumPaths) {
		if err := runWithFaults(moveFile, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, path := range []string{directory, filepath.Dir(e.getAppendOnlyPrefix()), e.Replica.DataDirectory} {
		if err := runWithFaults(durable.SyncDirectory, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	e.isLoadUnconfirmed.Store(false)
	return nil
}

// trimZeroTail removes the zero bytes that a power loss can leave after the last sync of an append-only file. No
// command ends with one. The server itself removes an incomplete command.
func trimZeroTail(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size, buffer := info.Size(), make([]byte, 64<<10)
	for keptCount := 0; size > 0 && keptCount == 0; {
		block := buffer[:min(size, int64(len(buffer)))]
		if _, err := file.ReadAt(block, size-int64(len(block))); err != nil {
			return err
		}
		keptCount = len(bytes.TrimRight(block, "\x00"))
		size -= int64(len(block) - keptCount)
	}
	if size == info.Size() {
		return nil
	}
	return file.Truncate(size)
}
