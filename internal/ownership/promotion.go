package ownership

import (
	"cmp"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// maxFailedPromotionCount is the number of failed promotions after which their timelines no longer win an election.
// The replica then needs a rewind, which a single crash does not justify.
const maxFailedPromotionCount = 2

// promotionState remembers this replica's promotions that have not opened, across its incarnations.
type promotionState struct {
	// isPending is set from an appointment or an accepted release until the epoch opens. The log then ended at start.
	isPending    bool
	start        domain.Position
	failureCount int
	// unopenedStarts holds the Promise.UnopenedStart of each timeline.
	unopenedStarts map[domain.Timeline]domain.Position
	logSource      logSource
}

// trackPromotion is called before next replaces the goal.
func (n *Node) trackPromotion(next Goal) {
	state, primary := &n.promotions, n.peers[n.record.Primary]
	switch {
	case n.hasReached(ModeLead) || primary.Writable && primary.Record.hasSamePrimary(n.record):
		*state = promotionState{}
	case state.isPending && (n.goal.Incarnation != n.replica.Incarnation || n.hasAbandonedPromotion()):
		state.isPending = false
		state.failureCount++
		if state.unopenedStarts == nil {
			state.unopenedStarts = map[domain.Timeline]domain.Position{}
		}
		if n.config.HasOrderedLog() {
			state.unopenedStarts[n.goal.Epoch.GetTimeline()] = state.start
		}
	case next.Mode != ModeLead:
		state.isPending = false
	case n.hasReached(ModeFreeze) || n.goal.Mode == ModeFollow:
		// A primary that is attached, resumed or reopened comes from another mode, and has saved writes in its epoch.
		end := slices.MaxFunc([]domain.Position{n.replica.Position, n.record.MinPosition}, domain.Position.Compare)
		state.isPending, state.start = true, cmp.Or(state.unopenedStarts[domain.Epoch(end.Timeline).GetTimeline()], end)
	}
}

func (n *Node) hasAbandonedPromotion() bool {
	return n.goal.Mode == ModeLead && n.replica.AbandonedGoalID == n.goal.ID
}

// chooseWinner returns the best of voters by compare. It passes over one that leads only by the timelines of its own
// failed promotions, if the next has all that preceded them and isSufficient accepts its position.
func chooseWinner(voters []Status, compare func(a, b Status) int, isSufficient func(domain.Position) bool) Status {
	best := slices.MaxFunc(voters, compare)
	promise := best.Promise
	if len(voters) == 1 || promise.UnopenedStart == (domain.Position{}) || promise.FailedPromotionCount < maxFailedPromotionCount {
		return best
	}
	next := chooseWinner(filterStatuses(voters, func(status Status) bool { return status.Agent != best.Agent }), compare, isSufficient)
	position := next.Promise.Position
	if next.Promise.FailedPromotionCount < promise.FailedPromotionCount && position.Compare(promise.UnopenedStart) >= 0 && isSufficient(position) {
		return next
	}
	return best
}
