package session

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const codeReadOnly = 1290

// Relayed is a client that has connected without a proxy, and has logged in. The caller relays and closes both connections.
type Relayed struct {
	Client, Server    net.Conn
	User, Application string

	// mutex guards session.
	mutex   *sync.Mutex
	session *Session
	replied chan struct{}
}

// AcceptDirect logs in a client of the replica's own address as the gate would. A standby refuses it.
func (d *Driver) AcceptDirect(ctx context.Context, socket net.Conn, isPrimary bool, dialServer func() (net.Conn, error)) (relayed Relayed, err error) {
	if !isPrimary {
		refusal := &mysqlwire.Error{Code: codeReadOnly, State: "HY000", Message: "siteshift: this replica is not the primary"}
		_, _ = socket.Write(refusal.Encode(0))
		return relayed, refusal
	}
	greeting, err := d.readGreeting(ctx, dialServer)
	if err != nil {
		_, _ = socket.Write(mysqlwire.NewRetryableError("the server is unavailable").Encode(0))
		return relayed, err
	}
	client, startup, err := mysqlwire.AcceptStartup(socket, greeting, func(plain net.Conn) (net.Conn, error) {
		config, err := mysqlwire.GetSelfSignedConfig()
		return tls.Server(plain, config), err
	})
	if err != nil {
		return relayed, err
	}
	address, _ := netip.ParseAddrPort(socket.RemoteAddr().String())
	s, _ := d.createSession(ctx, driver.Endpoints{Client: gatewire.Client{Address: address.Addr(), IsTLS: client != socket}}, nil) // It decodes no state.
	relayed = Relayed{session: s, replied: make(chan struct{}, 1), mutex: new(sync.Mutex), Client: client, User: startup.Login.User, Application: startup.Login.GetProgramName()}
	if err = s.exchangeChallenges(client, startup.Encode()); err == nil {
		err = s.Restore(func(options *driver.DialOptions) (io.ReadWriter, error) {
			server, err := dialServer()
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { _ = server.Close() })
			if relayed.Server = server; options != nil {
				relayed.Server, err = options.Negotiate(server)
			}
			return relayed.Server, err
		})
	}
	if refusal, isRefused := errors.AsType[*driver.RefusalError](err); isRefused {
		_, _ = client.Write(refusal.Reply)
	} else if err == nil {
		_, err = client.Write(s.TakeDeferredReplies())
	}
	return relayed, err
}

func (d *Driver) readGreeting(ctx context.Context, dialServer func() (net.Conn, error)) (mysqlwire.Greeting, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	payload, err := d.GetGreeting(ctx, func() (io.Reader, error) {
		server, err := dialServer()
		if err == nil {
			context.AfterFunc(ctx, func() { _ = server.Close() })
		}
		return server, err
	})
	if err != nil {
		return mysqlwire.Greeting{}, err
	}
	return mysqlwire.DecodeGreeting(payload)
}

func (s *Session) exchangeChallenges(client net.Conn, packet []byte) error {
	for {
		step, err := s.Authenticate(s.ctx, packet)
		if err != nil || step.Challenge == nil {
			return err
		}
		if _, err := client.Write(step.Challenge); err != nil {
			return err
		}
		payload, sequence, err := mysqlwire.ReadMessage(client, mysqlwire.MaxLoginMessageSize)
		if err != nil {
			return err
		}
		packet = mysqlwire.AppendMessage(nil, sequence, payload)
	}
}

// CopyRequests forwards the requests of client as the gate would.
func (r Relayed) CopyRequests(ctx context.Context, server io.Writer, client io.Reader) error {
	var input []byte
	for buffer := make([]byte, maxRetainedSize); ; {
		if len(input) == 0 {
			size, err := client.Read(buffer)
			if input = buffer[:size]; size == 0 {
				return err
			}
		}
		r.mutex.Lock()
		size, output, err := r.session.ScanRequest(input)
		r.mutex.Unlock()
		isPending := errors.Is(err, driver.ErrReplyPending)
		if input = input[size:]; err == nil || isPending {
			_, err = server.Write(output)
		}
		if err == nil && isPending {
			select {
			case <-r.replied:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil {
			return err
		}
	}
}

// RewriteReplies returns what the client must be sent for the replies of server.
func (r Relayed) RewriteReplies(server io.Reader) io.Reader {
	return &replyReader{Relayed: r, source: server}
}

type replyReader struct {
	Relayed
	source io.Reader
	unread []byte
	err    error
}

func (r *replyReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 && r.err == nil {
		var size int
		if size, r.err = r.source.Read(buffer); size == 0 {
			continue
		}
		r.mutex.Lock()
		_, r.err = r.session.ScanReplies(buffer[:size])
		r.unread = r.session.TakeRewrittenReplies(nil)
		r.mutex.Unlock()
		select {
		case r.replied <- struct{}{}:
		default:
		}
	}
	if size := copy(buffer, r.unread); size > 0 {
		r.unread = r.unread[size:]
		return size, nil
	}
	return 0, r.err
}
