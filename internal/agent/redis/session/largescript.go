package session

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"hash"
	"slices"

	"siteshift.example/siteshift/internal/protocol/resp"
)

// largeScript is Lua code of over maxScriptSize on its way to the server. Only its head is buffered, so it gets a
// CursorPrefix whether or not it scans, and the ScriptCache keeps only its digests.
type largeScript struct {
	clientHash, serverHash hash.Hash
	remainingSize          int
}

// beginLargeScript returns the bytes for the server in place of head, the start of a bulk string.
func (s *Session) beginLargeScript(head []byte) []byte {
	size, lineSize, _ := resp.ParseLengthLine(head, '$')
	code, terminator := head[lineSize:min(lineSize+size, len(head))], head[min(lineSize+size, len(head)):]
	translated := s.driver.Scripts.getPrefix().rewriteCode(string(code), s.scriptCommandName == commandFunctionLoad, true)
	s.largeScript = &largeScript{clientHash: sha1.New(), serverHash: sha1.New(), remainingSize: size - len(code)}
	s.largeScript.clientHash.Write(code)
	s.largeScript.serverHash.Write([]byte(translated))
	s.continueLargeScript(nil)
	return slices.Concat(fmt.Appendf(nil, "$%d\r\n", size-len(code)+len(translated)), []byte(translated), terminator)
}

// continueLargeScript observes a part of the argument that passes unchanged.
func (s *Session) continueLargeScript(part []byte) {
	script := s.largeScript
	part = part[:min(len(part), script.remainingSize)]
	script.clientHash.Write(part)
	script.serverHash.Write(part)
	if script.remainingSize -= len(part); s.skipCount > 0 {
		return
	}
	s.largeScript, s.scriptArgumentCount = nil, s.scriptArgumentCount-1
	if commandEffects[s.scriptCommandName] != effectScript {
		return
	}
	serverDigest, clientDigest := hex.EncodeToString(script.serverHash.Sum(nil)), hex.EncodeToString(script.clientHash.Sum(nil))
	s.driver.Scripts.addLargeScript(clientDigest, serverDigest)
	if s.scriptCommandName == commandScriptLoad && !s.isUntracked {
		s.addObserved(command{effect: effectScript, arguments: []string{"", serverDigest, clientDigest}, sequence: s.sentCount - 1}, serverDigest, clientDigest)
	}
}

// addLargeScript forgets an arbitrary one past maxScriptCount.
func (c *ScriptCache) addLargeScript(clientDigest, serverDigest string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isIncomplete.Store(true)
	if c.largeDigests == nil {
		c.largeDigests = map[string]string{}
	}
	for digest := range c.largeDigests {
		if len(c.largeDigests) < maxScriptCount {
			break
		}
		delete(c.largeDigests, digest)
	}
	c.largeDigests[clientDigest] = serverDigest
}
