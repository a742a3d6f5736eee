package engine

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// ReadPeerCredentials returns the process and the user at the other end of connection, a *net.UnixConn.
func ReadPeerCredentials(connection net.Conn) (peer *unix.Ucred, err error) {
	socket, err := connection.(*net.UnixConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return peer, errors.Join(controlErr, err)
}
