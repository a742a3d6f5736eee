package mysql

import (
	"log/slog"
	"path/filepath"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// binlogPathsFileName exists only on an adopted replica, which keeps the names of its binary log until it is copied.
const binlogPathsFileName = "binlog_paths"

// binlogPaths are absolute, or relative to the data directory.
type binlogPaths struct{ Base, Index string }

func (p binlogPaths) getSettings() map[string]string {
	return map[string]string{"log-bin": p.Base, "log-bin-index": p.Index}
}

func (e *Engine) writeBinlogPaths(paths binlogPaths) error {
	return durable.WriteFile(e.getPath(logDirectoryName, binlogPathsFileName), []byte(paths.Base+"\n"+paths.Index))
}

func (e *Engine) readBinlogPaths() binlogPaths {
	content, _ := files.ReadIfPresent(e.getPath(logDirectoryName, binlogPathsFileName)) // The log in the same directory reports a failure.
	if base, index, isStored := strings.Cut(content, "\n"); isStored {
		return binlogPaths{Base: base, Index: index}
	}
	return binlogPaths{Base: binlogName, Index: binlogName + ".index"}
}

// resolvePath interprets path as the server does.
func (e *Engine) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return e.getPath(path)
}

// findLastBinlog returns the path of the newest file of the binary log, or "".
func (e *Engine) findLastBinlog() (string, error) {
	index, err := files.ReadIfPresent(e.resolvePath(e.readBinlogPaths().Index))
	if index = strings.TrimSpace(index); index == "" {
		return "", err
	}
	return e.resolvePath(index[strings.LastIndexByte(index, '\n')+1:]), nil
}

// rewindBinlog keeps the crash recovery of a former primary from committing what the agent has not acknowledged. Those
// transactions are replayed from the log if they survive the election. If a client has disabled the semi-synchronous wait, they
// may be committed. InnoDB then still has their GTIDs, which checkExecuted finds.
func (e *Engine) rewindBinlog() error {
	path, err := e.findLastBinlog()
	log := e.log.Load()
	if path == "" || log == nil {
		return err
	}
	name, logged, saved := filepath.Base(path), log.GetState().GTIDs, e.readSavedPosition()
	removedSize, err := binlog.TruncateCrashed(path, func(offset int64, transaction binlog.Transaction) bool {
		return !logged.Contains(transaction.ID) || name == saved.fileName && transaction.ID.Source.GetUUID() == saved.serverUUID && offset >= saved.offset
	})
	if removedSize > 0 {
		slog.Info("removed unconfirmed transactions from the binary log", "resource", e.Resource.Name, "file", name, "byte_count", removedSize)
	}
	return err
}
