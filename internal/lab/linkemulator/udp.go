package linkemulator

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"
)

const (
	maxDatagramSize        = 64 << 10
	maxQueuedDatagramCount = 4096
	// maxDatagramQueueDelay is the length of the transmitter's queue beyond which datagrams are lost.
	maxDatagramQueueDelay = time.Second
	// maxSenderCount bounds the source addresses for which a route relays replies.
	maxSenderCount = 64
)

type datagram struct {
	relay   *relay
	payload []byte
	arrival time.Time
	send    func([]byte) (int, error)
}

// relayDatagrams forwards each sender's datagrams from a socket of its own, as a NAT does.
func (r *relay) relayDatagrams(ctx context.Context) {
	sockets := map[string]net.Conn{}
	closeSockets := func() {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		clear(sockets)
	}
	defer closeSockets()
	buffer := make([]byte, maxDatagramSize)
	for {
		byteCount, sender, err := r.packetSocket.ReadFrom(buffer)
		if err != nil {
			return
		}
		socket := sockets[sender.String()]
		if socket == nil {
			if len(sockets) == maxSenderCount {
				closeSockets()
			}
			if socket, err = new(net.Dialer).DialContext(ctx, "udp", r.route.ServerAddress); err != nil {
				slog.Warn("datagram dropped", "route", r.route.Name, "error", err)
				continue
			}
			sockets[sender.String()] = socket
			go r.relayReplies(socket, sender)
		}
		r.queueDatagram(r.forward, buffer[:byteCount], socket.Write)
	}
}

func (r *relay) relayReplies(socket net.Conn, sender net.Addr) {
	buffer := make([]byte, maxDatagramSize)
	for {
		byteCount, err := socket.Read(buffer)
		if err == nil {
			r.queueDatagram(r.backward, buffer[:byteCount], func(payload []byte) (int, error) { return r.packetSocket.WriteTo(payload, sender) })
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			return
		}
	}
}

func (r *relay) queueDatagram(d *direction, payload []byte, send func([]byte) (int, error)) {
	if r.path.isCutFrom[d.senderIndex].Load() || d.getQueueDelay() > maxDatagramQueueDelay {
		return
	}
	_, arrival := d.scheduleBytes(len(payload))
	select {
	case d.datagrams <- datagram{relay: r, payload: bytes.Clone(payload), arrival: arrival, send: send}:
	default:
	}
}
