package adoption

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

// ReadLogTail returns the zero value for a log that cannot be read, whose replica is copied again.
func (a *Adopter) ReadLogTail() api.LogTail {
	log, err := pgdata.OpenLog(a.DataDirectory)
	if err != nil {
		return api.LogTail{}
	}
	end, err := log.FindEnd()
	if checksum, isKnown := log.ComputeTailChecksum(end.Timeline, end.LSN); err == nil && isKnown {
		return api.LogTail{End: end, Checksum: checksum}
	}
	return api.LogTail{}
}

// FindDivergedLogs returns a problem for each agent whose log has other records than this primary's on its
// timeline or a later one: that of a clone that has run as a primary, or that of a history which a restore of the primary has discarded.
func (a *Adopter) FindDivergedLogs(tails map[string]api.LogTail) (problems []string) {
	for _, agent := range slices.Sorted(maps.Keys(tails)) {
		if hasDiverged, err := a.HasDivergedFrom(tails[agent], true); err != nil {
			return []string{err.Error()}
		} else if hasDiverged {
			problems = append(problems, fmt.Sprintf("the log of %s ends at %s with records that this primary has not written; "+
				"save what you need of that data directory, and empty it", agent, tails[agent].End))
		}
	}
	return problems
}

// HasDivergedFrom reports whether the log that ends with tail has records that this replica's lacks. allowsRewind
// exempts those after a fork, on an earlier timeline.
func (a *Adopter) HasDivergedFrom(tail api.LogTail, allowsRewind bool) (bool, error) {
	log, err := pgdata.OpenLog(a.DataDirectory)
	if err != nil || tail == (api.LogTail{}) {
		return false, err
	}
	end, endError := log.FindEnd()
	ancestors, err := pgdata.ReadHistory(log.Directory, end.Timeline)
	if err := errors.Join(endError, err); err != nil {
		return false, err
	}
	if !append(ancestors, end).ContainsPosition(tail.End) {
		return tail.End.Timeline >= end.Timeline || !allowsRewind, nil
	}
	// A replica whose WAL the primary has removed is copied again.
	var hasDiverged bool
	err = log.RunChecked(func(log pgdata.Log) error {
		checksum, isKnown := log.ComputeTailChecksum(end.Timeline, tail.End.LSN)
		hasDiverged = isKnown && checksum != tail.Checksum
		return nil
	})
	return hasDiverged && err == nil, err
}
