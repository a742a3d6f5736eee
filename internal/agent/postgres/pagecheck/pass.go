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

const (
	// cursorInterval is the time after which a pass records the next file at which it can resume.
	cursorInterval = 10 * time.Second
	// extraPageCount pages beyond the end of a file show whether the peers have more. The first page of a B-tree has no tuples.
	extraPageCount = 4
)

// RunPass checks pg_xact, pg_multixact and every logged relation once, or resumes the pass that was interrupted. It calls awaitTurn before it reads byteCount bytes.
func (c *Checker) RunPass(ctx context.Context, awaitTurn func(byteCount int) error) error {
	paths, err := pgdata.ListRelationFiles(c.DataDirectory)
	if err != nil {
		return err
	}
	// A lost cursor only repeats work.
	cursorPath := pgdata.GetNotePath(c.DataDirectory, "checked")
	cursor, _ := files.ReadIfPresent(cursorPath)
	if cursor == "" {
		if err := c.checkCommitLog(ctx, awaitTurn); err != nil {
			return err
		}
		if err := c.checkMultixacts(ctx, awaitTurn); err != nil {
			return err
		}
	}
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

// countPages reports a file that is gone or unlogged as not comparable.
func (c *Checker) countPages(path string) (pageCount int64, isComparable bool) {
	mainFork, _, _ := pgdata.ParseRelationFile(path)
	info, err := os.Stat(filepath.Join(c.DataDirectory, path))
	if err != nil || files.IsPresent(filepath.Join(c.DataDirectory, mainFork+pgdata.InitForkSuffix)) {
		return 0, false
	}
	return info.Size() / pgdata.PageSize, true
}

func (c *Checker) listFileRanges(path string) []api.PageRange {
	if pageCount, isComparable := c.countPages(path); isComparable {
		return listRanges(path, 0, pageCount+extraPageCount)
	}
	return nil
}

// CheckFileEnds finds a truncated file without the reads of a pass. It checks the end of each file that previousCounts, its
// last result, lacks or has more pages for.
func (c *Checker) CheckFileEnds(ctx context.Context, previousCounts map[string]int64) (pageCounts map[string]int64, err error) {
	paths, err := pgdata.ListRelationFiles(c.DataDirectory)
	var ranges []api.PageRange
	pageCounts = map[string]int64{}
	for _, path := range paths {
		if pageCount, isComparable := c.countPages(path); isComparable {
			if previous, isKnown := previousCounts[path]; !isKnown || pageCount < previous {
				ranges = append(ranges, listRanges(path, pageCount, pageCount+extraPageCount)...)
			}
			pageCounts[path] = pageCount
		}
	}
	for batch := range slices.Chunk(ranges, maxRequestPageCount/extraPageCount) {
		if err := c.CheckRanges(ctx, batch); err != nil {
			return previousCounts, err
		}
	}
	return pageCounts, err
}
