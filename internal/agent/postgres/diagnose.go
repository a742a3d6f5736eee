package postgres

import (
	"context"
	"net"

	"siteshift.example/siteshift/internal/durable"
)

// findStartBlocker returns a reason for failed starts that lies outside the data directory. Copying
// the replica again would then destroy intact data and cure nothing.
func (e *Engine) findStartBlocker(ctx context.Context) error {
	if err := durable.CheckFreeSpace(e.dataDirectory); err != nil {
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
