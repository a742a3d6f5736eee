package redis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/link"
)

// publicListeners are the addresses that the agent binds in place of a private server, which listens only on privateHost.
type publicListeners struct {
	// privateHost is nil for a server with its own listeners.
	privateHost atomic.Pointer[string]

	mutex sync.Mutex
	// bound has the function that closes each address and its connections.
	bound map[string]func()
}

// GetServerAddress returns the TCP address on which the server itself listens.
func (e *Engine) GetServerAddress() string {
	if host := e.public.privateHost.Load(); host != nil {
		_, port, _ := net.SplitHostPort(e.Replica.Address)
		return net.JoinHostPort(*host, port)
	}
	return e.Replica.Address
}

// IsPrivate reports whether the direct clients pass through the agent.
func (e *Engine) IsPrivate() bool { return e.public.privateHost.Load() != nil }

// observeListeners finds out whether a running server is private.
func (e *Engine) observeListeners() {
	// Only a server that an agent has started has this file.
	content, _ := os.ReadFile(filepath.Join(e.Replica.DataDirectory, "redis.pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(content)))
	e.public.privateHost.Store(e.FindPrivateHost(pid))
}

// canBePrivate excludes an IPv6 address, whose gate would then connect from a loopback address and have a local client's privileges.
func (e *Engine) canBePrivate() bool {
	return e.Direct != nil && link.FindSourceAddress(e.Replica.Address).Is4() && cmp.Or(e.Resource.Settings["tls-port"], "0") == "0"
}

// prepareListeners precedes each start.
func (e *Engine) prepareListeners() error {
	if !e.canBePrivate() {
		return nil
	}
	host, err := engine.SelectPrivateHost(e.Replica)
	if err != nil {
		return err
	}
	e.public.privateHost.Store(&host)
	return e.RefreshListeners()
}

// getPublicBind returns the value of bind that process id would have without the agent.
func (e *Engine) getPublicBind(id engine.ProcessID) string {
	host, _, _ := net.SplitHostPort(e.Replica.Address)
	if original := e.Management.Get().Original; original != nil && original.Process == id {
		return cmp.Or(original.Locations["bind"], host)
	}
	return host
}

// RefreshListeners binds those addresses of a private server that are not bound yet. It fails only if none is bound.
func (e *Engine) RefreshListeners() (err error) {
	e.observeTerm()
	e.public.mutex.Lock()
	defer e.public.mutex.Unlock()
	if !e.IsPrivate() || len(e.public.bound) > 0 {
		return nil
	}
	e.public.bound = map[string]func(){}
	ownHost, port, _ := net.SplitHostPort(e.Replica.Address)
	for host := range strings.FieldsSeq(ownHost + " " + e.getPublicBind(e.Process.GetID())) {
		addresses, resolveErr := engine.ResolveListenHost(strings.Replace(strings.TrimPrefix(host, "-"), "::*", "::", 1))
		err = errors.Join(err, resolveErr)
		for _, address := range addresses {
			listener, listenErr := net.Listen("tcp", net.JoinHostPort(address.Unmap().String(), port))
			if err = errors.Join(err, listenErr); listenErr == nil {
				ctx, cancel := context.WithCancel(context.Background())
				e.public.bound[listener.Addr().String()] = func() { cancel(); _ = listener.Close() }
				go link.ServeConnections(ctx, listener, e.serveDirectClient)
			}
		}
	}
	if len(e.public.bound) > 0 {
		return nil
	}
	return err
}

func (p *publicListeners) closeAllLocked() {
	for _, closeListener := range p.bound {
		closeListener()
	}
	p.bound = nil
}

func (p *publicListeners) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeAllLocked()
}

// CloseOwnListeners makes a running server private, and keeps its connections. It leaves a server with a TLS port as it is.
func (e *Engine) CloseOwnListeners(ctx context.Context) error {
	id := e.Process.GetID()
	if e.IsPrivate() || !e.canBePrivate() || id.PID == 0 {
		return nil
	}
	current, err := e.client.ConfigGet(ctx, "*").Result()
	if err != nil || cmp.Or(current["tls-port"], "0") != "0" {
		return err
	}
	info, infoErr := e.client.InfoMap(ctx, "server").Result()
	host, err := engine.SelectPrivateHost(e.Replica)
	err = errors.Join(err, infoErr, e.Management.Update(func(m *engine.Management) {
		if m.Original != nil && m.Original.Process == id {
			m.Original.Locations["bind"], m.Original.Locations["config_file"] = current["bind"], info["Server"]["config_file"]
		}
	}))
	if err != nil {
		return err
	}
	// The reply may be lost.
	err = e.client.ConfigSet(ctx, "bind", host).Err()
	e.observeListeners()
	return errors.Join(err, e.RefreshListeners())
}

// restoreOwnListeners gives process id its addresses back.
func (e *Engine) restoreOwnListeners(ctx context.Context, id engine.ProcessID) error {
	e.public.mutex.Lock()
	defer e.public.mutex.Unlock()
	e.public.closeAllLocked()
	if e.IsPrivate() && id.PID != 0 {
		if err := e.client.ConfigSet(ctx, "bind", e.getPublicBind(id)).Err(); err != nil {
			return fmt.Errorf("CONFIG SET bind: %w", err)
		}
	}
	e.public.privateHost.Store(nil)
	if original := e.Management.Get().Original; original != nil {
		return restoreBindLine(original.Locations["config_file"], original.Locations["bind"])
	}
	return nil
}

var privateBindPattern = regexp.MustCompile(`(?m)^bind 127\.255\.\d+\.\d+$`)

// restoreBindLine replaces the private address that CONFIG REWRITE has saved in the file at path, if there is one.
func restoreBindLine(path, bind string) error {
	content, err := files.ReadIfPresent(path)
	if err != nil || !privateBindPattern.MatchString(content) {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(path, []byte(privateBindPattern.ReplaceAllLiteralString(content, "bind "+bind))), os.Chmod(path, info.Mode().Perm()))
}
