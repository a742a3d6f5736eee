package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// socket is a listening TCP socket or a UDP socket of one of the lab's processes.
type socket struct {
	network, address string
	process          lab.Process
}

func (s socket) String() string {
	return fmt.Sprintf("%s %s of %s", s.network, s.address, s.process.Name)
}

// listSockets asks the kernel, so that it also finds a port which the inventory does not name.
func (c cluster) listSockets(t *testing.T) (sockets []socket) {
	status := c.MustGetStatus(t)
	owners := map[string]lab.Process{}
	c.GetAccount().RunWithFileAccess(func() {
		for _, process := range slices.Concat(status.Processes, status.SupportProcesses) {
			entry, err := procfs.NewProc(process.PID)
			require.NoError(t, err, process.Name)
			targets, err := entry.FileDescriptorTargets()
			require.NoError(t, err, process.Name)
			for _, target := range targets {
				owners[target] = process
			}
		}
	})
	filesystem, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	// The tables of IPv6 are absent if the kernel has none.
	tcp4, tcpError := filesystem.NetTCP()
	udp4, udpError := filesystem.NetUDP()
	require.NoError(t, errors.Join(tcpError, udpError))
	tcp6, _ := filesystem.NetTCP6()
	udp6, _ := filesystem.NetUDP6()
	for network, table := range map[string]procfs.NetTCP{"tcp": slices.Concat(tcp4, tcp6), "udp": procfs.NetTCP(slices.Concat(udp4, udp6))} {
		for _, line := range table {
			process, isOwned := owners[fmt.Sprintf("socket:[%d]", line.Inode)]
			if isOwned && (line.St == unix.BPF_TCP_LISTEN || network == "udp" && line.RemPort == 0) {
				require.True(t, line.LocalAddr.IsLoopback(), "%s listens on %s", process.Name, line.LocalAddr)
				sockets = append(sockets, socket{network, net.JoinHostPort(line.LocalAddr.String(), fmt.Sprint(line.LocalPort)), process})
			}
		}
	}
	return sockets
}

// getApplicationProtocol returns "http", or the kind of a resource, for a socket that applications use.
func (c cluster) getApplicationProtocol(s socket) string {
	if s.process.Role == lab.RoleService {
		return "http"
	}
	if s.process.Resource != "" {
		return string(s.process.Role)
	}
	for _, resource := range c.inv.Resources {
		isReplicaAddress := func(replica inventory.Replica) bool {
			return replica.Agent == s.process.Name && replica.Address == s.address
		}
		if s.network == "tcp" && slices.ContainsFunc(resource.ListServers(), isReplicaAddress) {
			return string(resource.Kind)
		}
	}
	proxy, _ := c.inv.FindProxy(s.process.Name)
	for name, address := range proxy.ResourceAddresses {
		if resource, _ := c.inv.FindResource(name); address == s.address {
			return string(resource.Kind)
		}
	}
	if s.address == proxy.IngressAddress || s.address == proxy.EgressAddress {
		return "http"
	}
	return ""
}

// exchangeBytes sends request, over TLS if config is set, and returns what arrives until the server
// closes the connection or timeout passes.
func exchangeBytes(address string, config *tls.Config, request []byte, timeout time.Duration) ([]byte, error) {
	connection, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(timeout))
	if config != nil {
		connection = tls.Client(connection, config)
	}
	_, _ = connection.Write(request)
	return io.ReadAll(connection)
}

func loadTLSConfig(t *testing.T, credential *identity.Identity) *tls.Config {
	pair, err := tls.LoadX509KeyPair(credential.GetPath(identity.CredentialFile), credential.GetPath(identity.CredentialFile))
	require.NoError(t, err)
	return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{pair}}
}

func (c cluster) testEveryPortRefuses(t *testing.T) {
	const request = "POST /siteshift.v1.Credentials/PollTrust HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}"
	configs := map[string]*tls.Config{
		"cleartext": nil, "no certificate": {InsecureSkipVerify: true}, "another cluster": loadTLSConfig(t, identitytest.InstallUntrustedNode(t, t.TempDir())),
	}
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	counts := map[string]int{}
	for _, s := range c.listSockets(t) {
		protocol := c.getApplicationProtocol(s)
		counts[s.network+" "+protocol]++
		switch {
		case s.network == "udp":
			// testForgedStatus covers datagrams, which have no answer. The link emulator only relays them.
			agent, _ := c.inv.FindAgent(s.process.Name)
			require.True(t, s.address == agent.API.Address || s.process.Role == lab.RoleLink, s)
		case protocol == "http":
			// HTTP from applications has no siteshift credential. The services authenticate it.
		case protocol == string(domain.KindPostgres):
			_, err := pgconn.Connect(ctx, "postgres://shop:guess@"+s.address+"/shop?sslmode=disable")
			require.ErrorContains(t, err, "28P01", s)
		case protocol == string(domain.KindRedis):
			client := redis.NewClient(&redis.Options{Addr: s.address, ReadTimeout: probeTimeout})
			require.ErrorContains(t, errors.Join(client.Get(ctx, "key").Err(), client.Close()), "NOAUTH", s)
		default:
			for name, config := range configs {
				answer, err := exchangeBytes(s.address, config, []byte(request), probeTimeout)
				require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s stays open for %s", s, name)
				require.Empty(t, answer, "%s answers %s", s, name)
			}
		}
	}
	t.Logf("sockets by protocol: %v", counts)
	require.GreaterOrEqual(t, counts["tcp "], 3*len(c.inv.Controls)+3*len(c.inv.Agents)+len(c.inv.Proxies))

	answer, _ := exchangeBytes(c.inv.Controls[0].API.Address, loadTLSConfig(t, c.LoadCredential(t, lab.AdminName)),
		[]byte(strings.Replace(request, "Host:", "Connection: close\r\nHost:", 1)), probeTimeout)
	require.Contains(t, string(answer), "200 OK", "the same request succeeds with a credential")
}

func listMalformedInputs() [][]byte {
	noise := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	inputs := [][]byte{nil, noise, noise[:3], bytes.Repeat([]byte{0xff}, 64), make([]byte, 64)}
	for _, prefix := range []string{
		"\x16\x03\x01\xff\xff", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "GET / HTTP/1.1\r\nX: ",
		"POST /v1/traces HTTP/1.1\r\nHost: node\r\nContent-Type: application/x-protobuf\r\nContent-Length: 4096\r\n\r\n",
		"POST /siteshift.v1.Agent/Handoff HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n",
		"\x00\x00\x00\x19\x00\x03\x00\x00user\x00shop\x00\x00\x00\x00\x00\x00\x00",
		"\x00\x00\x00\x13\x00\x03\x00\x00user\x00shop\x00\x00", "\x00\x00\x00\x10\x04\xd2\x16\x2e",
		"*2147483647\r\n$2147483647\r\n", "*1\r\n$-5\r\n", "\x00\x00\x00\x04null",
		"\x00\x00\x00\x38" + `{"version":1,"purpose":"session","resource":"orders-db"}` + "\x00\x00\x10\x00",
	} {
		inputs = append(inputs, []byte(prefix), append([]byte(prefix), noise[:8<<10]...))
	}
	return inputs
}

func (c cluster) testMalformedInput(t *testing.T) {
	// Each input goes to each port in cleartext, and through TLS with a credential of each kind.
	configs := []*tls.Config{nil}
	for _, name := range []string{"north-proxy-1", "north-agent-1", "north-control-1", lab.ExporterName} {
		configs = append(configs, loadTLSConfig(t, c.LoadCredential(t, name)))
	}
	before := c.listSockets(t)
	c.runWhileServing(t, func() {
		for _, s := range before {
			// The other nodes of a role run the same code, and the servers and services are not siteshift's.
			if !strings.HasSuffix(s.process.Name, "-1") || s.process.Resource != "" {
				continue
			}
			var senders sync.WaitGroup
			for _, input := range listMalformedInputs() {
				if s.network == "udp" {
					connection, err := net.Dial("udp", s.address)
					require.NoError(t, err)
					_, err = connection.Write(input[:min(len(input), 60000)])
					require.NoError(t, errors.Join(err, connection.Close()))
					continue
				}
				senders.Go(func() {
					for index, config := range configs {
						if index == 0 || c.getApplicationProtocol(s) == "" {
							_, _ = exchangeBytes(s.address, config, input, 200*time.Millisecond)
						}
					}
				})
			}
			senders.Wait()
		}
	})
	c.RequireHealthy(t)
	listOwners := func(sockets []socket) (owners []string) {
		for _, s := range sockets {
			owners = append(owners, fmt.Sprint(s, s.process.PID, s.process.Primary))
		}
		return owners
	}
	assert.ElementsMatch(t, listOwners(before), listOwners(c.listSockets(t)), "no process has restarted, and no primary has changed")
	c.requireLogsWithout(t, "panic")
}
