package pgdata

import (
	"fmt"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/agent/symbols"
)

// NotificationQueue reads the head of the queue to which each NOTIFY of a server appends, also while that server is suspended.
type NotificationQueue struct {
	postmaster  privateMemory
	headAddress uintptr
	headSize    int
}

// LocateNotificationQueue takes a process of the server, and the distance from its allocation "Proc Header" to "Async Queue Control".
func LocateNotificationQueue(pid int, distance int64, majorVersion int) (queue NotificationQueue, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return queue, err
	}
	stat, err := process.Stat()
	if err != nil {
		return queue, err
	}
	pointerAddress, err := symbols.FindAddress(stat.PPID, "ProcGlobal")
	if err != nil {
		return queue, err
	}
	// The head is a page number and an offset. The former has 64 bits since version 17.
	queue = NotificationQueue{postmaster: privateMemory(stat.PPID), headSize: 12}
	if majorVersion < 17 {
		queue.headSize = 8
	}
	pointer := make([]byte, pointerSize)
	err = queue.postmaster.readBytes(pointerAddress, pointer)
	queue.headAddress = decodePointer(pointer) + uintptr(distance)
	return queue, err
}

// ReadHead returns a text that changes with each NOTIFY, just before its commit.
func (q NotificationQueue) ReadHead() (string, error) {
	head := make([]byte, q.headSize)
	err := q.postmaster.readBytes(q.headAddress, head)
	return fmt.Sprintf("%x", head), err
}
