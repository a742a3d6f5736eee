package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/link"
)

const (
	// The version in the name covers the messages: each holds one address and one descriptor.
	handoverSocketName = "handover-v1.sock"
	handoverNetwork    = "unixpacket"
	handoverTimeout    = 5 * time.Second
	maxAddressLength   = 1024
)

// listenerSet holds the proxy's listening sockets. A successor receives duplicates of them over a
// Unix socket, so both processes accept from the same queues and the exit of one resets no queued
// connection, as it would with SO_REUSEPORT.
type listenerSet struct {
	byAddress map[string]*net.TCPListener
	handover  *net.UnixListener
}

// openListeners inherits the listeners of a running proxy with the same stateDirectory, and binds
// those that it lacks.
func openListeners(stateDirectory string, endpoints []endpoint) (_ *listenerSet, err error) {
	directory, err := os.Open(stateDirectory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	// A socket path is limited to 107 bytes, which stateDirectory alone may exceed.
	socket := &net.UnixAddr{Net: handoverNetwork, Name: fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), handoverSocketName)}

	inherited, set := &listenerSet{byAddress: map[string]*net.TCPListener{}}, &listenerSet{byAddress: map[string]*net.TCPListener{}}
	defer func() {
		inherited.closeListeners()
		if err != nil {
			set.closeListeners()
		}
	}()
	if err := inherited.receiveListeners(socket); err != nil {
		return nil, fmt.Errorf("inherit listeners from the running proxy in %s: %w", stateDirectory, err)
	}
	for _, endpoint := range endpoints {
		if listener, found := inherited.byAddress[endpoint.address]; found {
			set.byAddress[endpoint.address] = listener
			delete(inherited.byAddress, endpoint.address)
			continue
		}
		listener, err := net.Listen("tcp", endpoint.address)
		if err != nil {
			return nil, err
		}
		set.byAddress[endpoint.address] = listener.(*net.TCPListener)
	}

	if err := os.Remove(socket.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if set.handover, err = net.ListenUnix(handoverNetwork, socket); err != nil {
		return nil, fmt.Errorf("create %s in %s: %w", handoverSocketName, stateDirectory, err)
	}
	// By the time that this process exits, the path may belong to its successor.
	set.handover.SetUnlinkOnClose(false)
	return set, os.Chmod(socket.Name, 0o600)
}

func (s *listenerSet) receiveListeners(socket *net.UnixAddr) error {
	connection, err := net.DialUnix(handoverNetwork, nil, socket)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	if err != nil {
		return err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(handoverTimeout))
	for {
		address, file, err := receiveDescriptor(connection)
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			return nil
		}
		if err != nil {
			return err
		}
		listener, err := net.FileListener(file)
		_ = file.Close()
		if err != nil {
			return err
		}
		s.byAddress[address] = listener.(*net.TCPListener)
	}
}

func receiveDescriptor(connection *net.UnixConn) (address string, file *os.File, err error) {
	payload, control := make([]byte, maxAddressLength), make([]byte, syscall.CmsgSpace(4))
	payloadLength, controlLength, _, _, err := connection.ReadMsgUnix(payload, control)
	if err != nil {
		return "", nil, err
	}
	address = string(payload[:payloadLength])
	messages, err := syscall.ParseSocketControlMessage(control[:controlLength])
	if err == nil && len(messages) == 1 {
		if descriptors, err := syscall.ParseUnixRights(&messages[0]); err == nil && len(descriptors) == 1 {
			return address, os.NewFile(uintptr(descriptors[0]), address), nil
		}
	}
	return "", nil, fmt.Errorf("the message for address %q holds no descriptor", address)
}

// serveHandover sends the listeners to each successor that connects, until ctx ends.
func (s *listenerSet) serveHandover(ctx context.Context) {
	link.ServeConnections(ctx, s.handover, func(_ context.Context, connection net.Conn) {
		_ = connection.SetDeadline(time.Now().Add(handoverTimeout))
		for address, listener := range s.byAddress {
			// A drain has already closed some listeners, which the successor binds anew.
			if err := sendDescriptor(connection.(*net.UnixConn), address, listener); err != nil && !errors.Is(err, net.ErrClosed) {
				slog.Warn("cannot hand over a listener", "address", address, "error", err)
				return
			}
		}
		slog.Info("shared the listeners with a new process")
	})
}

func sendDescriptor(connection *net.UnixConn, address string, listener *net.TCPListener) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var writeError error
	err = raw.Control(func(descriptor uintptr) {
		_, _, writeError = connection.WriteMsgUnix([]byte(address), syscall.UnixRights(int(descriptor)), nil)
	})
	return errors.Join(err, writeError)
}

func (s *listenerSet) closeListeners() {
	for _, listener := range s.byAddress {
		_ = listener.Close()
	}
	if s.handover != nil {
		_ = s.handover.Close()
	}
}
