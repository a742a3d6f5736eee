package capacity

import (
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/agent/engine"
)

// ReadDiskID returns api.HostSample.DiskID for the servers' log directories. A cgroup can throttle a device.
func ReadDiskID(directories []string) string {
	var devices []uint64
	for _, directory := range directories {
		var status syscall.Stat_t
		if syscall.Stat(directory, &status) == nil {
			devices = append(devices, status.Dev)
		}
	}
	if len(devices) == 0 {
		return ""
	}
	slices.Sort(devices)
	id := fmt.Sprint(getBootID(), slices.Compact(devices))
	for _, group := range listCgroups(os.Getpid()) {
		if group.HierarchyID == 0 || slices.Contains(group.Controllers, "blkio") {
			id += group.Path
		}
	}
	return id
}

// ReadNetworkID returns api.HostSample.NetworkID.
func ReadNetworkID() string {
	namespace, _ := os.Readlink("/proc/self/ns/net") // Without it, the agents of one machine count as one host.
	return getBootID() + namespace
}

// ReadDiskBytes returns the disk traffic of the processes serverPIDs and their children, including those that have exited.
func ReadDiskBytes(serverPIDs []int) (byteCount uint64) {
	for _, serverPID := range serverPIDs {
		children, _ := engine.ListChildren(serverPID)
		for _, pid := range append(children, serverPID) {
			if process, err := procfs.NewProc(pid); err == nil {
				transfers, _ := process.IO() // It may have exited.
				byteCount += transfers.ReadBytes + transfers.WriteBytes
			}
		}
	}
	return byteCount
}
