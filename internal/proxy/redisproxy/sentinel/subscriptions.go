package sentinel

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// subscription is a channel or a pattern.
type subscription struct {
	name      string
	isPattern bool
}

// changeSubscriptionsLocked runs one of the four commands, whose name is in lower case.
func (s *session) changeSubscriptionsLocked(command string, names []string) (replies []byte) {
	isPattern, isRemoval := command[0] == 'p', strings.Contains(command, "un")
	confirmChange := func(encodedName []byte) {
		replies = append(replies, s.markPushLocked(encodeArray(resp.AppendBulkString(nil, command), encodedName, fmt.Appendf(nil, ":%d\r\n", len(s.subscriptions))))...)
	}
	switch {
	case !isRemoval && (len(names) == 0 || len(s.subscriptions)+len(names) > maxSubscriptionCount):
		return resp.EncodeError("ERR", fmt.Sprintf("expected 1 to %d subscriptions", maxSubscriptionCount))
	case len(names) == 0:
		for _, each := range s.subscriptions {
			if each.isPattern == isPattern {
				names = append(names, each.name)
			}
		}
	}
	for _, name := range names {
		changed := subscription{name, isPattern}
		s.subscriptions = slices.DeleteFunc(s.subscriptions, func(each subscription) bool { return each == changed })
		if !isRemoval {
			s.subscriptions = append(s.subscriptions, changed)
		}
		confirmChange(resp.AppendBulkString(nil, name))
	}
	if len(names) == 0 {
		confirmChange([]byte("$-1\r\n"))
	}
	return replies
}

func (s *session) markPushLocked(array []byte) []byte {
	if s.isRESP3 {
		array[0] = resp.MarkerPush
	}
	return array
}

// announceSwitches publishes each primary that differs from the announced one, until ctx ends.
func (s *session) announceSwitches(ctx context.Context) {
	for clock.Sleep(ctx, clock.UntilTick(pollInterval)) == nil {
		_ = s.writeReply(s.encodeSwitchesLocked)
	}
}

func (s *session) encodeSwitchesLocked() (messages []byte) {
	for name, address := range s.server.buildDirectory(s.password).primaries {
		if address == "" || address == s.announced[name] {
			continue
		}
		if s.announced[name] != "" {
			oldHost, oldPort := s.splitAddress(s.announced[name])
			host, port := s.splitAddress(address)
			messages = append(messages, s.encodeSwitchLocked(strings.Join([]string{name, oldHost, oldPort, host, port}, " "))...)
		}
		s.announced[name] = address
	}
	return messages
}

func (s *session) encodeSwitchLocked(payload string) (messages []byte) {
	for _, each := range s.subscriptions {
		if isMatch, _ := path.Match(each.name, switchChannel); isMatch && each.isPattern {
			messages = append(messages, s.markPushLocked(resp.EncodeCommand("pmessage", each.name, switchChannel, payload))...)
		} else if each.name == switchChannel {
			messages = append(messages, s.markPushLocked(resp.EncodeCommand("message", switchChannel, payload))...)
		}
	}
	return messages
}
