package session

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// sessionState is everything that is transferred to the next server.
type sessionState struct {
	// Commands maps each part of the connection's state to the last command that set it.
	Commands map[string][]string
	// Subscriptions is nonempty only in a state that starts with subscriberFormatVersion.
	Subscriptions map[subscription]bool
	SubscriberID  string
	// InterruptedRequest is a blocking command for whose reply the client still waits, with the rest of its timeout.
	InterruptedRequest []byte
	// AcknowledgementReply is the dropped reply to that command, if it is WAIT or WAITAOF.
	AcknowledgementReply []byte
	// HasLoadedScript is set once the client may assume that the server has a script.
	HasLoadedScript bool
}

const (
	// subscriberFormatVersion precedes the state of a subscriber, so that a gate which cannot restore
	// subscriptions refuses it.
	subscriberFormatVersion = "\x82"
	// commandWatch is a key of Commands that stands for a WATCH on an earlier server. Its command has no
	// arguments, so a gate which does not know it fails to restore the session.
	commandWatch = "WATCH"
)

func (state *sessionState) decode(encoded []byte) error {
	state.Commands, state.Subscriptions = map[string][]string{}, map[subscription]bool{}
	return gatewire.DecodeState(bytes.TrimPrefix(encoded, []byte(subscriberFormatVersion)), state)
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
			// The user may lack the permission for CLIENT SETNAME. HELLO needs none.
			state.Commands[commandSetName], options = []string{commandHello, arguments[0], "SETNAME", options[1]}, options[2:]
		}
	}
}

// getImmovableReason names the state that cannot be transferred, if there is any.
func (s *Session) getImmovableReason() string {
	if s.isCaching || s.receivesInvalidations.Load() || s.state.Subscriptions[subscription{"subscribe", invalidationChannel}] {
		return "client-side caching turned on"
	}
	if s.replyMode != replyModeOn {
		return "replies turned off"
	}
	if s.CheckScripts() != nil {
		return excessScriptsReason
	}
	return s.immovableReason
}

// Describe implements driver.Describer.
func (s *Session) Describe() driver.Description {
	description := driver.Description{User: s.getUser()}
	if setName := s.state.Commands[commandSetName]; setName != nil {
		description.Application = setName[len(setName)-1]
	}
	switch awaited := s.getAwaitedCommand(); {
	case s.isUntracked && s.hasOpenRequest():
		description.Activity = "has " + s.immovableReason + ", which hides the end of its later commands"
	case s.transaction.isInMulti:
		description.Activity = "has an open MULTI"
	case awaited.effect == effectBlock:
		description.Activity = "waits in " + awaited.name
	case s.transaction.isWatching:
		description.Activity, description.Interruption = "has an open WATCH", "the session is idle with a WATCH, so its next EXEC returns nil"
	}
	return description
}

// Capture encodes the state of the idle session for NewSession. It does not use the session's server connection.
func (s *Session) Capture(io.ReadWriter) ([]byte, error) {
	s.updateMembership()
	if reason := s.getImmovableReason(); reason != "" {
		return nil, &gatewire.ImmovableError{Reason: reason}
	}
	if s.hasOutdatedLogin() {
		return nil, &gatewire.ImmovableError{Reason: "a password that is no longer valid"}
	}
	if s.needsUnknownScript() {
		return nil, &gatewire.ImmovableError{Reason: "relied on a script that was not loaded through a proxy"}
	}
	delete(s.state.Commands, commandWatch)
	if s.transaction.isWatching || s.transaction.hasLostWatch {
		s.state.Commands[commandWatch] = []string{commandWatch}
	}
	return s.RefreshCapture()
}

// RefreshCapture implements driver.Unblocker.
func (s *Session) RefreshCapture() ([]byte, error) {
	s.state.InterruptedRequest = nil
	if s.HasInterruptedRequest() {
		s.state.InterruptedRequest = s.interrupted.encodeRemainder()
	}
	encoded, err := gatewire.EncodeState(s.state)
	if s.IsSubscribed() {
		encoded = append([]byte(subscriberFormatVersion), encoded...)
	}
	return encoded, err
}

// Restore recreates the captured state on a new server connection, in one round trip.
func (s *Session) Restore(dial driver.Dialer) error {
	if err := s.driver.Slots.acquireSlot(s); err != nil {
		return err
	}
	server, err := dial(nil)
	if err != nil {
		return err
	}
	s.transaction = transaction{hasLostWatch: s.state.Commands[commandWatch] != nil}
	commands := s.listOffsetCommands()
	optionalCount := len(commands)
	for _, key := range slices.Sorted(maps.Keys(s.state.Commands)) { // AUTH sorts first
		if arguments := s.state.Commands[key]; key != commandWatch {
			commands = append(commands, s.encodeCommand(arguments[0], arguments[1:]...))
		}
	}
	for each := range s.state.Subscriptions {
		commands = append(commands, s.encodeCommand(each.Kind, each.Name))
	}
	if err := s.runCommands(server, commands, optionalCount); err != nil || !s.IsSubscribed() {
		return err
	}
	s.updateMembership()
	return s.driver.Subscribers.awaitAdmission(s.ctx, s.epoch, s.state.SubscriberID)
}

// TakeDeferredReplies returns nil, since Capture reads nothing.
func (s *Session) TakeDeferredReplies() []byte { return nil }

// runCommands sends the gate's own commands in one write, and returns the first error reply to any but the
// first optionalCount, which are those of listOffsetCommands. The server must send nothing but the replies.
func (s *Session) runCommands(server io.ReadWriter, commands [][]byte, optionalCount int) error {
	if len(commands) == 0 {
		return nil
	}
	if _, err := server.Write(bytes.Join(commands, nil)); err != nil {
		return err
	}
	reader := bufio.NewReader(server)
	for index := range commands {
		reply, err := resp.ReadValue(reader)
		if err != nil {
			return err
		}
		if resp.IsErrorMarker(reply[0]) && index >= optionalCount {
			return resp.ServerError(reply.GetText())
		}
		if index == optionalCount-1 && !resp.IsErrorMarker(reply[0]) {
			s.offset = offsetCurrent
		}
		if reply[0] == '%' { // HELLO 3
			s.recordClientID(reply)
		}
	}
	if reader.Buffered() > 0 {
		return errors.New("the server has sent more than the replies")
	}
	return nil
}
