package session

import (
	"slices"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// releasingCommands can release a lock, or are a client's health check.
var releasingCommands = []string{"DEL", "UNLINK", "PING", "QUIT"}

// RefuseRequest implements driver.Refuser. It refuses only a single command with nothing behind it, which neither blocks nor
// changes the connection. A pipeline's later commands could depend on the refused one.
func (s *Session) RefuseRequest(input []byte, _ driver.RefusalCause) driver.Refusal {
	arguments := peekArguments(input)
	if !s.IsIdle() || s.isUntracked || s.isCaching || s.replyMode != replyModeOn || len(s.state.Subscriptions) > 0 ||
		len(arguments) == 0 || !slices.Equal(resp.EncodeCommand(arguments...), input) {
		return driver.Refusal{}
	}
	command, _ := s.classifyCommand(arguments, len(arguments))
	isPlain := command.effect == effectNone || commandAccesses[command.name] == driver.AccessScript
	if !isPlain || slices.Contains(releasingCommands, command.name) || slices.Contains(ContainerCommands, s.renames.GetOriginalName(string(arguments[0]))) {
		return driver.Refusal{}
	}
	return driver.Refusal{Kind: driver.RefusalComplete, Reply: resp.EncodeRetryableError(driver.OverloadMessage)}
}
