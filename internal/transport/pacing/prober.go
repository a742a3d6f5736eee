package pacing

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	activeProbeInterval = 2500 * time.Microsecond
	maxRoundProbeCount  = 16
	idleProbeInterval   = 250 * time.Millisecond
	// probeTimeout is the time without a reply after which the connection counts as broken.
	probeTimeout = 2 * time.Second
)

// ProbeLink measures the RTT over connection, whose other end runs EchoProbes, until it fails or ctx
// ends. The connection carries nothing else, so a probe waits only in the link's own queue. The
// kernel's RTT estimate would end at the first TCP proxy on the path.
func (p *Pacer) ProbeLink(ctx context.Context, connection net.Conn) error {
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	group.Go(func() error {
		for {
			if err := binary.Write(connection, binary.BigEndian, time.Since(startTime)); err != nil {
				return err
			}
			select {
			case <-time.After(p.getProbeInterval()):
			case <-p.activated:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	group.Go(func() error {
		for {
			var sentAt time.Duration
			_ = connection.SetReadDeadline(time.Now().Add(probeTimeout))
			if err := binary.Read(connection, binary.BigEndian, &sentAt); err != nil {
				return err
			}
			now := time.Now()
			p.observeRTT(now, max(now.Sub(startTime)-sentAt, 0))
		}
	})
	return group.Wait()
}

// EchoProbes returns each probe to its sender, until connection fails or stays silent.
func EchoProbes(connection net.Conn) (err error) {
	buffer := make([]byte, 512)
	for err == nil {
		var count int
		_ = connection.SetDeadline(time.Now().Add(2 * probeTimeout))
		count, err = connection.Read(buffer)
		if err == nil {
			_, err = connection.Write(buffer[:count])
		}
	}
	return err
}
