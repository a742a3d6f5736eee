package redis

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/transport/link"
)

var (
	errDemoted = errors.New("the server has been demoted or restarted")
	// loginPattern matches one AUTH command. Its reply reveals no data, and SCRIPT KILL must follow it while a script blocks the barrier.
	loginPattern = regexp.MustCompile(`(?i)^\*[23]\r\n\$4\r\nauth\r\n(\$\d+\r\n[^\r\n]*\r\n){1,2}$`)
)

// DirectHooks are the agent's decisions about the clients that connect without a proxy.
type DirectHooks struct {
	// AwaitBarrier returns nil once all that the primary had made visible before the call is saved, and its lease is valid.
	AwaitBarrier func(context.Context) error
	// IsStreaming reports whether the server is a standby that has caught up with its upstream, or that `site open` has started.
	IsStreaming func() bool
}

// serverTerm lasts from a server's start or demotion to its next one. A direct connection belongs to one
// term, since Redis keeps its connections, and for a while its unsaved writes, at a demotion.
type serverTerm struct{ isPrimary, hasCaughtUp atomic.Bool }

func (e *Engine) beginTerm() { e.term.Store(new(serverTerm)) }

func (e *Engine) observeTerm() *serverTerm {
	e.term.CompareAndSwap(nil, new(serverTerm))
	term := e.term.Load()
	if e.Direct != nil && e.Direct.IsStreaming() {
		term.hasCaughtUp.Store(true)
	}
	return term
}

func (e *Engine) serveDirectClient(ctx context.Context, client net.Conn, port publicPort) {
	term := e.observeTerm()
	if !term.isPrimary.Load() && !term.hasCaughtUp.Load() && e.mayHoldUnsavedWrites(ctx) {
		if !port.hasTLS {
			_, _ = io.WriteString(client, "-LOADING siteshift: the replica has not caught up; an administrator can connect to "+e.GetServerAddress()+"\r\n")
		}
		return
	}
	source, isFound := chooseSourceAddress(client)
	if !isFound && e.trustsLoopback(ctx) {
		return
	}
	host, _, _ := net.SplitHostPort(e.GetServerAddress())
	server, err := link.DialFrom(ctx, source, net.JoinHostPort(host, port.number))
	if err != nil {
		return
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	requests := &requestWriter{destination: server}
	go func() {
		_, _ = io.Copy(requests, client)
		_ = server.(*net.TCPConn).CloseWrite()
	}()
	// The client sees a closed connection, as after a failed reply of the gate.
	_ = engine.CopyAfterBarrier(ctx, client, server, func(ctx context.Context) (err error) {
		if term.isPrimary.Load() && requests.hasCommand.Load() && e.term.Load() == term {
			err = engine.RepeatBarrier(ctx, e.Direct.AwaitBarrier)
		}
		if e.term.Load() != term {
			return errDemoted
		}
		return err
	})
}

// mayHoldUnsavedWrites reports whether a standby's data is still that of its own time as the primary.
func (e *Engine) mayHoldUnsavedWrites(ctx context.Context) bool {
	if e.Resource.Cache {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	last, err := e.readMarker(ctx)
	return err != nil || last.author == e.Agent.Name
}

// chooseSourceAddress keeps a remote client from counting as local for protected-mode and enable-debug-command.
func chooseSourceAddress(client net.Conn) (source netip.Addr, isFound bool) {
	if remote := client.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(); remote.IsLoopback() {
		return remote, true
	}
	// Without the interfaces, the client's destination is the only candidate.
	candidates, _ := engine.ResolveListenHost("0.0.0.0")
	candidates = append([]netip.Addr{client.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()}, candidates...)
	index := slices.IndexFunc(candidates, func(address netip.Addr) bool { return address.Is4() && !address.IsLoopback() })
	return candidates[max(index, 0)], index >= 0
}

// trustsLoopback reports whether the server may give a client more for its loopback address.
func (e *Engine) trustsLoopback(ctx context.Context) bool {
	current, err := e.client.ConfigGet(ctx, "*").Result()
	isProtected := current["protected-mode"] == "yes" && e.getPassword() == ""
	return err != nil || isProtected || slices.ContainsFunc(localPrivilegeNames, func(name string) bool { return current[name] == "local" })
}

// requestWriter notes whether a client has sent anything but AUTH.
type requestWriter struct {
	destination io.Writer
	hasCommand  atomic.Bool
}

func (w *requestWriter) Write(requests []byte) (int, error) {
	if !w.hasCommand.Load() && !loginPattern.Match(requests) {
		w.hasCommand.Store(true)
	}
	return w.destination.Write(requests)
}
