package linkemulator

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// pathState says which directions of one path are cut.
type pathState struct {
	// isCutFrom is indexed by the sending site.
	isCutFrom [2]atomic.Bool
	// healed is nil while both directions work. Otherwise it is closed when they do again.
	healed atomic.Pointer[chan struct{}]
}

func (p *pathState) isCutEitherWay() bool { return p.isCutFrom[0].Load() || p.isCutFrom[1].Load() }

// setCut must not be called concurrently with itself.
func (p *pathState) setCut(senderIndex int, isCut bool) {
	p.isCutFrom[senderIndex].Store(isCut)
	if p.isCutEitherWay() {
		p.healed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if healed := p.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

// waitUntilConnected blocks while either direction is cut, because TCP needs its acknowledgements.
func (p *pathState) waitUntilConnected(ctx context.Context) error {
	for healed := p.healed.Load(); healed != nil; healed = p.healed.Load() {
		select {
		case <-*healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// setPacketsDropped attaches or detaches a socket filter that drops every incoming packet. On a
// listener it drops SYNs, so that a connection attempt times out as it does on a cut link.
func setPacketsDropped(socket syscall.Conn, isDropped bool) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionError error
	err = raw.Control(func(descriptor uintptr) {
		if isDropped {
			program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
			optionError = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		} else if err := unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); !errors.Is(err, unix.ENOENT) {
			optionError = err
		}
	})
	return errors.Join(err, optionError)
}
