package session

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/redis/scriptmemory"
)

// A script that a direct client has loaded, as before the adoption, needs its prefix and has to move like any other.

// scriptImportState is what ImportScripts keeps between its calls.
type scriptImportState struct {
	mutex sync.Mutex
	// inventory is that of the last complete import.
	inventory scriptInventory
	// warnedPID is the last process whose unreadable memory has been logged.
	warnedPID int
}

// scriptInventory changes with the scripts of a server.
type scriptInventory struct {
	pid              int
	count, totalSize string
}

// noteUnknownDigest records a digest that a client has used, for ImportScripts.
func (c *ScriptCache) noteUnknownDigest(digest string) {
	c.unknownMutex.Lock()
	defer c.unknownMutex.Unlock()
	if c.unknownDigests == nil {
		c.unknownDigests = map[string]bool{}
	}
	if len(c.unknownDigests) < maxScriptCount {
		c.unknownDigests[digest] = true
	}
}

func (c *ScriptCache) takeUnknownDigests() []string {
	c.unknownMutex.Lock()
	defer c.unknownMutex.Unlock()
	defer clear(c.unknownDigests)
	return slices.Collect(maps.Keys(c.unknownDigests))
}

// isWithinLimits reports whether the cache would have at most maxCount scripts and maxSize bytes with a further one of addedSize.
func (c *ScriptCache) isWithinLimits(addedSize, maxCount, maxSize int) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.scripts) < maxCount && c.totalSize+addedSize <= maxSize
}

// ImportScripts adds the scripts of the server process pid that were loaded directly. If its memory is unreadable, it adds only those
// that were called through the gate, and only on Valkey 8 and later.
func (d *Driver) ImportScripts(ctx context.Context, pid int) error {
	d.scriptImport.mutex.Lock()
	defer d.scriptImport.mutex.Unlock()
	info := d.AdminClient.InfoMap(ctx, "memory")
	if info.Err() != nil {
		return info.Err()
	}
	inventory := scriptInventory{pid: pid, count: info.Item("Memory", "number_of_cached_scripts"), totalSize: info.Item("Memory", "used_memory_scripts_eval")}
	calledDigests := slices.DeleteFunc(d.Scripts.takeUnknownDigests(), func(digest string) bool { return d.Scripts.TranslateDigest(digest) != "" })
	// Clients that generate scripts change the inventory all the time.
	hasGeneratedScripts := !d.Scripts.isWithinLimits(0, maxScriptCount/4, maxTotalScriptSize)
	if inventory.count == "0" || len(calledDigests) == 0 && (inventory == d.scriptImport.inventory || hasGeneratedScripts) {
		return nil
	}
	source := scriptSource{client: d.AdminClient}
	var err error
	if source.memory, err = scriptmemory.Open(pid); err == nil {
		defer source.memory.Close()
		source.locations, err = source.memory.ListScripts()
	}
	if err != nil && d.scriptImport.warnedPID != pid {
		d.scriptImport.warnedPID = pid
		slog.Warn("cannot list the scripts of a Redis, so a handoff can lose those that were loaded directly", "pid", pid, "error", err)
	}
	if err := d.importListedScripts(ctx, &source, calledDigests); err != nil {
		for _, digest := range calledDigests {
			d.Scripts.noteUnknownDigest(digest)
		}
		return err
	}
	if d.scriptImport.inventory = inventory; source.hasLoaded {
		d.scriptImport.inventory = scriptInventory{}
	}
	return nil
}

func (d *Driver) importListedScripts(ctx context.Context, source *scriptSource, calledDigests []string) error {
	hasRoom := func(size int) bool { return d.Scripts.isWithinLimits(size, maxUnusedScriptCount, maxUnusedScriptSize) }
	// oversizedCount limits the reads of scripts that do not fit.
	oversizedCount := 0
	for index, digest := range slices.AppendSeq(slices.Clone(calledDigests), maps.Keys(source.locations)) {
		isCalled, translated := index < len(calledDigests), d.Scripts.TranslateDigest(digest)
		isUnused := translated == "" && !isCalled
		// A known script lacks its prefixed text if a direct client has flushed the scripts and loaded it again.
		if source.locations[translated] != 0 || isUnused && (!hasRoom(0) || oversizedCount >= maxUnusedScriptCount) {
			continue
		}
		script, isFound, err := source.readText(ctx, digest)
		if err != nil {
			return err
		}
		if !isFound || !isCalled && strings.Contains(script, prefixEnd) {
			continue
		}
		if isUnused && !hasRoom(len(script)) {
			oversizedCount++
			continue
		}
		// The next EVALSHA names the text with the prefix.
		if prefixed := d.Scripts.getPrefix().RewriteScript(script); prefixed != script {
			err = d.AdminClient.ScriptLoad(ctx, prefixed).Err()
			source.hasLoaded = source.hasLoaded || err == nil
		}
		if err == nil {
			d.Scripts.AddScript(script)
		} else if !isRefusal(err) {
			return err
		}
	}
	return nil
}

// scriptSource returns the texts of a server's scripts.
type scriptSource struct {
	client    *goredis.Client
	memory    *scriptmemory.Reader
	locations map[string]scriptmemory.Location
	// lacksShowCommand is set once the server has refused SCRIPT SHOW.
	lacksShowCommand bool
	// hasLoaded is set once the import itself has changed the server's inventory.
	hasLoaded bool
}

func (s *scriptSource) readText(ctx context.Context, digest string) (script string, isFound bool, err error) {
	if location := s.locations[digest]; location != 0 {
		script, isFound = s.memory.ReadText(digest, location, maxScriptSize)
	}
	if isFound || s.lacksShowCommand {
		return script, isFound, nil
	}
	script, err = s.client.Do(ctx, "script", "show", digest).Text()
	if isRefusal(err) {
		s.lacksShowCommand = !goredis.HasErrorPrefix(err, "NOSCRIPT")
		return "", false, nil
	}
	return script, err == nil && len(script) <= maxScriptSize, err
}

// isRefusal reports an error reply that a repetition would get too.
func isRefusal(err error) bool {
	_, isReply := errors.AsType[goredis.Error](err)
	return isReply && !goredis.HasErrorPrefix(err, "BUSY")
}
