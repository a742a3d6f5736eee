package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/bench/internal/peer"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	maxConnectionCount = 1000
	// serverConnectionCount allows for the server processes of one path that are still exiting when the next one connects.
	serverConnectionCount = 2 * maxConnectionCount
	poolerPort            = 6432
	startTimeout          = 10 * time.Second
	startPollInterval     = 10 * time.Millisecond
)

// pathKind is what lies between the client and the server. With a proxy or a pooler, one hop is encrypted.
type pathKind struct {
	name string
	// Either cluster or url is set.
	cluster     *cluster
	url         string
	poolerCount int
	// isParallel puts the poolers side by side on one port, instead of one behind the other.
	isParallel bool
	usesProxy  bool
	// isEmbedded selects the proxy in the process of the primary's agent.
	isEmbedded bool
	// isStock replaces the lab's servers, whose replication passes through agents on every other path.
	isStock bool
}

// path is a running pathKind.
type path struct {
	url  string
	pids []int
	// directURL leads to the same PostgreSQL with nothing between, and is empty if that is unknown.
	directURL string
	poolers   peer.ProcessSet
}

// cluster is a lab with the data that the clients read.
type cluster struct {
	*lab.Lab
	status *lab.Status
	// stockURL is empty until a case needs stockServers.
	stockURL     string
	stockServers peer.ProcessSet
}

func (c *cluster) listPathKinds() []pathKind {
	return []pathKind{
		{name: "stock", cluster: c, isStock: true},
		{name: "direct", cluster: c},
		{name: "pgbouncer", cluster: c, poolerCount: 1},
		// A proxy and an agent together have about that many threads for one resource.
		{name: "pgbouncers", cluster: c, poolerCount: max(runtime.NumCPU()/2, 2), isParallel: true},
		{name: "chained", cluster: c, poolerCount: 2},
		{name: "siteshift", cluster: c, usesProxy: true},
		{name: "embedded", cluster: c, usesProxy: true, isEmbedded: true},
	}
}

func startCluster(ctx context.Context, o *options, executable string, hasEmbeddedProxy bool) (*cluster, error) {
	directory, err := os.MkdirTemp("", "siteshift-database-")
	if err != nil {
		return nil, err
	}
	executable, err = filepath.Abs(executable)
	if err := errors.Join(err, os.Chmod(directory, 0o755)); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	c, certificatePath := &cluster{}, getCertificatePath(directory)
	options := lab.Options{Directory: directory, Executable: executable, Size: lab.SizeMinimal, HasEmbeddedProxy: hasEmbeddedProxy}
	options.EditInventory = func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			if resource.Name == estate.OrdersDatabase {
				inv.Resources[index].Settings = map[string]string{
					"max_connections": strconv.Itoa(serverConnectionCount), "shared_buffers": "1GB", "wal_keep_size": "512MB",
					"ssl": "on", "ssl_cert_file": certificatePath, "ssl_key_file": certificatePath,
				}
			}
			if resource.Name == estate.CatalogCache {
				inv.Resources[index].Cache = !o.hasDurableRedis
			}
		}
	}
	c.Lab, err = lab.Up(ctx, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	c.stockServers = peer.ProcessSet{Directory: directory, Account: c.GetAccount()}
	c.status, err = c.GetStatus(ctx)
	if err == nil {
		err = errors.Join(createTables(ctx, c.GetURL(estate.OrdersDatabase, lab.North)), createKeys(ctx, c.GetURL(estate.CatalogCache, lab.North)))
	}
	if err != nil {
		return nil, errors.Join(err, c.stopCluster())
	}
	return c, nil
}

func (c *cluster) stopCluster() error {
	return errors.Join(c.stockServers.StopProcesses(), c.Down(context.Background()), os.RemoveAll(c.GetDirectory()))
}

// checkPrimary fails if the load has caused a failover.
func (c *cluster) checkPrimary(ctx context.Context, resource string) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	expected, _ := c.status.FindPrimary(resource)
	if actual, _ := status.FindPrimary(resource); actual.PID != expected.PID {
		return fmt.Errorf("the primary of %s is process %d, expected %d", resource, actual.PID, expected.PID)
	}
	return nil
}

// getCertificatePath returns a file with a certificate and its key, which the lab writes before it starts a server.
func getCertificatePath(directory string) string {
	return filepath.Join(directory, "credentials", lab.ExporterName, identity.CredentialFile)
}

// openPath starts the processes of kind, if any. The caller must stop opened.poolers, also after an error.
func (kind pathKind) openPath(ctx context.Context, resource string) (opened path, err error) {
	c := kind.cluster
	if c == nil {
		return path{url: kind.url}, nil
	}
	if kind.isStock {
		if c.stockURL == "" {
			c.stockURL, err = startStockCluster(ctx, &c.stockServers)
		}
		return path{url: c.stockURL}, err
	}
	primary, _ := c.status.FindPrimary(resource)
	serverAddress := primary.FindServerAddress()
	if resource == estate.OrdersDatabase {
		opened.directURL = strings.Replace(primary.DirectURL, primary.Address, serverAddress, 1)
	}
	if kind.usesProxy {
		agent, _ := c.status.FindProcess(primary.Agent)
		proxy, _ := c.status.FindProcess(fmt.Sprintf("%s-%s-1", lab.North, lab.RoleProxy))
		opened.url, opened.pids = proxy.URLs[resource], []int{proxy.PID, agent.PID}
		if kind.isEmbedded {
			opened.url, opened.pids = agent.URLs[resource], []int{agent.PID}
		}
		if opened.url == "" {
			return opened, fmt.Errorf("the primary of %s is on %s, which runs no proxy", resource, agent.Name)
		}
		return opened, nil
	}
	target, err := url.Parse(c.GetURL(resource, lab.North))
	if err != nil {
		return opened, err
	}
	target.Host = serverAddress
	opened.poolers = peer.ProcessSet{Directory: c.GetDirectory(), Account: c.GetAccount()}
	hopCount, processCount := kind.poolerCount, 1
	if kind.isParallel {
		hopCount, processCount = 1, kind.poolerCount
	}
	for index := 0; index < hopCount && err == nil; index++ {
		// The first PgBouncer is next to the server, and the last one takes the clients.
		target.Host, err = startPooler(ctx, &opened.poolers, primary.DirectURL, target, index == hopCount-1, processCount)
	}
	opened.url, opened.pids = target.String(), opened.poolers.ListPIDs()
	return opened, err
}

// queryValue runs one query on a new connection.
func queryValue[T any](ctx context.Context, url, query string, arguments ...any) (value T, err error) {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return value, err
	}
	defer connection.Close(ctx)
	err = connection.QueryRow(ctx, query, arguments...).Scan(&value)
	return value, err
}

// startPooler starts processCount PgBouncers in front of server, and returns their address. Like the gate, they give each
// client a server connection of its own, and log in with the client's SCRAM key.
func startPooler(ctx context.Context, poolers *peer.ProcessSet, adminURL string, server *url.URL, isOutermost bool, processCount int) (string, error) {
	secret, err := queryValue[string](ctx, adminURL, "SELECT rolpassword FROM pg_authid WHERE rolname = $1", server.User.Username())
	if err != nil {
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
		name, encryption = "inner",
			fmt.Sprintf("server_tls_sslmode = disable\nclient_tls_sslmode = require\nclient_tls_cert_file = %[1]s\nclient_tls_key_file = %[1]s",
				getCertificatePath(poolers.Directory))
	}
	err = errors.Join(poolers.WriteFile(name+".users", fmt.Sprintf("%q %q\n", server.User.Username(), secret)),
		poolers.WriteFile(name+".ini", fmt.Sprintf(`[databases]
* = host=%s port=%s
[pgbouncer]
listen_addr = %s
listen_port = %d
unix_socket_dir =
so_reuseport = 1
auth_type = scram-sha-256
auth_file = %s
pool_mode = session
default_pool_size = %d
max_client_conn = %d
pkt_buf = 65536
log_connections = 0
log_disconnections = 0
%s
`, server.Hostname(), server.Port(), host, poolerPort, poolers.GetPath(name+".users"), maxConnectionCount, 2*maxConnectionCount, encryption)))
	for range processCount {
		err = errors.Join(err, poolers.StartProcess(name, "pgbouncer", poolers.GetPath(name+".ini")))
	}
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
