package demand

import "time"

const (
	// cohortSize consecutive replies form a cohort, of which the last cohortCount are kept.
	cohortSize  = 8
	cohortCount = 512
)

// cohortTable measures the delay that all sessions share between a reply and the next request: the scheduling of the gate, the proxy
// and the clients, and the network. Replies that leave together share it, so the shortest pause after any of them is an upper bound.
type cohortTable struct {
	replyCount uint64
	cohorts    [cohortCount]cohort
}

type cohort struct {
	id            uint64
	shortestPause time.Duration
}

// observeReply returns the ID of the reply's cohort, which is never zero.
func (t *cohortTable) observeReply() (id uint64) {
	t.replyCount++
	return 1 + t.replyCount/cohortSize
}

// observePause takes the pause after a reply of cohort id, and returns the shortest of that cohort, or zero if it is not kept.
func (t *cohortTable) observePause(id uint64, pause time.Duration) time.Duration {
	entry := &t.cohorts[id%cohortCount]
	switch {
	case id == 0 || entry.id > id:
		return 0
	case entry.id < id || pause < entry.shortestPause:
		*entry = cohort{id: id, shortestPause: pause}
	}
	return entry.shortestPause
}
