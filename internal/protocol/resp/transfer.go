package resp

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// sessionState is everything that is transferred to the next server.
type sessionState struct {
	// Commands maps each part of the connection's state to the last command that set it.
	Commands map[string][]string
}

func (state *sessionState) recordCommand(command command) {
	key := command.name
	if key == commandSetInfo && len(command.arguments) > 2 {
		key += " " + strings.ToUpper(command.arguments[2])
	}
	state.Commands[key] = command.arguments
}

// recordHello splits HELLO [version [AUTH user password] [SETNAME name]] into its parts, since later
// commands can replace each of them.
func (state *sessionState) recordHello(arguments []string) {
	if len(arguments) == 0 {
		return
	}
	state.Commands[commandHello] = []string{commandHello, arguments[0]}
	for options := arguments[1:]; len(options) >= 2; {
		if strings.EqualFold(options[0], commandAuth) && len(options) >= 3 {
			state.Commands[commandAuth], options = options[:3], options[3:]
		} else {
			state.Commands[commandSetName], options = []string{commandClient, "SETNAME", options[1]}, options[2:]
		}
	}
}

// Capture encodes the state of the idle session for NewSession. It needs nothing from the server.
func (s *Session) Capture(io.ReadWriter) ([]byte, error) {
	switch {
	case s.immovableReason != "":
		return nil, &gatewire.ImmovableError{Reason: s.immovableReason}
	case s.isCaching:
		return nil, &gatewire.ImmovableError{Reason: "client-side caching turned on"}
	}
	return gatewire.EncodeState(s.state)
}

// Restore recreates the captured state on a new server connection, in one round trip.
func (s *Session) Restore(server io.ReadWriter) error {
	var commands [][]byte
	for _, key := range slices.Sorted(maps.Keys(s.state.Commands)) { // AUTH sorts first
		commands = append(commands, encodeCommand(s.state.Commands[key]...))
	}
	if len(commands) == 0 {
		return nil
	}
	_, err := runCommands(server, commands)
	return err
}

// TakeDeferredReplies returns nil, since Capture reads nothing.
func (s *Session) TakeDeferredReplies() []byte { return nil }

// PrepareUnblock returns nil unless the oldest unanswered command can block. Otherwise it returns a
// function that makes the command time out now, by CLIENT UNBLOCK on a second connection. Nothing is
// lost: the command has either taken an element and returns it, or takes none. clientAddress is the
// local address of the session's own connection.
func (s *Session) PrepareUnblock(clientAddress string) func(second io.ReadWriter) error {
	if s.isInMulti || len(s.observed) == 0 || s.observed[0].effect != effectBlock || s.observed[0].sequence != s.answeredCount {
		return nil
	}
	var commands [][]byte
	if auth := s.state.Commands[commandAuth]; auth != nil {
		commands = append(commands, encodeCommand(auth...))
	}
	return func(second io.ReadWriter) error {
		clients, err := runCommands(second, append(commands, encodeCommand(commandClient, "LIST", "TYPE", "normal")))
		if err != nil {
			return err
		}
		match := regexp.MustCompile(`(?m)^id=(\d+) addr=` + regexp.QuoteMeta(clientAddress) + ` `).FindSubmatch(clients)
		if match == nil {
			return fmt.Errorf("CLIENT LIST has no client at %s", clientAddress)
		}
		_, err = runCommands(second, [][]byte{encodeCommand(commandClient, "UNBLOCK", string(match[1]))})
		return err
	}
}
