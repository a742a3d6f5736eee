// Package dnstest is a DNS server on a loopback port, whose records a test changes.
package dnstest

import (
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// Server answers A and SRV queries over UDP.
type Server struct {
	Address string
	// IsFailing makes every answer SERVFAIL.
	IsFailing atomic.Bool
	// Delay is the time.Duration that each answer takes.
	Delay                 atomic.Int64
	records, ignoredNames sync.Map
}

// StartServer serves until the test ends.
func StartServer(t testing.TB) *Server {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	server := &Server{Address: socket.LocalAddr().String()}
	go server.ServeQueries(socket)
	return server
}

// ServeQueries returns when socket is closed.
func (s *Server) ServeQueries(socket net.PacketConn) {
	for buffer := make([]byte, 1500); ; {
		size, client, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		if message := new(dnsmessage.Message); message.Unpack(buffer[:size]) == nil && !s.isIgnored(message) {
			time.AfterFunc(time.Duration(s.Delay.Load()), func() { _, _ = socket.WriteTo(s.answerQuery(message), client) })
		}
	}
}

// SetRecords replaces the records of name, which has no final dot. A value is an IPv4 address for an
// A record, or host:port for an SRV record.
func (s *Server) SetRecords(name string, values ...string) { s.records.Store(name+".", values) }

// IgnoreName leaves the queries of name, which has no final dot, unanswered.
func (s *Server) IgnoreName(name string) { s.ignoredNames.Store(name+".", nil) }

func (s *Server) isIgnored(message *dnsmessage.Message) bool {
	_, found := s.ignoredNames.Load(message.Questions[0].Name.String())
	return found
}

func (s *Server) answerQuery(message *dnsmessage.Message) []byte {
	question := message.Questions[0]
	message.Response, message.Authoritative, message.Additionals = true, true, nil
	stored, _ := s.records.Load(question.Name.String())
	values, _ := stored.([]string)
	if s.IsFailing.Load() {
		message.RCode, values = dnsmessage.RCodeServerFailure, nil
	} else if len(values) == 0 {
		message.RCode = dnsmessage.RCodeNameError
	}
	for _, value := range values {
		answer := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}}
		switch host, portText, err := net.SplitHostPort(value); {
		case err == nil && question.Type == dnsmessage.TypeSRV:
			port, _ := strconv.ParseUint(portText, 10, 16)
			answer.Body = &dnsmessage.SRVResource{Target: dnsmessage.MustNewName(host + "."), Port: uint16(port)}
		case err != nil && question.Type == dnsmessage.TypeA:
			answer.Body = &dnsmessage.AResource{A: netip.MustParseAddr(value).As4()}
		default:
			continue
		}
		message.Answers = append(message.Answers, answer)
	}
	packed, _ := message.Pack() // An empty answer makes the lookup fail.
	return packed
}
