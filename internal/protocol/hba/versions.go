package hba

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// TemporarySuffix ends the name of the file with which siteshift replaces pg_hba.conf.
const TemporarySuffix = ".siteshift-new"

// VersionCounter counts how often other programs have written or replaced a file. The zero value is ready, and safe for
// concurrent use. Without inotify, the count stays zero.
type VersionCounter struct {
	mutex      sync.Mutex
	descriptor *int
	fileName   string
	count      uint64
	// ownCookie identifies the last rename of the file with TemporarySuffix.
	ownCookie uint32
}

// WatchFile selects the file, and returns the count. It has to be repeated after the file's directory was replaced.
func (v *VersionCounter) WatchFile(path string) uint64 {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	v.mutex.Lock()
	if v.descriptor == nil {
		descriptor, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		v.descriptor = new(descriptor)
		runtime.AddCleanup(v, func(descriptor int) { _ = unix.Close(descriptor) }, descriptor)
	}
	// The kernel merges equal events unless another one, such as IN_MODIFY, lies between them.
	_, _ = unix.InotifyAddWatch(*v.descriptor, filepath.Dir(path), unix.IN_CLOSE_WRITE|unix.IN_MODIFY|unix.IN_MOVE)
	v.fileName = filepath.Base(path)
	v.mutex.Unlock()
	return v.readCount()
}

func (v *VersionCounter) readCount() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var buffer [4096]byte
	for v.descriptor != nil {
		size, _ := unix.Read(*v.descriptor, buffer[:])
		if size <= 0 {
			break
		}
		var event unix.InotifyEvent
		for events := bytes.NewBuffer(buffer[:size]); binary.Read(events, binary.NativeEndian, &event) == nil; {
			switch name := string(bytes.TrimRight(events.Next(int(event.Len)), "\x00")); {
			case name == v.fileName+TemporarySuffix && event.Mask == unix.IN_MOVED_FROM:
				v.ownCookie = event.Cookie
			case name == v.fileName && (event.Mask == unix.IN_CLOSE_WRITE || event.Mask == unix.IN_MOVED_TO && event.Cookie != v.ownCookie):
				v.count++
			}
		}
	}
	return v.count
}
