package engine

import (
	"net"
	"slices"
)

// IsListening reports whether process pid holds the socket that accepts the connections to address.
func IsListening(pid int, address string) bool {
	isHeld, _ := holdsSocket(pid, findListener(address))
	return isHeld
}

// findListener returns the inode of the socket that accepts the connections to address, or 0.
func findListener(address string) (inode uint32) {
	if local, err := net.ResolveTCPAddr("tcp", address); err == nil {
		inode, _ = findSocketInode(local, &net.TCPAddr{})
	}
	return inode
}

// ListSiblings returns the other servers in the data directory: the processes that have the name of process
// serverPID, except for that one and its children.
func ListSiblings(serverPID int) []int {
	return slices.DeleteFunc(listProcessesIn(readWorkingDirectory(serverPID)), func(pid int) bool {
		stat, _ := readProcessStat(pid)
		return pid == serverPID || stat.PPID == serverPID || readCommandName(pid) != readCommandName(serverPID)
	})
}
