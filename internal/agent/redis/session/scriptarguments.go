package session

import (
	"cmp"
	"crypto/sha1"
	"strings"

	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	commandFunctionLoad = "FUNCTION LOAD"
	commandScriptExists = "SCRIPT EXISTS"
	commandScriptLoad   = "SCRIPT LOAD"
)

// countScriptArguments returns how many of the arguments after the name of command can be Lua code or a digest.
func countScriptArguments(command command) int {
	switch {
	case command.name == commandScriptExists, command.name == commandFunctionLoad:
		return max(command.argumentCount-1, 0)
	case command.effect == effectScript, strings.HasPrefix(command.name, "EVALSHA"):
		return min(max(command.argumentCount-strings.Count(command.name, " "), 0), 1)
	}
	return 0
}

// collectScriptArgument buffers a part of such an argument, and returns the bytes for the server once it is complete.
func (s *Session) collectScriptArgument(part []byte) []byte {
	if s.largeScript != nil {
		s.continueLargeScript(part)
		return part
	}
	encoded := part
	if len(s.encodedArgument) > 0 || s.skipCount > 0 {
		s.encodedArgument = append(s.encodedArgument, part...)
		encoded = s.encodedArgument
	}
	if len(encoded) > maxScriptSize {
		if s.encodedArgument = nil; s.scriptCommandName == commandFunctionLoad || commandEffects[s.scriptCommandName] == effectScript {
			return s.beginLargeScript(encoded)
		}
		s.scriptArgumentCount = 0
		return encoded
	}
	if s.skipCount > 0 {
		return nil
	}
	s.scriptArgumentCount, s.encodedArgument = s.scriptArgumentCount-1, nil
	argument, _, _ := resp.ParseBulkString(encoded)
	if translated := s.translateScriptArgument(argument); translated != string(argument) {
		return resp.AppendBulkString(nil, translated)
	}
	return encoded
}

// translateScriptArgument records an argument of the last command, and returns what the server is given for it.
func (s *Session) translateScriptArgument(argument []byte) string {
	switch {
	case s.scriptCommandName == commandFunctionLoad:
		return s.driver.Scripts.getPrefix().RewriteLibrary(string(argument))
	case commandEffects[s.scriptCommandName] == effectScript:
		return s.observeScript(argument)
	}
	return s.observeDigest(string(argument))
}

// observeScript records a script once the server has compiled it. The arguments of its command are the script and,
// if the reply has to be translated, the server's digest and the client's.
func (s *Session) observeScript(script []byte) (translated string) {
	if s.isUntracked { // no reply is matched, and SCRIPT LOAD returns the server's digest
		s.driver.Scripts.AddScript(string(script))
		return s.driver.Scripts.getPrefix().RewriteScript(string(script))
	}
	returnsDigest := s.scriptCommandName == commandScriptLoad
	translated, isKnown := s.driver.Scripts.findText(script)
	if isKnown && !returnsDigest {
		return translated
	}
	var copied string
	text, isObserved := s.observedScripts[string(script)]
	if !isObserved {
		text = string(script)
		s.observedScripts[text], copied = text, text
	}
	var digests []string
	if translated = s.driver.Scripts.getPrefix().RewriteScript(text); translated != text {
		digests = []string{HashScript(translated), HashScript(text)}
		s.observedDigests[digests[1]] = digests[0]
	}
	observed := command{effect: effectScript, arguments: []string{text}, sequence: s.sentCount - 1}
	if returnsDigest {
		observed.arguments = append(observed.arguments, digests...)
	}
	s.addObserved(observed, append(digests, copied)...)
	return translated
}

// observeDigest notes an unknown script that the client relies on. A client recovers from NOSCRIPT for a single
// EVALSHA, but not within a transaction, nor after it has checked for the script.
func (s *Session) observeDigest(argument string) (translated string) {
	digest := strings.ToLower(argument)
	translated = cmp.Or(s.driver.Scripts.TranslateDigest(digest), s.observedDigests[digest])
	isRequired := s.scriptCommandName == commandScriptExists || s.transactionStartCount > s.transactionEndCount
	if translated == "" && len(digest) == 2*sha1.Size {
		s.driver.Scripts.noteUnknownDigest(digest)
		if isRequired && len(s.unknownDigests) < maxScriptCount {
			s.unknownDigests[digest] = true
		}
	}
	return cmp.Or(translated, argument)
}

// replaceDigests takes pairs of the server's digest and the client's.
func replaceDigests(reply resp.Value, pairs []string) resp.Value {
	if len(pairs) == 0 {
		return reply
	}
	return resp.Value(strings.NewReplacer(pairs...).Replace(string(reply)))
}
