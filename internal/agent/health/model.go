package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// ProbeDuration is the length of one probe, and confirmationCount the number of slow ones that make a host slow.
	ProbeDuration     = 400 * time.Millisecond
	confirmationCount = 3
	// One fast probe cancels slowCountDecay slow ones.
	slowCountDecay = 2
	// MinDelay is the callers' wait that starts the probes, and justifies a move that closes no session. It is low because
	// the gate can miss a queue inside the clients. forcedDelay justifies any move.
	MinDelay    = 20 * time.Millisecond
	forcedDelay = 500 * time.Millisecond
	// RecoveryDuration is how long a host stays slow after its last confirmed probe.
	RecoveryDuration = 30 * time.Second
	// peakDuration is how long a wait counts. A single sample can miss a backlog, which most sessions do not share at each moment.
	peakDuration = 2 * time.Second
	// maxSessionsPerCore is the number of sessions whose state one core can capture during the hold of a move.
	maxSessionsPerCore = 350
	// MaxMoveCount limits the moves that run at once on a host.
	MaxMoveCount = 4
	// A destination's probes show a primary reservationDuration after its move. Until then, growthRatio times its cores count as taken.
	reservationDuration = 2 * time.Second
	growthRatio         = 2
	// The same primary leaves again after retryDelay if its move has failed, and after repeatDelay if it has returned.
	// Each attempt doubles both, up to maxBackoff, which is also the time after which attempts are forgotten.
	retryDelay  = 2 * time.Second
	repeatDelay = time.Minute
	maxBackoff  = time.Hour
)

// Primary is a writable primary of the host.
type Primary struct {
	Resource string
	// Delay is how long its callers wait now.
	Delay time.Duration
	// CoreCount is what its server keeps busy.
	CoreCount    float64
	SessionCount int
	// Candidates are the agents that could replace it now.
	Candidates []string
}

// Observation is the result of one probe of the host and its peers.
type Observation struct {
	Host api.HostSample
	// Peers holds the samples of the agents that have answered.
	Peers     map[string]api.HostSample
	Primaries []Primary
}

// Move asks the caller to prepare a switchover to Successor, to begin it if IsConfirmed, and then to call FinishMove.
type Move struct {
	Resource, Successor string
	// IsForced allows the move to close the sessions that do not drain.
	IsForced bool
}

// Outcome is the result of a Move.
type Outcome int

// The outcomes. A move is Canceled if it was not confirmed.
const (
	Moved Outcome = iota
	Failed
	Canceled
)

// PeakDelay follows the longest recent wait of one primary's callers. The zero value is ready to use.
type PeakDelay struct{ delay, observedAt time.Duration }

// Observe takes a sample, and returns Primary.Delay.
func (p *PeakDelay) Observe(now, delay time.Duration) time.Duration {
	if delay >= p.delay || now-p.observedAt >= peakDuration {
		*p = PeakDelay{delay: delay, observedAt: now}
	}
	return p.delay
}

type moveState struct {
	Move
	coreCount            float64
	isRunning, hasFailed bool
	attemptCount         int
	// finishedAt is the end of the last attempt, and nextAt the earliest start of another.
	finishedAt, nextAt time.Duration
}

// Model judges one host. All times are readings of one monotonic clock. The zero value is ready to use.
type Model struct {
	// slowCount rises with each slow probe.
	slowCount int
	// crowdedProbeCount does so with each other probe in which only a peer has free cores.
	crowdedProbeCount int
	// slowSince is the start of the current series of confirmed probes.
	slowSince   time.Duration
	rooms       roomHistory
	observedAt  time.Duration
	slowness    api.SlowHost
	confirmedAt time.Duration
	// Until selfInflictedUntil, a slow disk or network counts as caused by a primary.
	selfInflictedUntil time.Duration
	moves              map[string]moveState
}

// GetSlowness returns the zero value unless the host is slow.
func (m *Model) GetSlowness(now time.Duration) api.SlowHost {
	if now-m.confirmedAt >= RecoveryDuration {
		return api.SlowHost{}
	}
	return m.slowness
}

// NeedsProbe reports whether the host has been slow lately, so that the probes must go on although no caller waits.
func (m *Model) NeedsProbe(now time.Duration) bool {
	return m.slowCount > 0 || m.GetSlowness(now) != api.SlowHost{}
}

// IsConfirmed reports whether the host is still slow or crowded. One fast probe does not outweigh a longer series of slow ones.
func (m *Model) IsConfirmed() bool {
	return m.slowCount >= confirmationCount || m.crowdedProbeCount >= crowdedCount
}

// Step takes one probe, and returns the moves to start.
func (m *Model) Step(now time.Duration, observation Observation) (moves []Move) {
	// A starved agent can miss the answers, which shows no recovery.
	if len(observation.Peers) == 0 {
		return nil
	}
	// The probes of a slow host are late, but much older ones are not part of this episode.
	if now-m.observedAt >= RecoveryDuration || m.rooms == nil {
		m.slowCount, m.crowdedProbeCount, m.rooms = 0, 0, roomHistory{}
	}
	m.observedAt = now
	m.rooms.observePeers(observation.Peers)
	if hasInheritedSlowness(observation) {
		m.selfInflictedUntil = now + maxBackoff
	}
	slowness, fasterPeers := compareWithPeers(observation)
	if len(fasterPeers) == 0 || slowness.Component != api.HostCPU && now < m.selfInflictedUntil {
		m.slowCount = max(0, m.slowCount-slowCountDecay)
		return m.relieveHost(now, observation)
	}
	m.crowdedProbeCount = 0
	if m.slowCount < confirmationCount {
		m.slowSince = now
	}
	if m.slowCount = min(m.slowCount+1, confirmationCount+slowCountDecay); m.slowCount < confirmationCount {
		return nil
	}
	if m.GetSlowness(now) == (api.SlowHost{}) {
		maps.DeleteFunc(m.moves, func(_ string, state moveState) bool { return state.hasFailed })
	}
	m.slowness, m.confirmedAt = slowness, now
	if observation.Host.CPU.StolenShare >= minStolenShare && now-m.slowSince < minStolenDuration {
		observation.Primaries = slices.DeleteFunc(slices.Clone(observation.Primaries), func(primary Primary) bool { return primary.Delay < urgentDelay })
	}
	return m.planMoves(now, observation, fasterPeers, true)
}

// relieveHost takes a probe of a host that is not slow, but may have more primaries than it can serve. Its moves terminate no transaction.
func (m *Model) relieveHost(now time.Duration, observation Observation) []Move {
	peers := listRelievingPeers(observation)
	if len(peers) == 0 {
		m.crowdedProbeCount = max(0, m.crowdedProbeCount-slowCountDecay)
		return nil
	}
	if m.crowdedProbeCount = min(m.crowdedProbeCount+1, crowdedCount+slowCountDecay); m.crowdedProbeCount < crowdedCount {
		return nil
	}
	observation.Primaries = slices.DeleteFunc(slices.Clone(observation.Primaries), func(primary Primary) bool { return !isMinorLoad(primary, observation.Host.CPU) })
	return m.planMoves(now, observation, peers, false)
}

// hasInheritedSlowness reports whether a disk or a network has become slow here, and fast at a peer where it was slow a moment
// ago. The cause has then come with a primary, and would follow it again. Only the measure of the CPU excludes all own load.
func hasInheritedSlowness(observation Observation) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(observation.Peers)), func(peer api.HostSample) bool {
		return peer.SlowComponent != "" && peer.SlowComponent != api.HostCPU && compareHosts(observation.Host, peer, "").Component == peer.SlowComponent
	})
}

// compareWithPeers returns the peers that are faster in one component, and slower in none.
func compareWithPeers(observation Observation) (slowness api.SlowHost, fasterPeers []string) {
	for _, name := range slices.Sorted(maps.Keys(observation.Peers)) {
		peer := observation.Peers[name]
		found := compareHosts(observation.Host, peer, name)
		if found != (api.SlowHost{}) && peer.SlowComponent == "" && compareHosts(peer, observation.Host, "") == (api.SlowHost{}) {
			slowness, fasterPeers = cmp.Or(slowness, found), append(fasterPeers, name)
		}
	}
	return slowness, fasterPeers
}

// planMoves begins with the primary whose callers wait longest.
func (m *Model) planMoves(now time.Duration, observation Observation, peers []string, mayForce bool) (moves []Move) {
	if m.moves == nil {
		m.moves = map[string]moveState{}
	}
	maps.DeleteFunc(m.moves, func(_ string, state moveState) bool { return !state.isRunning && now-state.nextAt >= maxBackoff })
	rooms, runningCount := m.rooms.measureRooms(peers, observation.Peers), 0
	reserveCores := func(successor string, coreCount float64) {
		if room, isPeer := rooms[successor]; isPeer {
			room.freeCoreCount -= growthRatio * countSources(observation) * coreCount
			rooms[successor] = room
		}
	}
	for _, state := range m.moves {
		if state.isRunning || now-state.finishedAt < reservationDuration {
			reserveCores(state.Successor, state.coreCount)
		}
		if state.isRunning {
			runningCount++
		}
	}
	compareDelays := func(a, b Primary) int {
		return cmp.Or(cmp.Compare(b.Delay, a.Delay), cmp.Compare(a.Resource, b.Resource))
	}
	for _, primary := range slices.SortedFunc(slices.Values(observation.Primaries), compareDelays) {
		state, isForced := m.moves[primary.Resource], mayForce && primary.Delay >= forcedDelay
		candidates := slices.DeleteFunc(slices.Clone(primary.Candidates), func(name string) bool {
			room, isPeer := rooms[name]
			return !isPeer || !room.canTake(primary, isForced)
		})
		if isForced && state.hasFailed && !state.IsForced {
			// A session may have declined the last attempt, and cannot decline this one.
			state = moveState{}
		}
		canKeepSessions := float64(primary.SessionCount) <= maxSessionsPerCore*observation.Host.CPU.AvailableCoreCount
		if !isForced && (primary.Delay < MinDelay || !canKeepSessions) || state.isRunning || now < state.nextAt || len(candidates) == 0 || runningCount+len(moves) >= MaxMoveCount {
			continue
		}
		move := Move{primary.Resource, slices.MaxFunc(candidates, func(a, b string) int { return cmp.Compare(rooms[a].freeCoreCount, rooms[b].freeCoreCount) }), isForced}
		reserveCores(move.Successor, primary.CoreCount)
		m.moves[move.Resource] = moveState{Move: move, coreCount: primary.CoreCount, isRunning: true, attemptCount: state.attemptCount + 1}
		moves = append(moves, move)
	}
	return moves
}

// FinishMove takes the result of a Move of resource.
func (m *Model) FinishMove(now time.Duration, resource string, outcome Outcome) {
	const maxExponent = 16
	state, delay := m.moves[resource], retryDelay
	switch outcome {
	case Moved:
		delay = repeatDelay
	case Canceled:
		state.attemptCount, delay = state.attemptCount-1, 0
	case Failed:
	}
	state.isRunning, state.finishedAt, state.nextAt = false, now, now+min(delay<<min(max(0, state.attemptCount-1), maxExponent), maxBackoff)
	state.hasFailed = outcome == Failed
	m.moves[resource] = state
}
