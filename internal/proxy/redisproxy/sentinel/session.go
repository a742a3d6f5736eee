package sentinel

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	switchChannel        = "+switch-master"
	maxSubscriptionCount = 100
	okReply              = "+OK\r\n"
	loginRequiredReply   = "-NOAUTH Authentication required.\r\n"
	wrongPasswordReply   = "-WRONGPASS invalid username-password pair or user is disabled.\r\n"
)

// session is one client connection.
type session struct {
	client net.Conn
	server *server

	// mutex guards the remaining fields, and orders the writes.
	mutex         sync.Mutex
	isRESP3       bool
	password      string
	subscriptions []subscription
	// announced has the last address of each primary that the client may know.
	announced map[string]string
}

// splitCommand is the bufio.SplitFunc for commands. It returns an inline one as an array too.
func splitCommand(input []byte, _ bool) (size int, command []byte, err error) {
	if len(input) > 0 && input[0] != '*' {
		line, _, isComplete := bytes.Cut(input, []byte("\n"))
		if !isComplete {
			return 0, nil, nil
		}
		arguments, err := resp.SplitInline(line)
		return len(line) + 1, resp.EncodeCommand(arguments...), err
	}
	argumentCount, size, err := resp.ParseLengthLine(input, '*')
	for ; err == nil && argumentCount > 0; argumentCount-- {
		var argumentSize int
		_, argumentSize, err = resp.ParseBulkString(input[size:])
		size += argumentSize
	}
	if errors.Is(err, resp.ErrIncomplete) {
		return 0, nil, nil
	}
	return size, input[:size], err
}

func (s *session) serveCommands(ctx context.Context) {
	var announcer sync.WaitGroup
	defer announcer.Wait()
	defer s.client.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.announced = s.server.buildDirectory("").primaries
	announcer.Go(func() { s.announceSwitches(ctx) })
	commands := bufio.NewScanner(s.client)
	commands.Buffer(nil, resp.MaxInspectedSize)
	commands.Split(splitCommand)
	for commands.Scan() {
		arguments := resp.Value(commands.Bytes()).ListTexts()
		if len(arguments) == 0 {
			continue
		}
		name := strings.ToUpper(arguments[0])
		if s.writeReply(func() []byte { return s.runCommandLocked(name, arguments[1:]) }) != nil || name == "QUIT" {
			return
		}
	}
	if err := commands.Err(); err != nil {
		_ = s.writeReply(func() []byte { return resp.EncodeError("ERR", err.Error()) })
	}
}

func (s *session) writeReply(encodeLocked func() []byte) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reply := encodeLocked(); len(reply) > 0 {
		_, err = s.client.Write(reply)
	}
	return err
}

func (s *session) runCommandLocked(name string, arguments []string) []byte {
	if (name == "SENTINEL" || name == "CLIENT") && len(arguments) > 0 {
		name, arguments = name+" "+strings.ToUpper(arguments[0]), arguments[1:]
	}
	current := s.server.buildDirectory(s.password)
	if current.needsPassword() && !slices.Contains([]string{"AUTH", "HELLO", "QUIT"}, name) {
		return []byte(loginRequiredReply)
	}
	switch name {
	case "AUTH":
		if len(arguments) == 0 || !s.authenticateLocked(arguments[len(arguments)-1]) {
			return []byte(wrongPasswordReply)
		}
		return []byte(okReply)
	case "QUIT", "CLIENT SETNAME", "CLIENT SETINFO":
		return []byte(okReply)
	case "PING":
		if len(s.subscriptions) > 0 && !s.isRESP3 {
			return resp.EncodeCommand("pong", strings.Join(arguments, ""))
		}
		return []byte("+PONG\r\n")
	case "HELLO":
		return s.selectProtocolLocked(current, arguments)
	case "ROLE":
		return encodeArray(resp.AppendBulkString(nil, "sentinel"), resp.EncodeCommand(slices.Sorted(maps.Keys(current.primaries))...))
	case "SUBSCRIBE", "PSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE":
		return s.changeSubscriptionsLocked(strings.ToLower(name), arguments)
	case "SENTINEL MASTERS", "SENTINEL PRIMARIES":
		var primaries [][]byte
		for _, primaryName := range slices.Sorted(maps.Keys(current.primaries)) {
			if current.primaries[primaryName] != "" {
				primaries = append(primaries, s.describePrimaryLocked(current, primaryName))
			}
		}
		return encodeArray(primaries...)
	}
	if subcommand, isQuery := strings.CutPrefix(name, "SENTINEL "); isQuery && len(arguments) == 1 {
		return s.runQueryLocked(current, strings.Replace(subcommand, "PRIMARY", "MASTER", 1), arguments[0])
	}
	return encodeUnknownCommand(name)
}

func (s *session) runQueryLocked(current *directory, subcommand, primaryName string) []byte {
	const addressQuery = "GET-MASTER-ADDR-BY-NAME"
	switch address, isListed := current.primaries[primaryName]; {
	case !isListed && subcommand == addressQuery && s.isRESP3:
		return []byte("_\r\n")
	case !isListed && subcommand == addressQuery:
		return []byte("*-1\r\n")
	case !isListed:
		return []byte("-ERR No such master with that name\r\n")
	case subcommand == "REPLICAS" || subcommand == "SLAVES":
		return encodeArray()
	case subcommand == "SENTINELS":
		var peers [][]byte
		for _, peer := range current.peers {
			peers = append(peers, s.describeInstanceLocked(peer, peer, "sentinel"))
		}
		return encodeArray(peers...)
	case address == "":
		return resp.EncodeError("ERR", fmt.Sprintf("the primary of %q is not known", primaryName))
	case subcommand == addressQuery:
		return resp.EncodeCommand(s.splitAddress(address))
	case subcommand == "MASTER":
		return s.describePrimaryLocked(current, primaryName)
	}
	return encodeUnknownCommand("SENTINEL " + subcommand)
}

// authenticateLocked keeps the earlier password if it fails. Any user name is accepted.
func (s *session) authenticateLocked(password string) bool {
	visible := s.server.buildDirectory(password)
	if visible.needsPassword() {
		return false
	}
	if password != s.password {
		maps.Copy(visible.primaries, s.announced)
		s.password, s.announced = password, visible.primaries
	}
	return true
}

func (s *session) selectProtocolLocked(current *directory, arguments []string) []byte {
	if len(arguments) > 0 && arguments[0] != "2" && arguments[0] != "3" {
		return []byte("-NOPROTO unsupported protocol version\r\n")
	}
	hasPassword := false
	// The options are AUTH with two arguments, and SETNAME with one.
	for index := 1; index+2 < len(arguments) && !hasPassword; index += 2 {
		if hasPassword = strings.EqualFold(arguments[index], "AUTH"); hasPassword && !s.authenticateLocked(arguments[index+2]) {
			return []byte(wrongPasswordReply)
		}
	}
	if !hasPassword && current.needsPassword() {
		return []byte(loginRequiredReply)
	}
	if len(arguments) > 0 {
		s.isRESP3 = arguments[0] == "3"
	}
	version := 2
	if s.isRESP3 {
		version = 3
	}
	return s.encodeMapLocked("server", "redis", "version", "7.0.0", "proto", version, "id", 1, "mode", "sentinel")
}

// splitAddress replaces a wildcard with the address at which the client has reached this proxy.
func (s *session) splitAddress(address string) (host, port string) {
	if host, port, _ = net.SplitHostPort(address); isWildcard(host) {
		host, _, _ = net.SplitHostPort(s.client.LocalAddr().String())
	}
	return host, port
}

func (s *session) describePrimaryLocked(current *directory, name string) []byte {
	return s.describeInstanceLocked(name, current.primaries[name], "master", "num-slaves", "0", "num-other-sentinels", strconv.Itoa(len(current.peers)), "quorum", "1")
}

func (s *session) describeInstanceLocked(name, address, role string, fields ...any) []byte {
	host, port := s.splitAddress(address)
	return s.encodeMapLocked(append([]any{"name", name, "ip", host, "port", port, "flags", role}, fields...)...)
}

// encodeMapLocked takes alternating keys and values, each an int or a string.
func (s *session) encodeMapLocked(fields ...any) []byte {
	encoded := fmt.Appendf(nil, "*%d\r\n", len(fields))
	if s.isRESP3 {
		encoded = fmt.Appendf(nil, "%%%d\r\n", len(fields)/2)
	}
	for _, field := range fields {
		if text, isText := field.(string); isText {
			encoded = resp.AppendBulkString(encoded, text)
		} else {
			encoded = fmt.Appendf(encoded, ":%d\r\n", field)
		}
	}
	return encoded
}

func encodeArray(elements ...[]byte) []byte {
	return append(fmt.Appendf(nil, "*%d\r\n", len(elements)), slices.Concat(elements...)...)
}

func encodeUnknownCommand(name string) []byte {
	return resp.EncodeError("ERR", fmt.Sprintf("unknown command %.64q, or wrong number of arguments; a proxy answers only Sentinel's discovery", name))
}
