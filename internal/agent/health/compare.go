package health

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// SaturatedShare is the busy part of a host's cores from which its servers wait for one.
	SaturatedShare = 0.9
	// A peer must offer minCoreRatio times the cores of a saturated host. It must itself lose at most maxForeignShare of its
	// cores to other programs, or have minSpareShare of them and minSpareCoreCount free.
	minCoreRatio      = 1 / (1 - maxForeignShare)
	minSpareCoreCount = 0.5
	minSpareShare     = 0.25
	maxForeignShare   = 0.25
	// A latency or a stolen share counts from its minimum, and from minSlowdown times the peer's.
	minSlowdown    = 4
	minStolenShare = 0.25
	// MinLatency is the least flush latency or round-trip time that can make a host slow.
	MinLatency = 20 * time.Millisecond
	// A disk's latency may be caused by the servers if their traffic is above minDiskByteRate, and maxDiskRateRatio times the peer's.
	minDiskByteRate  = 16 << 20
	maxDiskRateRatio = 2
)

// compareHosts returns the zero value unless host is clearly slower than peer, whose agent is peerName.
func compareHosts(host, peer api.HostSample, peerName string) api.SlowHost {
	describe := func(component api.HostComponent, format string, own, other any) api.SlowHost {
		return api.SlowHost{Component: component, Detail: fmt.Sprintf(format+" on %s", own, other, peerName)}
	}
	hasOwnCPU := host.CPU.ID != peer.CPU.ID && host.CPU.CoreCount > 0 && peer.CPU.CoreCount > 0
	isPeerUncontended := peer.CPU.AvailableCoreCount >= (1-maxForeignShare)*peer.CPU.CoreCount ||
		peer.CPU.FreeCoreCount >= max(minSpareCoreCount, minSpareShare*peer.CPU.CoreCount)
	mayBeOwnTraffic := host.DiskByteRate == nil || peer.DiskByteRate == nil || *host.DiskByteRate > max(minDiskByteRate, maxDiskRateRatio*(*peer.DiskByteRate))
	switch {
	case hasOwnCPU && isSaturated(host.CPU) && isPeerUncontended && peer.CPU.AvailableCoreCount >= minCoreRatio*host.CPU.AvailableCoreCount:
		return describe(api.HostCPU, "its servers can get %.2f cores, against %.2f", host.CPU.AvailableCoreCount, peer.CPU.AvailableCoreCount)
	case hasOwnCPU && host.CPU.StolenShare >= max(minStolenShare, minSlowdown*peer.CPU.StolenShare):
		return describe(api.HostCPU, "the hypervisor takes %.0f%% of its CPU time, against %.0f%%", 100*host.CPU.StolenShare, 100*peer.CPU.StolenShare)
	case isSaturated(host.CPU):
		// The probes of the disk and the network have waited for a core.
	case host.DiskID != peer.DiskID && !mayBeOwnTraffic && isSlower(host.FlushLatency, peer.FlushLatency):
		return describe(api.HostDisk, "a flush takes %s, against %s", roundLatency(host.FlushLatency), roundLatency(peer.FlushLatency))
	case host.NetworkID != peer.NetworkID && isSlower(host.RoundTripTime, peer.RoundTripTime):
		return describe(api.HostNetwork, "a round trip takes %s, against %s", roundLatency(host.RoundTripTime), roundLatency(peer.RoundTripTime))
	}
	return api.SlowHost{}
}

// IsSameHost reports whether first and second share all components, so that no probe can tell them apart.
func IsSameHost(first, second api.HostSample) bool {
	sharesDisk := first.DiskID == second.DiskID || first.DiskID == "" || second.DiskID == ""
	return first.CPU.ID == second.CPU.ID && sharesDisk && first.NetworkID == second.NetworkID
}

func isSaturated(cpu api.CPUSample) bool { return cpu.FreeCoreCount < (1-SaturatedShare)*cpu.CoreCount }

func isSlower(latency, peerLatency time.Duration) bool {
	return peerLatency > 0 && latency >= max(MinLatency, minSlowdown*peerLatency)
}

func roundLatency(latency time.Duration) time.Duration { return latency.Round(100 * time.Microsecond) }
