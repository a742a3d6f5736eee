package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
)

const (
	directName  = "direct"
	haproxyName = "haproxy"
)

// system is one way from the clients to the instances.
type system struct {
	name, address string
	// crossingAddress takes the calls for the other site.
	crossingAddress string
	// processIDs are the processes whose CPU time counts. The clients connect to the first.
	processIDs  []int
	isSiteshift bool
}

func (h *host) startSystems(ctx context.Context, peers, executables []string) (systems []system, err error) {
	instances := []string{h.allocateAddress(), h.allocateAddress(), h.allocateAddress()}
	if _, err := h.startRole(ctx, h.otherCores, instanceRole, instances); err != nil {
		return nil, err
	}
	for index, name := range append(peers, executables...) {
		startSystem := h.startPeer
		if index >= len(peers) {
			startSystem = h.startSiteshift
		}
		started, err := startSystem(ctx, name, instances)
		if err != nil {
			return nil, err
		}
		systems = append(systems, started)
	}
	return systems, nil
}

// startRole runs this program in role. It listens on the first of addresses.
func (h *host) startRole(ctx context.Context, cores []string, role string, addresses []string) (processID int, err error) {
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	return h.startChild(ctx, cores, addresses[0], append([]string{executable, "-role", role, "-certificate", h.certificatePath}, addresses...)...)
}

func (h *host) startPeer(ctx context.Context, name string, instances []string) (peer system, err error) {
	peer = system{name: name, address: h.allocateAddress(), processIDs: []int{0}}
	switch name {
	case directName:
		peer = system{name: name, address: instances[0]}
	case relayRole, reverseProxyRole:
		peer.processIDs[0], err = h.startRole(ctx, h.proxyCores, name, append([]string{peer.address}, instances...))
	case haproxyName:
		peer.processIDs[0], err = h.startHAProxy(ctx, peer.address, instances)
	default:
		err = fmt.Errorf("-peers has %q, expected %s, %s, %s or %s", name, directName, relayRole, haproxyName, reverseProxyRole)
	}
	return peer, err
}

const haproxyConfig = `global
  maxconn 2000
  nbthread %d
defaults
  mode http
  http-reuse always
  timeout connect 1s
  timeout client 20m
  timeout server 20m
  timeout queue 100ms
frontend egress
  bind %s %s
  use_backend grpc if { req.hdr(content-type) -m beg application/grpc }
  use_backend %%[req.hdr(host),lower]
`

const haproxyTCPConfig = `global
  maxconn 2000
  nbthread %d
defaults
  mode tcp
  timeout connect 1s
  timeout client 20m
  timeout server 20m
frontend egress
  bind %s
  default_backend ` + localService + "\n"

func (h *host) buildHAProxyConfig(address string, instances []string) string {
	var config strings.Builder
	addBackend := func(name, serverOptions string) {
		fmt.Fprintln(&config, "backend", name)
		for index, instance := range instances {
			fmt.Fprintf(&config, "  server instance-%d %s %s\n", index, instance, serverOptions)
		}
	}
	if h.transport == transportTCP {
		fmt.Fprintf(&config, haproxyTCPConfig, len(h.proxyCores), address)
		addBackend(localService, "")
		return config.String()
	}
	bindOptions, serverOptions, grpcOptions := "", "", "proto h2"
	if h.transport == transportTLS {
		common := fmt.Sprintf("ssl crt %s ca-file %[1]s verify required", h.certificatePath)
		bindOptions, serverOptions = common+" alpn h2,http/1.1", common+" verifyhost "+serverName
		grpcOptions = serverOptions + " alpn h2"
	}
	if h.isOverloaded {
		limit := fmt.Sprint(" maxconn ", haproxyLimit)
		serverOptions, grpcOptions = serverOptions+limit, grpcOptions+limit
	}
	fmt.Fprintf(&config, haproxyConfig, len(h.proxyCores), address, bindOptions)
	addBackend("grpc", grpcOptions)
	for index := range serviceCount {
		addBackend(formatServiceName(index), serverOptions)
	}
	return config.String()
}

func (h *host) startHAProxy(ctx context.Context, address string, instances []string) (processID int, err error) {
	executable, err := exec.LookPath(haproxyName)
	if err != nil {
		if executable, err = exec.LookPath("/usr/sbin/haproxy"); err != nil {
			return 0, fmt.Errorf("%w: run `scripts/install-tools haproxy`", err)
		}
	}
	path := filepath.Join(h.directory, "haproxy.cfg")
	if err := os.WriteFile(path, []byte(h.buildHAProxyConfig(address, instances)), 0o600); err != nil {
		return 0, err
	}
	return h.startChild(ctx, h.proxyCores, address, executable, "-db", "-f", path)
}

// startSiteshift starts the first proxy of each site. They serve from saved snapshots.
func (h *host) startSiteshift(ctx context.Context, executable string, instances []string) (system, error) {
	directory, err := os.MkdirTemp(h.directory, "")
	if err != nil {
		return system{}, err
	}
	inv, inventoryPath := h.buildInventory(directory, instances), filepath.Join(directory, "inventory.yaml")
	h.applyTransport(inv)
	proxies := []inventory.Proxy{inv.Proxies[0], inv.Proxies[proxyCountPerSite]}
	err = writeDeployment(inventoryPath, inv, proxies)
	processIDs := make([]int, len(proxies))
	for index := len(proxies) - 1; index >= 0 && err == nil; index-- {
		processIDs[index], err = h.startChild(ctx, h.proxyCores, proxies[index].EgressAddress,
			executable, "serve", "proxy", "--inventory", inventoryPath, "--name", proxies[index].Name)
	}
	getAddress := func(service string) string {
		return cmp.Or(proxies[0].ServiceAddresses[service], proxies[0].EgressAddress)
	}
	return system{
		name: filepath.Base(executable), address: getAddress(localService), crossingAddress: getAddress(remoteService), processIDs: processIDs, isSiteshift: true,
	}, err
}
