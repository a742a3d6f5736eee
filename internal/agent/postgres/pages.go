package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"siteshift.example/siteshift/internal/agent/postgres/pagecheck"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

func (e *Engine) getDamageFlagPath() string { return pgdata.GetNotePath(e.DataDirectory, "damaged") }

// HasDamagedPage reports whether NoteDamage has marked the replica.
func (e *Engine) HasDamagedPage() bool { return files.IsPresent(e.getDamageFlagPath()) }

// CheckCompleteness fails if the replica is known to need a copy.
func (e *Engine) CheckCompleteness() error {
	// The server reports a damaged directory itself.
	tablespaces, err := e.readTablespaces()
	if pgdata.IsTransient(err) {
		return err
	}
	if missing := tablespaces.ListMissing(); len(missing) > 0 {
		return fmt.Errorf("the files of %v are missing", missing)
	}
	return nil
}

// NoteDamage marks the replica until its next copy if err is pagecheck.ErrDamaged. It returns err.
func (e *Engine) NoteDamage(err error) error {
	if !errors.Is(err, pagecheck.ErrDamaged) {
		return err
	}
	slog.Error("the replica needs a copy", "resource", e.Resource.Name, "error", err)
	return errors.Join(err, pgdata.WriteNote(e.getDamageFlagPath(), fmt.Appendln(nil, err)))
}

// IsInCatalog reports whether the file at path belongs to a logged relation.
func (e *Engine) IsInCatalog(ctx context.Context, path string) (bool, error) {
	used, err := e.selectUsedFiles(ctx, filepath.Base(filepath.Dir(path)), []string{path}, nil)
	return len(used) > 0, err
}

// CheckPages fails only for damage that another replica can repair. A copy of a server whose peers cannot be asked is better than none.
func (s copiedServer) CheckPages(ctx context.Context, control pgdata.ControlFile, path string, offset int64, content []byte) error {
	if s.engine.Pages == nil {
		return nil
	}
	if err := s.engine.NoteDamage(s.engine.Pages.CheckContent(ctx, control, path, offset, content)); errors.Is(err, pagecheck.ErrDamaged) {
		return err
	}
	return nil
}

// runRewindTool runs pg_rewind, which installs its source's control file. That would declare checksums for pages that have none.
func (e *Engine) runRewindTool(ctx context.Context) error {
	before, err := pgdata.ReadControlFile(e.DataDirectory)
	if err == nil {
		err = e.Process.RunTool(ctx, e.GetToolPath("pg_rewind"), e.buildRewindArguments()...)
	}
	if err != nil || before.HasChecksums() {
		return err
	}
	after, err := pgdata.ReadControlFile(e.DataDirectory)
	if err != nil || !after.HasChecksums() {
		return err
	}
	return durable.WriteFile(filepath.Join(e.DataDirectory, pgdata.ControlFilePath), after.WithChecksums(false).BuildFile())
}
