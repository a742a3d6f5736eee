package ownership

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// Under the agents, one server process writes a timeline, so its logs are prefixes of each other and their lengths order them. A disk
// that has run as a primary without its agent has a fork: other records on the same timeline. A replica that has restarted therefore
// wins only if its log contains the tails of the others. Logs of different timelines need no comparison, since an election began the later one.

// PeerTails are the tails of the other replicas' logs that end no later than a replica's own. An unused entry is zero.
type PeerTails [2]domain.LogTail

// TailMatch says whether a log contains a tail. It is empty for a tail of an earlier timeline.
type TailMatch string

// The results of a comparison.
const (
	TailContained TailMatch = "contained"
	TailConflicts TailMatch = "conflicts"
	// TailUnknown is the result if the log no longer has the records.
	TailUnknown TailMatch = "unknown"
)

// LogComparison answers Output.PeerTails.
type LogComparison struct {
	Tails   PeerTails                   `json:"tails"`
	Matches [len(PeerTails{})]TailMatch `json:"matches"`
	// HasUnsupervisedRun is set if a server that no agent started has written records after the highest tail that does not conflict.
	HasUnsupervisedRun bool `json:"has_unsupervised_run,omitempty"`
}

func (p Promise) getTail() domain.LogTail {
	return domain.LogTail{End: p.Position, Checksum: p.TailChecksum}
}

// findMatch returns the result of p's comparison with the tail of other.
func (p Promise) findMatch(other Promise) (match TailMatch, isCompared bool) {
	index := slices.Index(p.Comparison.Tails[:], other.getTail())
	if index < 0 {
		return "", false
	}
	return p.Comparison.Matches[index], true
}

func listOtherLogs(status Status, given []Status) []Status {
	return filterStatuses(given, func(other Status) bool {
		return other.Agent != status.Agent && !other.Promise.Empty && other.Promise.SystemID == status.Promise.SystemID
	})
}

// listShorterLogs returns the promises whose tails the replica of status must compare with its log.
func listShorterLogs(status Status, given []Status) []Status {
	return filterStatuses(listOtherLogs(status, given), func(other Status) bool {
		return status.Promise.TailChecksum != 0 && other.Promise.TailChecksum != 0 && other.Promise.Position.Compare(status.Promise.Position) <= 0
	})
}

// listLogsWithMatch returns the promises whose comparison with status, by either replica, has the result expected.
func listLogsWithMatch(status Status, given []Status, expected TailMatch) []Status {
	return filterStatuses(listOtherLogs(status, given), func(other Status) bool {
		own, _ := status.Promise.findMatch(other.Promise)
		reverse, _ := other.Promise.findMatch(status.Promise)
		return own == expected || reverse == expected
	})
}

// choosePeerTails requests no comparison while every replica that has promised has caught up.
func (n *Node) choosePeerTails() (tails PeerTails) {
	if !n.hasReached(ModeFreeze) {
		return tails
	}
	given := n.listGivenPromises(n.goal.Epoch)
	if !slices.ContainsFunc(given, func(status Status) bool { return !status.Promise.CaughtUp }) || given[0].Agent != n.config.Agent {
		return tails
	}
	for index, other := range listShorterLogs(given[0], given) {
		tails[index] = other.Promise.getTail()
	}
	return tails
}

// hasMajorityWithout reports whether the replicas of given other than status can elect one that has all its files.
func (n *Node) hasMajorityWithout(status Status, given []Status) bool {
	others := listOtherLogs(status, given)
	return len(others)+len(filterStatuses(given, Status.isUnderRepair)) >= n.getMajorityCount() &&
		slices.ContainsFunc(others, func(other Status) bool { return !other.Promise.Incomplete })
}

// isForked reports whether the log of status has records that no elected primary has written. It assumes one defective disk at most.
// A log that contains every other still counts if the election cannot do without it.
func (n *Node) isForked(status Status, given []Status) bool {
	if status.Promise.CaughtUp {
		return false
	}
	conflicting := listLogsWithMatch(status, given, TailConflicts)
	isOutvoted := len(conflicting) >= n.getMajorityCount() || slices.ContainsFunc(conflicting, func(other Status) bool { return other.Promise.CaughtUp })
	return isOutvoted || status.Promise.Comparison.HasUnsupervisedRun && (len(conflicting) > 0 || n.hasMajorityWithout(status, given))
}

// findMissingEvidence returns a blocker unless the promise of status may count. given has no forked log.
func (n *Node) findMissingEvidence(status Status, given []Status) (blocker string) {
	const remedy = "empty the data directory of a replica that has run without its agent, or whose disk is old"
	isOnLaterTimeline := func(other Status) bool { return other.Promise.Position.Timeline > status.Promise.Position.Timeline }
	if status.Promise.CaughtUp || status.Promise.TailChecksum == 0 || slices.ContainsFunc(listOtherLogs(status, given), isOnLaterTimeline) {
		return ""
	}
	if conflicting := listLogsWithMatch(status, given, TailConflicts); len(conflicting) > 0 {
		return fmt.Sprintf("%s and %s have different records on timeline %d; %s", status.Agent, conflicting[0].Agent, status.Promise.Position.Timeline, remedy)
	}
	shorter := listShorterLogs(status, given)
	needsMatch := len(shorter) >= n.getMajorityCount() && len(listLogsWithMatch(status, given, TailContained)) == 0
	for _, other := range shorter {
		switch match, isCompared := status.Promise.findMatch(other.Promise); {
		case !isCompared:
			return fmt.Sprintf("%s is comparing its log with that of %s", status.Agent, other.Agent)
		case match == TailUnknown && needsMatch:
			return fmt.Sprintf("%s lacks the WAL to show that it continues the log of %s at %s; %s", status.Agent, other.Agent, other.Promise.Position, remedy)
		}
	}
	return ""
}

// matchLogs returns given with each forked log as an empty disk, and without the promises that lack evidence, which blocker explains.
func (n *Node) matchLogs(given []Status) (promises []Status, blocker string) {
	unforked := slices.Clone(given)
	for index, status := range given {
		if n.isForked(status, given) {
			unforked[index].Promise = status.Promise.discardData()
		}
	}
	for _, status := range unforked {
		if missing := n.findMissingEvidence(status, unforked); missing != "" {
			blocker = missing
		} else {
			promises = append(promises, status)
		}
	}
	return promises, blocker
}

// describeMissingPromises says why listPromises lacks a replica. subject is what needs them all.
func (n *Node) describeMissingPromises(subject string, epoch domain.Epoch) string {
	given := n.listGivenPromises(epoch)
	if _, blocker := n.matchLogs(given); blocker != "" && len(given) == n.getReplicaCount() {
		return blocker
	}
	return fmt.Sprintf("%s needs a promise from %v", subject, n.listMissingAgents(n.listPromises(epoch)))
}
