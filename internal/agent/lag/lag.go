// Package lag measures how fast a primary's log grows, and how far the other site is behind. It performs no I/O.
package lag

import (
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	maxLagSampleCount = 1024
	// writeRateWindow is the time over which the log's growth is averaged.
	writeRateWindow  = 5 * time.Second
	replayRateWindow = time.Second
)

type logSample struct {
	time time.Time
	lsn  domain.LSN
}

// Tracker compares samples of a primary's position with what the other site has replayed.
type Tracker struct {
	// unreplayed holds the samples beyond replayedLSN, and recent those of writeRateWindow.
	unreplayed, recent []logSample
	replayedLSN        domain.LSN
	// replayRate is that of the window that has ended with replaySample.
	replaySample logSample
	replayRate   domain.Bandwidth
}

// ObservePrimary records the end of the log at now.
func (t *Tracker) ObservePrimary(now time.Time, lsn domain.LSN) {
	sample := logSample{now, lsn}
	t.recent = slices.DeleteFunc(append(t.recent, sample), func(old logSample) bool { return now.Sub(old.time) > writeRateWindow })
	if count := len(t.unreplayed); lsn <= t.replayedLSN || count > 0 && t.unreplayed[count-1].lsn == lsn {
		return
	}
	if len(t.unreplayed) == maxLagSampleCount {
		// Dropping every other sample keeps the oldest, and halves the resolution.
		for index := range maxLagSampleCount / 2 {
			t.unreplayed[index] = t.unreplayed[2*index]
		}
		t.unreplayed = t.unreplayed[:maxLagSampleCount/2]
	}
	t.unreplayed = append(t.unreplayed, sample)
}

// ObserveReplay records what the other site has replayed.
func (t *Tracker) ObserveReplay(lsn domain.LSN) {
	t.replayedLSN = max(t.replayedLSN, lsn)
	t.unreplayed = slices.DeleteFunc(t.unreplayed, func(sample logSample) bool { return sample.lsn <= t.replayedLSN })
}

// SampleReplayRate returns the progress of ObserveReplay between its own calls, over the last whole replayRateWindow.
func (t *Tracker) SampleReplayRate(now time.Time) domain.Bandwidth {
	if previous := t.replaySample; previous.lsn == 0 {
		t.replaySample = logSample{now, t.replayedLSN}
	} else if elapsed := now.Sub(previous.time); elapsed >= replayRateWindow {
		t.replaySample, t.replayRate = logSample{now, t.replayedLSN}, domain.ComputeBandwidth(uint64(t.replayedLSN-previous.lsn), elapsed)
	}
	return t.replayRate
}

// ComputeLag ignores the samples after asOf. Until the other site reports, the first sample stands
// for its position.
func (t *Tracker) ComputeLag(asOf time.Time) (byteCount uint64, age time.Duration) {
	for _, sample := range slices.Backward(t.unreplayed) {
		if sample.time.After(asOf) {
			continue
		}
		start := t.replayedLSN
		if start == 0 {
			start = t.unreplayed[0].lsn
		}
		return uint64(sample.lsn - start), asOf.Sub(t.unreplayed[0].time)
	}
	return 0, 0
}

// ComputeWriteRate returns the growth of the log over the last seconds.
func (t *Tracker) ComputeWriteRate(now time.Time) domain.Bandwidth {
	if len(t.recent) < 2 || now.Sub(t.recent[len(t.recent)-1].time) > writeRateWindow {
		return 0
	}
	first, last := t.recent[0], t.recent[len(t.recent)-1]
	return domain.ComputeBandwidth(uint64(max(last.lsn, first.lsn)-first.lsn), last.time.Sub(first.time))
}
