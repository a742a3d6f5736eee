package session

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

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
		c.isKnown = map[string]bool{}
	}
	c.isKnown[script], c.scripts, c.totalSize = true, append(c.scripts, script), c.totalSize+len(script)
	for len(c.scripts) > maxScriptCount || c.totalSize > maxTotalScriptSize {
		c.isIncomplete.Store(true)
		delete(c.isKnown, c.scripts[0])
		c.totalSize, c.scripts = c.totalSize-len(c.scripts[0]), c.scripts[1:]
	}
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

// collectScript buffers a part of the bulk string that holds the current command's script.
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
	s.observeScript(script)
	s.isInScript, s.encodedScript = false, s.encodedScript[:0]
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

// HasLoadedScript implements driver.ScriptLoader.
func (s *Session) HasLoadedScript() bool { return s.state.HasLoadedScript }

// scriptRefusals begin the errors that precede the caching of a script. Any other may come from the script itself.
var scriptRefusals = []string{
	"NOAUTH Authentication required", "NOPERM ", "ERR wrong number of arguments for '", "ERR unknown command", "ERR Error compiling script",
}

func isScriptRefusal(message string) bool {
	return slices.ContainsFunc(scriptRefusals, func(prefix string) bool { return strings.HasPrefix(message, prefix) })
}
