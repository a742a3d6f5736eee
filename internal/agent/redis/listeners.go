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
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/transport/link"
)

const tlsPortName = "tls-port"

// publicListeners are the addresses that the agent binds in place of a private server, which listens only on privateHost.
type publicListeners struct {
	// privateHost is nil for a server with its own listeners.
	privateHost atomic.Pointer[string]
	// tlsPort is the server's last known value of tlsPortName.
	tlsPort atomic.Pointer[string]

	mutex sync.Mutex
	// bound has, for each port, the function that closes its listeners and their connections.
	bound map[publicPort]func()
}

// publicPort is a port of the server. The agent relays TLS without terminating it.
type publicPort struct {
	number string
	hasTLS bool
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
func (e *Engine) observeListeners() error {
	// Only a server that an agent has started has this file.
	content, err := callWithFaults(files.ReadIfPresent, filepath.Join(e.Replica.DataDirectory, "redis.pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(content))
	e.public.privateHost.Store(e.FindPrivateHost(pid))
	return err
}

// localPrivilegeNames are the settings whose value "local" trusts each client with a loopback address.
var localPrivilegeNames = []string{"enable-debug-command", "enable-module-command", "enable-protected-configs"}

// listLocalPrivileges returns those of settings that every remote client would gain from a private server. The private
// address is IPv4, so the gate of a replica with an IPv6 address reaches it from a loopback address.
func (e *Engine) listLocalPrivileges(settings map[string]string) []string {
	names := slices.DeleteFunc(slices.Clone(localPrivilegeNames), func(name string) bool { return !strings.EqualFold(settings[name], "local") })
	if len(names) == 0 || e.Direct == nil || !e.hasRemoteIPv6Address() {
		return nil
	}
	return names
}

func (e *Engine) hasRemoteIPv6Address() bool {
	address := link.FindSourceAddress(e.Replica.Address)
	return address.Is6() && !address.IsLoopback()
}

// prepareListeners precedes each start.
func (e *Engine) prepareListeners() error {
	if e.Direct == nil {
		return nil
	}
	host, err := engine.SelectPrivateHost(e.Replica)
	if err != nil {
		return err
	}
	e.public.privateHost.Store(&host)
	e.public.tlsPort.Store(new(e.Resource.Settings[tlsPortName]))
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

// RefreshListeners binds those ports of a private server that are not bound yet. It fails only if a port has no address.
func (e *Engine) RefreshListeners() (err error) {
	e.observeTerm()
	e.public.mutex.Lock()
	defer e.public.mutex.Unlock()
	if !e.IsPrivate() {
		return nil
	}
	_, number, _ := net.SplitHostPort(e.Replica.Address)
	ports := []publicPort{{number: number}}
	if number := e.public.tlsPort.Load(); number != nil && cmp.Or(*number, "0") != "0" {
		ports = append(ports, publicPort{number: *number, hasTLS: true})
	}
	previous := e.public.bound
	e.public.bound = map[publicPort]func(){}
	for port, closePort := range previous {
		if slices.Contains(ports, port) {
			e.public.bound[port] = closePort
		} else {
			closePort()
		}
	}
	for _, port := range ports {
		if e.public.bound[port] == nil {
			err = errors.Join(err, e.bindPortLocked(port))
		}
	}
	return err
}

func (e *Engine) bindPortLocked(port publicPort) (err error) {
	var listeners []net.Listener
	ownHost, _, _ := net.SplitHostPort(e.Replica.Address)
	for host := range strings.FieldsSeq(ownHost + " " + e.getPublicBind(e.Process.GetID())) {
		addresses, resolveErr := engine.ResolveListenHost(strings.Replace(strings.TrimPrefix(host, "-"), "::*", "::", 1))
		err = errors.Join(err, resolveErr)
		for _, address := range addresses {
			listener, listenErr := tcplistener.Listen("tcp", net.JoinHostPort(address.Unmap().String(), port.number))
			if err = errors.Join(err, listenErr); listenErr == nil {
				listeners = append(listeners, listener)
			}
		}
	}
	if len(listeners) == 0 {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	for _, listener := range listeners {
		go link.ServeConnections(ctx, listener, func(ctx context.Context, client net.Conn) { e.serveDirectClient(ctx, client, port) })
	}
	e.public.bound[port] = func() {
		cancel()
		for _, listener := range listeners {
			_ = listener.Close()
		}
	}
	return nil
}

// observeTLSPort follows the TLS port of a private server, which an adopted one has in its own file, and CONFIG SET can change.
func (e *Engine) observeTLSPort(ctx context.Context) error {
	if !e.IsPrivate() {
		return nil
	}
	current, err := e.client.ConfigGet(ctx, tlsPortName).Result()
	if err != nil {
		return err
	}
	e.public.tlsPort.Store(new(current[tlsPortName]))
	return e.RefreshListeners()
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

// CloseOwnListeners makes a running server private, and keeps its connections.
func (e *Engine) CloseOwnListeners(ctx context.Context) error {
	id := e.Process.GetID()
	if e.IsPrivate() || e.Direct == nil || id.PID == 0 {
		return nil
	}
	current, err := e.client.ConfigGet(ctx, "*").Result()
	if err != nil {
		return err
	}
	if names := e.listLocalPrivileges(current); len(names) > 0 {
		return fmt.Errorf("%s is local, which behind the agent would include the remote clients of an IPv6 address; "+
			"run evacuate if this is the primary, and stop the server, which the agent then starts without that privilege", strings.Join(names, ", "))
	}
	e.public.tlsPort.Store(new(current[tlsPortName]))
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
	return errors.Join(err, e.observeListeners(), e.RefreshListeners())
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
