package hba

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// TemporarySuffix ends the name of the file with which siteshift replaces pg_hba.conf.
const TemporarySuffix = ".siteshift-new"

const changeEvents = unix.IN_CLOSE_WRITE | unix.IN_MOVE | unix.IN_DELETE

// RuleFiles are the paths of one server's files.
type RuleFiles struct {
	// Edited is the operator's pg_hba.conf, and Loaded a copy of it that the server may load instead.
	Edited, Loaded string
	UserMap        string
}

// VersionWatcher numbers the versions of pg_hba.conf together with the files that it includes, and notes which of them the server may have
// loaded: a reload opens pg_ident.conf after those files. pg_conf_load_time() shows only the last reload, and advances at a failed
// one too. The zero value is ready, and safe for concurrent use. Without inotify, the version stays zero.
type VersionWatcher struct {
	mutex  sync.Mutex
	events *os.File
	// directories has the path of each watch descriptor.
	directories map[int32]string
	// rulePaths holds the files with rules, and the directories of include_dir.
	rulePaths               []string
	loadedPath, userMapPath string
	// openedVersion is the version at which a file with rules was last opened.
	version, openedVersion uint64
	// loadedVersions holds the last two that the server may have loaded, the newer one first.
	loadedVersions [2]uint64
	// ownCookie identifies the last rename of the file with TemporarySuffix.
	ownCookie uint32
}

// WatchFiles selects the files, and returns their version. It has to be repeated after an edit, and after a directory was replaced.
func (v *VersionWatcher) WatchFiles(files RuleFiles) uint64 {
	v.GetVersion()
	rulePaths := listRulePaths(files.Edited, nil)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.events == nil {
		descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		if err != nil {
			return 0
		}
		v.events, v.directories = os.NewFile(uintptr(descriptor), "inotify"), map[int32]string{}
	}
	v.rulePaths, v.loadedPath, v.userMapPath = rulePaths, resolveLinks(files.Loaded), resolveLinks(files.UserMap)
	if _, err := os.Stat(v.userMapPath); err != nil {
		v.userMapPath = rulePaths[0] // Every read then counts as a reload.
	}
	descriptor, _ := v.events.SyscallConn() // The file is never closed.
	for _, path := range append([]string{v.loadedPath, v.userMapPath}, rulePaths...) {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			path = filepath.Dir(path)
		}
		_ = descriptor.Control(func(descriptor uintptr) {
			if watch, err := unix.InotifyAddWatch(int(descriptor), path, changeEvents|unix.IN_OPEN); err == nil {
				v.directories[int32(watch)] = path
			}
		})
	}
	return v.version
}

// AwaitVersion returns once the version differs from known, or ctx has ended. Only one call may run at a time.
func (v *VersionWatcher) AwaitVersion(ctx context.Context, known uint64) {
	v.mutex.Lock()
	events := v.events
	v.mutex.Unlock()
	descriptor, err := events.SyscallConn()
	if err != nil {
		<-ctx.Done()
		return
	}
	_ = events.SetReadDeadline(time.Time{})
	defer context.AfterFunc(ctx, func() { _ = events.SetReadDeadline(time.Now()) })()
	_ = descriptor.Read(func(uintptr) bool { return v.GetVersion() != known })
}

// GetVersion returns the number of the current version.
func (v *VersionWatcher) GetVersion() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if descriptor, err := v.events.SyscallConn(); err == nil {
		_ = descriptor.Control(v.readEventsLocked)
	}
	return v.version
}

func (v *VersionWatcher) readEventsLocked(descriptor uintptr) {
	var buffer [4096]byte
	for {
		size, _ := unix.Read(int(descriptor), buffer[:])
		if size <= 0 {
			return
		}
		var event unix.InotifyEvent
		for events := bytes.NewBuffer(buffer[:size]); binary.Read(events, binary.NativeEndian, &event) == nil; {
			v.applyEventLocked(event, filepath.Join(v.directories[event.Wd], string(bytes.TrimRight(events.Next(int(event.Len)), "\x00"))))
		}
	}
}

func (v *VersionWatcher) applyEventLocked(event unix.InotifyEvent, path string) {
	hasRules := slices.Contains(v.rulePaths, path) || strings.HasSuffix(path, ".conf") && slices.Contains(v.rulePaths, filepath.Dir(path))
	switch {
	case event.Mask == unix.IN_Q_OVERFLOW:
		v.loadedVersions[0], v.version = v.version+1, v.version+2
	case strings.HasSuffix(path, TemporarySuffix) && event.Mask == unix.IN_MOVED_FROM:
		v.ownCookie = event.Cookie
	case hasRules && event.Mask&changeEvents != 0 && (event.Cookie == 0 || event.Cookie != v.ownCookie):
		v.version++
	case (hasRules || path == v.loadedPath) && event.Mask == unix.IN_OPEN:
		v.openedVersion = v.version
	}
	if path == v.userMapPath && event.Mask == unix.IN_OPEN && v.openedVersion > v.loadedVersions[0] {
		v.loadedVersions = [2]uint64{v.openedVersion, v.loadedVersions[0]}
	}
}

// hasLoadedBetween reports whether the server may have loaded a version after first and before current.
func (v *VersionWatcher) hasLoadedBetween(first, current uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.ContainsFunc(v.loadedVersions[:], func(version uint64) bool { return first < version && version < current })
}

// resolveLinks also resolves the directory of a missing file.
func resolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	if directory, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
		return filepath.Join(directory, filepath.Base(path))
	}
	return path
}

// listRulePaths adds to paths the file or directory at path, and all that it includes.
func listRulePaths(path string, paths []string) []string {
	target := resolveLinks(path)
	if slices.Contains(paths, target) {
		return paths
	}
	paths = append(paths, target)
	// The server reports a file that cannot be read.
	included, _ := filepath.Glob(filepath.Join(path, "*.conf"))
	content, _ := os.ReadFile(path)
	for _, name := range append(included, listIncludedNames(string(content))...) {
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		paths = listRulePaths(name, paths)
	}
	return paths
}
