package pgdata

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/platform/durable"
)

// GetNotePath returns the path of a file of the agent's that moves with dataDirectory, and that backups, copies and rewinds omit.
func GetNotePath(dataDirectory, name string) string {
	return filepath.Join(dataDirectory, "base", stampPrefix+name)
}

// WriteNote is durable.WriteFile for a path from GetNotePath, whose temporary file backups omit as well. With a leading
// dot, that file would fail a concurrent base backup, which reads a segment number after the dot of each name in base.
func WriteNote(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), stampPrefix+"temporary")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(file.Name()))
	}
	return durable.SyncDirectory(filepath.Dir(path))
}
