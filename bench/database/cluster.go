package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/bench/internal/peer"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

const (
	maxConnectionCount = 1000
	poolerPort         = 6432
	startTimeout       = 10 * time.Second
	startPollInterval  = 10 * time.Millisecond
)

// pathKind is what lies between the client and the server. With a proxy or a pooler, one hop is encrypted.
type pathKind struct {
	name        string
	poolerCount int
	usesProxy   bool
	// isStock replaces the lab's servers, whose replication passes through agents on every other path.
	isStock bool
}

var pathKinds = []pathKind{
	{name: "stock", isStock: true}, {name: "direct"}, {name: "pgbouncer", poolerCount: 1}, {name: "chained", poolerCount: 2}, {name: "siteshift", usesProxy: true},
}

// path is a running pathKind.
type path struct {
	url  string
	pids []int
}

// cluster is a lab with the data that the clients read.
type cluster struct {
	*lab.Lab
	status *lab.Status
}

func startCluster(ctx context.Context, executable, directory string) (*cluster, error) {
	executable, err := filepath.Abs(executable)
	if err := errors.Join(err, os.Chmod(directory, 0o755)); err != nil {
		return nil, err
	}
	c, certificatePath := &cluster{}, getCertificatePath(directory)
	c.Lab, err = lab.Up(ctx, lab.Options{Directory: directory, Executable: executable, Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			if resource.Name == estate.OrdersDatabase {
				// The server processes of one path may still be exiting when the next one connects.
				inv.Resources[index].Settings = map[string]string{
					"max_connections": strconv.Itoa(2 * maxConnectionCount), "shared_buffers": "128MB", "wal_keep_size": "128MB",
					"ssl": "on", "ssl_cert_file": certificatePath, "ssl_key_file": certificatePath,
				}
			}
		}
	}})
	if err != nil {
		return nil, err
	}
	if c.status, err = c.GetStatus(ctx); err == nil {
		err = errors.Join(createTables(ctx, c.GetURL(estate.OrdersDatabase, lab.North)), createKeys(ctx, c.GetURL(estate.CatalogCache, lab.North)))
	}
	if err != nil {
		return nil, errors.Join(err, c.Down(context.Background()))
	}
	return c, nil
}

// getCertificatePath returns a file with a certificate and its key, which the lab writes before it starts a server.
func getCertificatePath(directory string) string {
	return filepath.Join(directory, "credentials", lab.ExporterName, identity.CredentialFile)
}

func (c *cluster) getDirectURL(resource string) string {
	primary, _ := c.status.FindPrimary(resource)
	return primary.DirectURL
}

// openPath starts the processes of kind, if any, in peers.
func (c *cluster) openPath(ctx context.Context, kind pathKind, resource string, admin *pgx.Conn, peers *peer.ProcessSet) (opened path, err error) {
	if kind.isStock {
		opened.url, err = startStockCluster(ctx, peers)
		return opened, err
	}
	primary, _ := c.status.FindPrimary(resource)
	if kind.usesProxy {
		agent, _ := c.status.FindProcess(primary.Agent)
		proxy, _ := c.status.FindProcess(fmt.Sprintf("%s-%s-1", lab.North, lab.RoleProxy))
		return path{proxy.URLs[resource], []int{proxy.PID, agent.PID}}, nil
	}
	target, err := url.Parse(c.GetURL(resource, lab.North))
	if err != nil {
		return opened, err
	}
	target.Host = primary.Address
	for index := range kind.poolerCount {
		// The first PgBouncer is next to the server, and the last one takes the clients.
		if target.Host, err = startPooler(ctx, peers, admin, target, index == kind.poolerCount-1); err != nil {
			return opened, err
		}
	}
	return path{target.String(), peers.ListPIDs()}, nil
}

// startPooler starts a PgBouncer in front of server, and returns its address. Like the gate, it gives each
// client a server connection of its own, and logs in with the client's SCRAM key.
func startPooler(ctx context.Context, poolers *peer.ProcessSet, admin *pgx.Conn, server *url.URL, isOutermost bool) (string, error) {
	var secret string
	if err := admin.QueryRow(ctx, "SELECT rolpassword FROM pg_authid WHERE rolname = $1", server.User.Username()).Scan(&secret); err != nil {
		return "", err
	}
	loopback, claim, err := toolchain.ClaimLoopbackRange()
	if err != nil {
		return "", err
	}
	defer claim.Close()
	address := loopback.GetAddress(2, poolerPort)
	host, _, _ := net.SplitHostPort(address)
	name, encryption := "outer", "server_tls_sslmode = require"
	if !isOutermost {
		name, encryption = "inner", fmt.Sprintf("server_tls_sslmode = disable\nclient_tls_sslmode = require\nclient_tls_cert_file = %[1]s\nclient_tls_key_file = %[1]s", getCertificatePath(poolers.Directory))
	}
	err = errors.Join(poolers.WriteFile(name+".users", fmt.Sprintf("%q %q\n", server.User.Username(), secret)), poolers.WriteFile(name+".ini", fmt.Sprintf(`[databases]
* = host=%s port=%s
[pgbouncer]
listen_addr = %s
listen_port = %d
unix_socket_dir =
auth_type = scram-sha-256
auth_file = %s
pool_mode = session
default_pool_size = %d
max_client_conn = %d
pkt_buf = 65536
log_connections = 0
log_disconnections = 0
%s
`, server.Hostname(), server.Port(), host, poolerPort, poolers.GetPath(name+".users"), maxConnectionCount, 2*maxConnectionCount, encryption)),
		poolers.StartProcess(name, "pgbouncer", poolers.GetPath(name+".ini")))
	if err != nil {
		return "", err
	}
	return address, retryUntilStarted(ctx, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

func retryUntilStarted(ctx context.Context, connect func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, startPollInterval, connect)
}
