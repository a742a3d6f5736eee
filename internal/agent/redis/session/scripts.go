package session

import (
	"context"
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// The limits of a ScriptCache. Past them it forgets its oldest scripts.
const (
	maxScriptCount     = 4096
	maxScriptSize      = 1 << 20
	maxTotalScriptSize = 8 << 20
)

// ScriptCache holds the Lua scripts that clients have loaded into one server. Redis neither
// replicates them nor returns their text. The zero value is empty, and safe for concurrent use.
type ScriptCache struct {
	mutex     sync.RWMutex
	isKnown   map[string]bool
	digests   map[string]bool
	scripts   []string
	totalSize int
	// isIncomplete is set once a script has been evicted, or has exceeded maxScriptSize.
	isIncomplete atomic.Bool
}

// AddScript records script.
func (c *ScriptCache) AddScript(script string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isKnown[script] {
		return
	}
	if c.isKnown == nil {
		c.isKnown, c.digests = map[string]bool{}, map[string]bool{}
	}
	c.digests[HashScript(script)] = true
	c.isKnown[script], c.scripts, c.totalSize = true, append(c.scripts, script), c.totalSize+len(script)
	for len(c.scripts) > maxScriptCount || c.totalSize > maxTotalScriptSize {
		c.isIncomplete.Store(true)
		delete(c.isKnown, c.scripts[0])
		delete(c.digests, HashScript(c.scripts[0]))
		c.totalSize, c.scripts = c.totalSize-len(c.scripts[0]), c.scripts[1:]
	}
}

// HashScript returns the digest by which EVALSHA names script.
func HashScript(script string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(script))) }

// ClearScripts is for a new server process, which has no script.
func (c *ScriptCache) ClearScripts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isKnown, c.digests, c.scripts, c.totalSize = nil, nil, nil, 0
	c.isIncomplete.Store(false)
}

// ListScripts returns the scripts, oldest first.
func (c *ScriptCache) ListScripts() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Clone(c.scripts)
}

func (c *ScriptCache) hasScript(script []byte) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.isKnown[string(script)]
}

func (c *ScriptCache) hasDigest(digest string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.digests[digest]
}

// collectScript buffers a part of the bulk string that holds the current command's script, or one of its digests.
func (s *Session) collectScript(part []byte) {
	if len(s.encodedScript)+len(part) > maxScriptSize {
		s.driver.Scripts.isIncomplete.Store(true)
		s.isInScript, s.encodedScript = false, nil
		return
	}
	s.encodedScript = append(s.encodedScript, part...)
	if s.skipCount > 0 {
		return
	}
	script, _, _ := resp.ParseBulkString(s.encodedScript)
	if s.digestCount > 0 {
		s.digestCount--
		s.observeDigest(script)
	} else {
		s.observeScript(script)
	}
	s.isInScript, s.encodedScript = s.digestCount > 0, s.encodedScript[:0]
	if cap(s.encodedScript) > resp.MaxInspectedSize {
		s.encodedScript = nil
	}
}

// observeScript records the script of the last command, once the server has compiled it.
func (s *Session) observeScript(script []byte) {
	if s.isUntracked || s.driver.Scripts.hasScript(script) {
		return
	}
	var copied string
	text, isObserved := s.observedScripts[string(script)]
	if !isObserved {
		text = string(script)
		s.observedScripts[text], copied = text, text
	}
	s.addObserved(command{effect: effectScript, arguments: []string{text}, sequence: s.sentCount - 1}, copied)
}

// countRequiredDigests returns how many leading arguments of command name a script that the client relies on. A client
// recovers from NOSCRIPT for a single EVALSHA, but not within a transaction, nor after it has checked for the script.
func (s *Session) countRequiredDigests(command command) int {
	switch {
	case command.name == "SCRIPT EXISTS":
		return command.argumentCount - 1
	case strings.HasPrefix(command.name, "EVALSHA") && s.transactionStartCount > s.transactionEndCount:
		return min(command.argumentCount, 1)
	}
	return 0
}

func (s *Session) observeDigest(argument []byte) {
	if len(argument) != 2*sha1.Size || len(s.unknownDigests) >= maxScriptCount {
		return
	}
	if digest := strings.ToLower(string(argument)); !s.driver.Scripts.hasDigest(digest) {
		s.unknownDigests[digest] = true
	}
}

// needsUnknownScript reports whether the client relies on a script that the server has and the cache lacks. It asks
// the server only about digests that the cache lacks, and reports true if that fails.
func (s *Session) needsUnknownScript() bool {
	var digests []string
	for digest := range s.unknownDigests {
		if !s.driver.Scripts.hasDigest(digest) {
			digests = append(digests, digest)
		}
	}
	if len(digests) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(s.ctx, unblockTimeout)
	defer cancel()
	isLoaded, err := s.driver.AdminClient.ScriptExists(ctx, digests...).Result()
	return err != nil || slices.Contains(isLoaded, true) || len(s.unknownDigests) >= maxScriptCount
}

const excessScriptsReason = "used scripts, of which the server has more than a handoff carries"

// CheckScripts implements driver.ScriptLoader.
func (s *Session) CheckScripts() error {
	if s.state.HasLoadedScript && s.driver.Scripts.isIncomplete.Load() {
		return &gatewire.ImmovableError{Reason: excessScriptsReason}
	}
	return nil
}

// HasLoadedScript implements driver.ScriptLoader.
func (s *Session) HasLoadedScript() bool { return s.state.HasLoadedScript }

// scriptRefusals begin the errors that precede the caching of a script. Any other may come from the script itself.
var scriptRefusals = []string{
	"NOAUTH Authentication required", "NOPERM ", "ERR wrong number of arguments for '", "ERR unknown command", "ERR Error compiling script",
}

func isScriptRefusal(message string) bool {
	return slices.ContainsFunc(scriptRefusals, func(prefix string) bool { return strings.HasPrefix(message, prefix) })
}
