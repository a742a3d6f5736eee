package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/durable"
)

// placeholderHistory is the history file of an epoch in which no ancestor was promoted.
const placeholderHistory = "# unused epoch\n"

// history lists the end of each ancestor of a timeline, oldest first.
type history []domain.Position

// getStart returns the LSN at which the timeline forked from its parent.
func (h history) getStart() domain.LSN {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].LSN
}

// findPosition returns the position of a log that ends at lsn on the way to timeline.
func (h history) findPosition(timeline domain.Timeline, lsn domain.LSN) domain.Position {
	if index := slices.IndexFunc(h, func(end domain.Position) bool { return lsn <= end.LSN }); index >= 0 {
		timeline = h[index].Timeline
	}
	return domain.Position{Timeline: timeline, LSN: lsn}
}

// containsPosition reports whether a log that ends at position is a prefix of an ancestor.
func (h history) containsPosition(position domain.Position) bool {
	return slices.ContainsFunc(h, func(end domain.Position) bool { return end.Covers(position) })
}

// findFork returns the position up to which two logs agree. Each history must end with its log's position.
func (h history) findFork(other history) (fork domain.Position) {
	for index := 0; index < min(len(h), len(other)) && h[index].Timeline == other[index].Timeline; index++ {
		fork = domain.Position{Timeline: h[index].Timeline, LSN: min(h[index].LSN, other[index].LSN)}
		if h[index] != other[index] {
			break
		}
	}
	return fork
}

// parsePosition reads a timeline and an LSN, separated by white space, from the start of text.
func parsePosition(text string) (position domain.Position, err error) {
	var lsn string
	if _, err = fmt.Sscanf(text, "%d %s", &position.Timeline, &lsn); err == nil {
		position.LSN, err = domain.ParseLSN(lsn)
	}
	return position, err
}

func getHistoryPath(walDirectory string, timeline domain.Timeline) string {
	return filepath.Join(walDirectory, fmt.Sprintf("%08X.history", uint64(timeline)))
}

// readHistory returns the history of timeline. It is empty if the file is absent or a placeholder.
func readHistory(walDirectory string, timeline domain.Timeline) (history, error) {
	path := getHistoryPath(walDirectory, timeline)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var ancestors history
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		end, err := parsePosition(line)
		if err != nil {
			return nil, fmt.Errorf("%s: line %q: %w", path, line, err)
		}
		ancestors = append(ancestors, end)
	}
	return ancestors, nil
}

// listHistoryTimelines returns the timelines that have a history file, in ascending order.
func listHistoryTimelines(walDirectory string) ([]domain.Timeline, error) {
	entries, err := os.ReadDir(walDirectory)
	var timelines []domain.Timeline
	for _, entry := range entries {
		if number, isHistory := strings.CutSuffix(entry.Name(), ".history"); isHistory {
			if timeline, err := strconv.ParseUint(number, 16, 32); err == nil {
				timelines = append(timelines, domain.Timeline(timeline))
			}
		}
	}
	return timelines, err
}

// readNewestHistory returns the timeline that the server writes or recovers toward.
func readNewestHistory(walDirectory string) (domain.Timeline, history, error) {
	timelines, err := listHistoryTimelines(walDirectory)
	if err != nil {
		return 0, nil, err
	}
	for _, timeline := range slices.Backward(timelines) {
		if ancestors, err := readHistory(walDirectory, timeline); err != nil || len(ancestors) > 0 {
			return timeline, ancestors, err
		}
	}
	return 1, nil, nil
}

// removeHistoriesAfter removes the history files of timelines that the log has not reached. They
// belong to promotions that may have failed, and the server would try to recover toward them.
func removeHistoriesAfter(walDirectory string, last domain.Timeline) error {
	timelines, err := listHistoryTimelines(walDirectory)
	for _, timeline := range timelines {
		if timeline > last {
			err = errors.Join(err, os.Remove(getHistoryPath(walDirectory, timeline)))
		}
	}
	return err
}

// reserveTimeline makes the next promotion choose timeline. PostgreSQL takes the first number
// without a history file, so two standbys promoted in turn would otherwise choose the same one.
func reserveTimeline(walDirectory string, timeline domain.Timeline) error {
	current, _, err := readNewestHistory(walDirectory)
	if err != nil {
		return err
	}
	if current >= timeline {
		return fmt.Errorf("the replica is on timeline %d, expected one below epoch %d", current, timeline)
	}
	for unused := current + 1; unused < timeline; unused++ {
		if err := durable.WriteFile(getHistoryPath(walDirectory, unused), []byte(placeholderHistory)); err != nil {
			return err
		}
	}
	return nil
}
