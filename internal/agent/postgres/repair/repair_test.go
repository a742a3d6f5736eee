package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// modelLog holds the timeline that has written each record.
type modelLog []domain.Timeline

func (l modelLog) getEnd() domain.Position {
	return domain.Position{Timeline: l[len(l)-1], LSN: domain.LSN(len(l))}
}

func (l modelLog) buildHistory() (history pgdata.History) {
	for index := 1; index < len(l); index++ {
		if l[index] != l[index-1] {
			history = append(history, l[:index].getEnd())
		}
	}
	return history
}

func (l modelLog) isPrefixOf(other modelLog) bool {
	return len(l) <= len(other) && slices.Equal(l, other[:len(l)])
}

// drawLogs returns every log that has existed during promotions from arbitrary positions.
func drawLogs(t *rapid.T) []modelLog {
	logs := []modelLog{{1}, {1, 1}}
	for index := range rapid.IntRange(0, 5).Draw(t, "promotion count") {
		log := rapid.SampledFrom(logs).Draw(t, "promoted log")
		for range rapid.IntRange(1, 3).Draw(t, "record count") {
			log = append(slices.Clone(log), domain.Timeline(index+2))
			logs = append(logs, log)
		}
	}
	return logs
}

func TestRepairEndsOnTheUpstreamsLogAndDiscardsDataOnlyForACause(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logs := drawLogs(t)
		for _, own := range logs {
			for _, source := range logs {
				simulateRepair(t, own, source)
			}
		}
	})
}

func simulateRepair(t *rapid.T, own, source modelLog) {
	upstream := Upstream{SystemID: 1, Position: source.getEnd(), History: source.buildHistory(), IsRemote: rapid.Bool().Draw(t, "is remote")}
	replica := Replica{SystemID: 1, LogEnd: own.getEnd(), TargetTimeline: own.getEnd().Timeline}
	fault := rapid.SampledFrom([]string{"transient", "slow start", "later target", "foreign", "unreadable", "no start", "removed WAL"}).Draw(t, "fault")
	switch fault {
	case "transient":
		replica.FailedStartCount, replica.MissingWALCount = MaxFailedStartCount-1, MaxMissingWALCount-1
	case "slow start":
		replica.FailedStartCount, replica.IsRunning = MaxFailedStartCount, true
	case "later target":
		replica.TargetTimeline++
	case "foreign":
		replica.SystemID, replica.FailedStartCount = 2, MaxFailedStartCount
	case "unreadable":
		replica.SystemID, replica.LogEnd = 0, domain.Position{}
	case "no start":
		replica.FailedStartCount = MaxFailedStartCount
	case "removed WAL":
		replica.MissingWALCount = MaxMissingWALCount
	}
	isAhead := own.getEnd().Timeline > source.getEnd().Timeline
	hasDiverged := !own.isPrefixOf(source) && !source.isPrefixOf(own)
	action := ChooseAction(replica, upstream)
	switch {
	case fault == "foreign" || fault != "unreadable" && (isAhead || hasDiverged && upstream.IsRemote):
		require.Contains(t, []Action{WaitForUpstream, KeepForeignData, KeepDivergedLog}, action)
		return
	case fault == "unreadable" || fault == "no start" || fault == "removed WAL" && !hasDiverged:
		require.Contains(t, []Action{CopyForDamage, CopyForMissingWAL}, action)
		own = source
	case hasDiverged:
		require.Equal(t, Rewind, action)
		for !own.isPrefixOf(source) {
			own = own[:len(own)-1]
		}
	case replica.TargetTimeline < source.getEnd().Timeline && !slices.Contains(source, replica.TargetTimeline):
		require.Equal(t, RestartAndFollow, action)
	default:
		require.Equal(t, Follow, action)
	}
	repaired := Replica{SystemID: 1, LogEnd: own.getEnd(), TargetTimeline: own.getEnd().Timeline}
	require.Equal(t, Follow, ChooseAction(repaired, upstream))
}

func TestADefectiveReplicaIsCopiedUnlessItHoldsWhatItsUpstreamLacks(t *testing.T) {
	const name = "pg_tblspc/16384"
	present, missing := pgdata.Tablespaces{name: true}, pgdata.Tablespaces{name: false}
	source := modelLog{1, 2, 2}
	for description, test := range map[string]struct {
		log      modelLog
		replica  Replica
		upstream Upstream
		expected Action
	}{
		"a later stray timeline":            {modelLog{1, 2, 3}, Replica{IsStray: true}, Upstream{}, CopyForStrayTimeline},
		"one with the upstream's number":    {modelLog{1, 2}, Replica{IsStray: true}, Upstream{}, CopyForStrayTimeline},
		"one with commits":                  {modelLog{1, 2, 3}, Replica{IsStray: true, HasStrayCommits: true}, Upstream{}, KeepStrayTimeline},
		"a gap before the fork":             {modelLog{1}, Replica{HasGap: true}, Upstream{}, CopyForGap},
		"a gap after the last fork":         {modelLog{1, 2}, Replica{HasGap: true}, Upstream{}, Follow},
		"a lost tablespace":                 {source, Replica{Tablespaces: missing}, Upstream{Tablespaces: present}, CopyForTablespaces},
		"a dropped tablespace":              {source, Replica{Tablespaces: missing}, Upstream{}, Follow},
		"a tablespace that both have lost":  {source, Replica{Tablespaces: missing}, Upstream{Tablespaces: missing}, Follow},
		"a stream from an incomplete copy":  {source, Replica{Tablespaces: present}, Upstream{Tablespaces: missing}, Follow},
		"a rewind to an incomplete replica": {modelLog{1, 1}, Replica{Tablespaces: present}, Upstream{Tablespaces: missing}, KeepTablespaces},
	} {
		test.replica.LogEnd, test.replica.TargetTimeline = test.log.getEnd(), test.log.getEnd().Timeline
		test.upstream.Position, test.upstream.History = source.getEnd(), source.buildHistory()
		require.Equal(t, test.expected, ChooseAction(test.replica, test.upstream), description)
	}
}

func TestTheSavedPositionOfALogIsInTheHistoryOfItsUpstream(t *testing.T) {
	upstream := Upstream{History: pgdata.History{{Timeline: 1, LSN: 100}}, Position: domain.Position{Timeline: 3, LSN: 900}, MajorityLSN: 800}
	for logEnd, expected := range map[domain.Position]domain.Position{
		{}:                      {},
		{Timeline: 1, LSN: 50}:  {Timeline: 1, LSN: 50},
		{Timeline: 1, LSN: 150}: {Timeline: 1, LSN: 100},
		{Timeline: 2, LSN: 150}: {Timeline: 1, LSN: 100},
		{Timeline: 3, LSN: 500}: {Timeline: 3, LSN: 500},
		{Timeline: 3, LSN: 950}: upstream.Position,
		{Timeline: 9, LSN: 10}:  upstream.Position,
	} {
		position, isAcknowledged := FindSavedPosition(logEnd, upstream)
		require.Equal(t, expected, position, logEnd)
		require.Equal(t, logEnd.Timeline < 3, isAcknowledged, logEnd)
	}
	upstream.IsOpening = true
	_, isAcknowledged := FindSavedPosition(domain.Position{Timeline: 1, LSN: 150}, upstream)
	require.False(t, isAcknowledged)
}
