package pgdata

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// SummaryDirectoryName is the directory in pg_wal that holds the WAL summaries of PostgreSQL 17 and later.
// An incremental backup needs them without a gap, from the start of the earlier backup on.
const SummaryDirectoryName = "summaries"

const (
	summaryNameFormat = "%08X%016X%016X.summary"
	summaryMagic      = 0x652B137B
	// summaryTerminatorSize is the size of the entry of zeros that follows the last relation.
	summaryTerminatorSize = 24
)

// HasSummaryDirectory reports whether the server's version can summarize WAL.
func (l Log) HasSummaryDirectory() bool {
	return files.IsPresent(filepath.Join(l.Directory, SummaryDirectoryName))
}

// ListSummaries returns the summaries that end at or before lsn, as paths relative to walDirectory.
func ListSummaries(walDirectory string, lsn domain.LSN) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Join(walDirectory, SummaryDirectoryName))
	for _, entry := range entries {
		var timeline, start, end uint64
		if _, err := fmt.Sscanf(entry.Name(), summaryNameFormat, &timeline, &start, &end); err == nil && domain.LSN(end) <= lsn {
			paths = append(paths, filepath.Join(SummaryDirectoryName, entry.Name()))
		}
	}
	return paths, err
}

// SummarizeForks writes the summary that PostgreSQL omits if a timeline begins at a page boundary: that
// of the page header before the first record. It lists no block.
func (l Log) SummarizeForks() error {
	if !l.HasSummaryDirectory() {
		return nil
	}
	timeline, ancestors, err := ReadNewestHistory(l.Directory)
	content := appendChecksum(append(binary.NativeEndian.AppendUint32(nil, summaryMagic), make([]byte, summaryTerminatorSize)...))
	for _, fork := range slices.Backward(ancestors) {
		name := fmt.Sprintf(summaryNameFormat, uint64(timeline), uint64(fork.LSN), uint64(fork.LSN+l.getPageHeaderSize(fork.LSN)))
		if path := filepath.Join(l.Directory, SummaryDirectoryName, name); fork.LSN%PageSize == 0 && !files.IsPresent(path) {
			err = errors.Join(err, durable.WriteFile(path, content))
		}
		timeline = fork.Timeline
	}
	return err
}

// SummarizeAsRewritten makes an incremental backup that crosses the last promotion hold every file whole.
func (l Log) SummarizeAsRewritten(dataDirectory string) error {
	_, ancestors, err := ReadNewestHistory(l.Directory)
	if err != nil || len(ancestors) == 0 || !l.HasSummaryDirectory() {
		return err
	}
	return l.WriteRewriteSummary(dataDirectory, ancestors[len(ancestors)-1])
}

// ChecksumMarkerPath is an empty file, by which a backup's manifest shows that the server had gained data checksums.
const ChecksumMarkerPath = "pg_logical/siteshift_data_checksums"

// SetChecksumMarker creates or removes ChecksumMarkerPath. It ignores a failed creation, which only makes the next incremental backup larger.
func SetChecksumMarker(dataDirectory string, isPresent bool) error {
	path := filepath.Join(dataDirectory, ChecksumMarkerPath)
	if !isPresent {
		return files.RemoveIfPresent(path)
	}
	_ = os.WriteFile(path, nil, 0o640)
	return nil
}

// WriteRewriteSummary writes a summary of the timeline up to end in which each database has relation number 0, as after a
// CREATE DATABASE that copies files. An incremental backup that builds on one before end then holds every file whole.
func (l Log) WriteRewriteSummary(dataDirectory string, end domain.Position) error {
	content := binary.NativeEndian.AppendUint32(nil, summaryMagic)
	for _, pattern := range relationDirectoryPatterns {
		directories, err := files.Glob(dataDirectory, pattern)
		if err != nil {
			return err
		}
		for _, directory := range directories {
			tablespaceOID, databaseOID := parseRelationDirectory(directory)
			content = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(content, tablespaceOID), databaseOID)
			// The relation number, the fork, the limit block and the number of chunks are 0.
			content = append(content, make([]byte, 16)...)
		}
	}
	path := filepath.Join(l.Directory, SummaryDirectoryName, fmt.Sprintf(summaryNameFormat, uint64(end.Timeline), 0, uint64(end.LSN)))
	if files.IsPresent(path) {
		return nil
	}
	return durable.WriteFile(path, appendChecksum(append(content, make([]byte, summaryTerminatorSize)...)))
}

// parseRelationDirectory takes a match of relationDirectoryPatterns.
func parseRelationDirectory(directory string) (tablespaceOID, databaseOID uint32) {
	const defaultTablespaceOID, globalTablespaceOID = 1663, 1664
	parseOID := func(name string) uint32 {
		oid, _ := strconv.ParseUint(name, 10, 32) // An entry with another name affects no database.
		return uint32(oid)
	}
	switch names := strings.Split(directory, "/"); names[0] {
	case "global":
		return globalTablespaceOID, 0
	case "base":
		return defaultTablespaceOID, parseOID(names[1])
	default:
		return parseOID(names[1]), parseOID(names[3])
	}
}
