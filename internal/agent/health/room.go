package health

import (
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
)

const (
	// A successor keeps reservedShare of its cores free, in each of the last confirmationCount probes. A forced move needs only minSpareShare
	// before it, so that a large primary can leave too.
	reservedShare = 0.3
	// A host with less than crowdedShare of its cores free gives primaries away after crowdedCount probes.
	crowdedShare = 0.2
	crowdedCount = 8
	// A primary with more than maxCrowdedLoadShare of its host's load would take the overload with it.
	maxCrowdedLoadShare = 1.0 / 3
)

// peerRoom is what a possible successor has free.
type peerRoom struct{ freeCoreCount, coreCount float64 }

func (r peerRoom) canTake(primary Primary, isForced bool) bool {
	if isForced {
		return r.freeCoreCount >= max(primary.CoreCount, minSpareShare*r.coreCount)
	}
	return r.freeCoreCount >= primary.CoreCount+reservedShare*r.coreCount
}

// roomHistory holds the free cores of each peer in the last probes. A single probe can fall between two bursts.
type roomHistory map[string][]float64

func (h roomHistory) observePeers(peers map[string]api.HostSample) {
	for name, peer := range peers {
		h[name] = append(h[name][max(0, len(h[name])+1-confirmationCount):], peer.CPU.FreeCoreCount)
	}
}

func (h roomHistory) measureRooms(names []string, peers map[string]api.HostSample) map[string]peerRoom {
	rooms := map[string]peerRoom{}
	for _, name := range names {
		rooms[name] = peerRoom{slices.Min(h[name]), peers[name].CPU.CoreCount}
	}
	return rooms
}

// countSources returns the number of hosts that may be moving primaries to the same peers, unknown to each other.
func countSources(observation Observation) (count float64) {
	for _, peer := range observation.Peers {
		if peer.SlowComponent != "" {
			count++
		}
	}
	return count + 1
}

// listRelievingPeers returns the peers that are as fast as the host and have cores free, if the host's own servers leave it next to none.
func listRelievingPeers(observation Observation) []string {
	host := observation.Host
	return slices.DeleteFunc(slices.Sorted(maps.Keys(observation.Peers)), func(name string) bool {
		peer := observation.Peers[name]
		isCrowded := host.CPU.FreeCoreCount < crowdedShare*host.CPU.CoreCount && peer.CPU.FreeCoreCount > reservedShare*peer.CPU.CoreCount
		return !isCrowded || peer.CPU.ID == host.CPU.ID || peer.SlowComponent != "" || compareHosts(peer, host, "") != (api.SlowHost{})
	})
}

// isMinorLoad reports whether the rest of the load of host would gain from the move of primary.
func isMinorLoad(primary Primary, host api.CPUSample) bool {
	return primary.CoreCount <= maxCrowdedLoadShare*(host.AvailableCoreCount-host.FreeCoreCount)
}
