package mysql

import (
	"log/slog"
	"path/filepath"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/platform/files"
)

// findLastBinlog returns the name of the newest file of the binary log, or "".
func (e *Engine) findLastBinlog() (string, error) {
	index, err := files.ReadIfPresent(e.getPath(binlogName + ".index"))
	paths := strings.Fields(index)
	if len(paths) == 0 {
		return "", err
	}
	return filepath.Base(paths[len(paths)-1]), nil
}

// rewindBinlog keeps the crash recovery of a former primary from committing what the agent has not acknowledged. Those
// transactions are replayed from the log if they survive the election. If a client has disabled the semi-synchronous wait, they
// may be committed. InnoDB then still has their GTIDs, which checkExecuted finds.
func (e *Engine) rewindBinlog() error {
	name, err := e.findLastBinlog()
	log := e.log.Load()
	if name == "" || log == nil {
		return err
	}
	logged, saved := log.GetState().GTIDs, e.savedBinlog
	removedSize, err := binlog.TruncateCrashed(e.getPath(name), func(offset int64, transaction binlog.Transaction) bool {
		return !logged.Contains(transaction.ID) || name == saved.fileName && transaction.ID.Source.GetUUID() == saved.serverUUID && offset >= saved.offset
	})
	if removedSize > 0 {
		slog.Info("removed unconfirmed transactions from the binary log", "resource", e.Resource.Name, "file", name, "byte_count", removedSize)
	}
	return err
}
