package session

import (
	"cmp"
	"context"
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// The limits of a ScriptCache. Past them it forgets its oldest scripts.
const (
	maxScriptCount     = 4096
	maxScriptSize      = 1 << 20
	maxTotalScriptSize = 8 << 20
	// Scripts that no client has used through the gate are added only below these limits, since most of a large number are generated
	// and never called again. They are in addition to the others, whose eviction makes sessions immovable.
	maxUnusedScriptCount = 128
	maxUnusedScriptSize  = 256 << 10
)

// ScriptCache holds the Lua scripts that clients have loaded into one server. Redis neither
// replicates them nor returns their text. The zero value is empty, and safe for concurrent use.
type ScriptCache struct {
	mutex  sync.RWMutex
	prefix CursorPrefix
	// texts and digests map those of the clients to those of the server, which differ for a script with a prefix.
	texts, digests map[string]string
	// largeDigests is digests for each largeScript.
	largeDigests map[string]string
	scripts      []string
	totalSize    int
	// isIncomplete is set once a script has been evicted, or has exceeded maxScriptSize.
	isIncomplete atomic.Bool

	unknownMutex   sync.Mutex
	unknownDigests map[string]bool
}

// AddScript records script.
func (c *ScriptCache) AddScript(script string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.texts[script]; isKnown {
		return
	}
	if c.texts == nil {
		c.texts, c.digests = map[string]string{}, map[string]string{}
	}
	c.indexScriptLocked(script)
	c.scripts, c.totalSize = append(c.scripts, script), c.totalSize+len(script)
	for len(c.scripts) > maxScriptCount+maxUnusedScriptCount || c.totalSize > maxTotalScriptSize+maxUnusedScriptSize {
		c.isIncomplete.Store(true)
		delete(c.texts, c.scripts[0])
		delete(c.digests, HashScript(c.scripts[0]))
		c.totalSize, c.scripts = c.totalSize-len(c.scripts[0]), c.scripts[1:]
	}
}

func (c *ScriptCache) indexScriptLocked(script string) {
	text := c.prefix.RewriteScript(script)
	c.texts[script], c.digests[HashScript(script)] = text, HashScript(text)
}

// SetPrefix returns the texts that prefix has changed, which the server has to load.
func (c *ScriptCache) SetPrefix(prefix CursorPrefix) (changed []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirst := c.prefix.Epoch == 0
	if prefix.Epoch != c.prefix.Epoch {
		c.largeDigests = nil
	}
	c.prefix = prefix
	for script, previous := range c.texts {
		if !isFirst && previous == script {
			continue
		}
		if c.indexScriptLocked(script); c.texts[script] != previous {
			changed = append(changed, c.texts[script])
		}
	}
	return changed
}

// HashScript returns the digest by which EVALSHA names script.
func HashScript(script string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(script))) }

// ClearScripts is for a new server process, which has no script.
func (c *ScriptCache) ClearScripts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.texts, c.digests, c.largeDigests, c.scripts, c.totalSize = nil, nil, nil, nil, 0
	c.isIncomplete.Store(false)
}

// ListScripts returns the scripts, oldest first.
func (c *ScriptCache) ListScripts() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Clone(c.scripts)
}

func (c *ScriptCache) getPrefix() CursorPrefix {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.prefix
}

func (c *ScriptCache) findText(script []byte) (text string, isKnown bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	text, isKnown = c.texts[string(script)]
	return text, isKnown
}

// TranslateDigest returns the server's digest for a client's, or "" for an unknown one.
func (c *ScriptCache) TranslateDigest(digest string) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return cmp.Or(c.digests[digest], c.largeDigests[digest])
}

// needsUnknownScript reports whether the client relies on a script that the server has and the cache lacks. It asks
// the server only about digests that the cache lacks, and reports true if that fails.
func (s *Session) needsUnknownScript() bool {
	var digests []string
	for digest := range s.unknownDigests {
		if s.driver.Scripts.TranslateDigest(digest) == "" {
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
