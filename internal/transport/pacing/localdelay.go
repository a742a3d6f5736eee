package pacing

import (
	"slices"
	"time"
)

// The probes of all agents wait in the link's queue, while a slow host delays only its own. An agent's queue delay is local once it
// has been at least minLocalDelay above that of witnessCount other agents for localDelayTimeout, with theirs below maxWitnessDelay.
const (
	witnessCount    = 2
	minLocalDelay   = 2 * time.Millisecond
	maxWitnessDelay = severeDelay / 2
	// localDelayTimeout exceeds the time in which an idle agent's probes show a new queue and its report arrives.
	localDelayTimeout = GrantTimeout
)

// trackLocalDelay reports whether the queue delay of own, which has just arrived, is local.
func (a *Allocator) trackLocalDelay(now time.Time, own *receivedReport) bool {
	if !a.isDelayedAlone(now, own) {
		own.locallyDelayedSince = time.Time{}
		return false
	}
	if own.locallyDelayedSince.IsZero() {
		own.locallyDelayedSince = now
	}
	return now.Sub(own.locallyDelayedSince) >= localDelayTimeout
}

func (a *Allocator) isDelayedAlone(now time.Time, own *receivedReport) bool {
	if own.QueueDelay == nil || len(own.Copies) == 0 {
		return false
	}
	var delays []time.Duration
	for _, report := range a.reports {
		if report != own && report.QueueDelay != nil && now.Sub(report.receivedAt) <= GrantTimeout {
			delays = append(delays, *report.QueueDelay)
		}
	}
	slices.Sort(delays)
	return len(delays) >= witnessCount && delays[witnessCount-1] < min(maxWitnessDelay, *own.QueueDelay-minLocalDelay)
}
