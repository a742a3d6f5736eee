package domain

import (
	"fmt"
	"path/filepath"
)

// EraSize is the number of epochs in an era. A site takeover begins a new era, so no number of failovers at the lost
// site reaches the survivor's epochs. The remainder is the timeline, which stays dense because PostgreSQL needs a
// history file for each number.
const EraSize Epoch = 1_000_000_000

// GetEra returns 0 for an epoch before the first takeover.
func (e Epoch) GetEra() uint64 { return uint64(e / EraSize) }

// GetTimeline returns e without its era.
func (e Epoch) GetTimeline() Timeline { return Timeline(e % EraSize) }

// IsReachedBy reports whether timeline is that of e or of a later epoch. timeline may include an era.
func (e Epoch) IsReachedBy(timeline Timeline) bool {
	return Epoch(timeline).GetTimeline() >= e.GetTimeline()
}

// WithTimeline returns the epoch of timeline in the era of e.
func (e Epoch) WithTimeline(timeline Timeline) Epoch {
	return e - e%EraSize + Epoch(timeline)%EraSize
}

// GetSetAsidePath returns the directory in which a replica keeps its data from before the takeover that began epoch.
func (k ResourceKind) GetSetAsidePath(dataDirectory string, epoch Epoch) string {
	name := fmt.Sprint("diverged-", epoch)
	if k.GetDescriptor().ReplacesDataDirectory {
		return filepath.Clean(dataDirectory) + "." + name
	}
	return filepath.Join(dataDirectory, name)
}
