package serverconfig

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/platform/files"
)

// localListeners are the ways in which programs on the server's own host reach it, as pg_cron and
// pgBackRest do. Unlike the other addresses of an adopted server, they hold for its copies too.
type localListeners struct{ addresses, socketDirectories []string }

// splitList returns the elements of a list setting, with their quotes.
func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func unquoteElement(element string) string { return strings.Trim(element, `" `) }

// selectLoopbackAddresses returns the part of a value of listen_addresses that every host has.
func selectLoopbackAddresses(list string) (addresses []string) {
	for _, element := range splitList(list) {
		name := unquoteElement(element)
		switch address, _ := netip.ParseAddr(name); {
		case address.IsLoopback():
			// Any other address in 127.0.0.0/8 was chosen for one particular server.
			if address.Is6() || name == "127.0.0.1" {
				addresses = append(addresses, name)
			}
		case isWildcardList(name) || strings.EqualFold(name, "localhost"):
			addresses = append(addresses, "localhost")
		}
	}
	return slices.Compact(addresses)
}

// readLocalListeners keeps its answer, since asking takes two process starts. The server reports an invalid configuration itself.
func (c *Configuration) readLocalListeners() localListeners {
	if cached := c.localListeners.Load(); cached != nil {
		return *cached
	}
	addresses, addressErr := c.ReadConfiguredValue(context.Background(), "listen_addresses", c.FormatArguments(nil))
	directories, directoryErr := c.ReadConfiguredValue(context.Background(), "unix_socket_directories", c.FormatArguments(nil))
	listeners := localListeners{selectLoopbackAddresses(addresses), splitList(directories)}
	if addressErr == nil && directoryErr == nil {
		c.localListeners.Store(&listeners)
	}
	return listeners
}

// buildListenAddresses returns listen_addresses for a server that was not running at its adoption.
func (c *Configuration) buildListenAddresses() string {
	return strings.Join(slices.Compact(slices.Concat([]string{c.Host}, c.readLocalListeners().addresses)), ",")
}

// ListPublicListeners returns the elements of listen_addresses and the Unix sockets that the server would have without the agent, besides its address.
func (c *Configuration) ListPublicListeners() (hosts, socketPaths []string) {
	var directories []string
	if original := c.Management.Get().Original; original != nil {
		for _, element := range splitList(original.Locations["listen_addresses"]) {
			hosts = append(hosts, unquoteElement(element))
		}
		directories = splitList(original.Locations["unix_socket_directories"])
	} else {
		local := c.readLocalListeners()
		hosts, directories = local.addresses, local.socketDirectories
	}
	for _, element := range c.selectUsableSocketDirectories(directories) {
		socketPaths = append(socketPaths, strings.TrimSuffix(c.getSocketLockPath(element), ".lock"))
	}
	return hosts, socketPaths
}

// AddReleasedListeners adds what a copy needs in its own configuration file to run without the agent.
func (c *Configuration) AddReleasedListeners(ctx context.Context, settings map[string]string) {
	if addresses, _ := c.ReadConfiguredValue(ctx, "listen_addresses", c.FormatArguments(nil)); !isWildcardList(addresses) {
		settings["listen_addresses"] = c.buildListenAddresses()
	}
	directories := c.selectUsableSocketDirectories(c.readLocalListeners().socketDirectories)
	settings["unix_socket_directories"] = cmp.Or(strings.Join(directories, ","), pgx.Identifier{c.SocketDirectory}.Sanitize())
}

// selectUsableSocketDirectories omits each directory that would prevent the start, as one does in which another server has this port.
func (c *Configuration) selectUsableSocketDirectories(elements []string) []string {
	return slices.DeleteFunc(slices.Clone(elements), func(element string) bool {
		directory := unquoteElement(element)
		return !filepath.IsAbs(directory) || directory == c.SocketDirectory || c.KeepUsableSocketDirectories(directory) == ""
	})
}

func (c *Configuration) getSocketLockPath(directory string) string {
	return filepath.Join(unquoteElement(directory), ".s.PGSQL."+c.Port+".lock")
}

func (c *Configuration) isSocketForeign(directory string) bool {
	// Another agent of this host would take the socket for that of its own server.
	if path := unquoteElement(directory); path != c.SocketDirectory && files.IsPresent(filepath.Join(path, instance.PrivateMarkerName)) {
		return true
	}
	content, err := files.ReadIfPresent(c.getSocketLockPath(directory))
	lines := strings.Split(content, "\n")
	if err != nil || len(lines) < 2 {
		return err != nil || content != ""
	}
	// The server may have been started by another path to its data directory.
	owner, ownerErr := os.Stat(lines[1])
	own, err := os.Stat(c.DataDirectory)
	return ownerErr != nil || err != nil || !os.SameFile(owner, own)
}

// RemoveLockFiles removes the lock files of a killed server. It may linger as a zombie, which
// PostgreSQL takes for a running server.
func (c *Configuration) RemoveLockFiles() error {
	err := errors.Join(files.RemoveIfPresent(filepath.Join(c.DataDirectory, "postmaster.pid")), files.RemoveIfPresent(c.GetSocketPath(c.Port)+".lock"))
	var directories []string
	if original := c.Management.Get().Original; original != nil {
		directories = splitList(original.Locations["unix_socket_directories"])
	} else {
		directories = c.readLocalListeners().socketDirectories
	}
	for _, directory := range directories {
		if path := c.getSocketLockPath(directory); files.IsPresent(path) && !c.isSocketForeign(directory) {
			err = errors.Join(err, files.RemoveIfPresent(path))
		}
	}
	return err
}

// KeepUsableSocketDirectories filters a value of unix_socket_directories. A directory under /run is lost at boot, and
// another replica of this host can take the socket while the server is stopped.
func (c *Configuration) KeepUsableSocketDirectories(list string) string {
	return strings.Join(slices.DeleteFunc(splitList(list), func(element string) bool {
		return unix.Access(unquoteElement(element), unix.W_OK) != nil || c.isSocketForeign(element)
	}), ",")
}

func isWildcardList(addresses string) bool {
	return slices.Contains([]string{"*", "0.0.0.0", "::"}, strings.TrimSpace(addresses))
}
