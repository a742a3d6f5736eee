package postgres

import (
	"context"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// minFreeSpace is the free space, in bytes, below which a failed start is blamed on the disk.
const minFreeSpace = 256 << 20

func (e *Engine) checkFreeSpace() error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(e.dataDirectory, &filesystem); err != nil {
		return err
	}
	if freeSpace := filesystem.Bavail * uint64(filesystem.Bsize); freeSpace < minFreeSpace {
		return fmt.Errorf("the disk of %s has only %d bytes free", e.dataDirectory, freeSpace)
	}
	return nil
}

// findStartBlocker returns a reason for failed starts that lies outside the data directory. Copying
// the replica again would then destroy intact data and cure nothing.
func (e *Engine) findStartBlocker(ctx context.Context) error {
	if err := e.checkFreeSpace(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", e.Replica.Address)
	if err != nil {
		return err
	}
	_ = listener.Close()
	// With -C the server only checks its settings and prints one.
	return e.Process.RunTool(ctx, e.getToolPath("postgres"), append([]string{"-C", "port"}, e.buildServerArguments()...)...)
}
