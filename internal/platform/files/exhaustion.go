package files

import (
	"errors"
	"syscall"
)

// IsExhaustion reports whether err shows that this process lacks descriptors or memory, and so says nothing about a file or a peer.
func IsExhaustion(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
