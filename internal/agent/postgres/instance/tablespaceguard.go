package instance

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const ownerWrite fs.FileMode = 0o200

// ForbidNewTablespaces makes CREATE TABLESPACE fail on a primary before it writes WAL. It leaves a server alone that
// has a tablespace, since DROP TABLESPACE would fail too, or that may create one inside its data directory.
func (i *Instance) ForbidNewTablespaces(ctx context.Context) error {
	path := filepath.Join(i.DataDirectory, tablespaceLinksName)
	links, err := listEntries(path)
	if err != nil {
		return err
	}
	var isExempt bool
	if err := i.Pool.QueryRow(ctx, "SELECT pg_is_in_recovery() OR current_setting('allow_in_place_tablespaces')::bool").Scan(&isExempt); err != nil {
		return err
	}
	if isExempt || len(links) > 0 {
		return i.AllowNewTablespaces()
	}
	return changeMode(path, func(mode fs.FileMode) fs.FileMode { return mode &^ ownerWrite })
}

// AllowNewTablespaces undoes ForbidNewTablespaces.
func (i *Instance) AllowNewTablespaces() error {
	return changeMode(filepath.Join(i.DataDirectory, tablespaceLinksName), func(mode fs.FileMode) fs.FileMode { return mode | ownerWrite })
}

// changeMode ignores an absent path.
func changeMode(path string, change func(fs.FileMode) fs.FileMode) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || change(info.Mode()) == info.Mode() {
		return err
	}
	return os.Chmod(path, change(info.Mode()))
}
