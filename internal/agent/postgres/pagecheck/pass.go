package pagecheck

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/files"
)

// cursorInterval is the time after which a pass records the next file at which it can resume.
const cursorInterval = 10 * time.Second

// RunPass checks every logged relation once, or resumes the pass that was interrupted. It calls awaitTurn before it reads byteCount bytes.
func (c *Checker) RunPass(ctx context.Context, awaitTurn func(byteCount int) error) error {
	paths, err := pgdata.ListRelationFiles(c.DataDirectory)
	if err != nil {
		return err
	}
	// A lost cursor only repeats work.
	cursorPath := pgdata.GetNotePath(c.DataDirectory, "checked")
	cursor, _ := files.ReadIfPresent(cursorPath)
	firstIndex, _ := slices.BinarySearch(paths, cursor)
	var batch []api.PageRange
	var pageCount int64
	recordedAt := time.Now()
	checkBatch := func() error {
		if err := awaitTurn(int(pageCount) * pgdata.PageSize); err != nil || len(batch) == 0 {
			return err
		}
		if time.Since(recordedAt) >= cursorInterval {
			recordedAt = time.Now()
			_ = os.WriteFile(cursorPath, []byte(batch[0].Path), 0o600)
		}
		ranges := batch
		batch, pageCount = nil, 0
		return c.CheckRanges(ctx, ranges)
	}
	for _, path := range paths[firstIndex:] {
		for _, pages := range c.listFileRanges(path) {
			if pageCount+pages.PageCount > maxRequestPageCount {
				if err := checkBatch(); err != nil {
					return err
				}
			}
			batch, pageCount = append(batch, pages), pageCount+pages.PageCount
		}
	}
	if err := checkBatch(); err != nil {
		return err
	}
	return files.RemoveIfPresent(cursorPath)
}

// listFileRanges returns nothing for a file that is gone or unlogged.
func (c *Checker) listFileRanges(path string) []api.PageRange {
	// The peers' pages beyond the end show a truncation. The first page of a B-tree has no tuples.
	const extraPageCount = 4
	mainFork, _, _ := pgdata.ParseRelationFile(path)
	info, err := os.Stat(filepath.Join(c.DataDirectory, path))
	if err != nil || files.IsPresent(filepath.Join(c.DataDirectory, mainFork+pgdata.InitForkSuffix)) {
		return nil
	}
	return listRanges(path, 0, info.Size()/pgdata.PageSize+extraPageCount)
}
