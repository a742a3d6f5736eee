package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

// Direct stands for the direct estate where a load names a site.
const Direct domain.Site = "direct"

// DirectEstate is a second instance of each of north's services. These call each other and the primaries
// with no proxy or agent between.
type DirectEstate struct {
	// Target divides a load between north's ingress and the direct estate.
	Target   load.Target
	lab      *Lab
	services []processSpec
}

// FindServerAddress returns the address on which the server's own process listens. Its public one belongs to the agent.
func (p Process) FindServerAddress() string {
	config := engine.Config{Replica: inventory.Replica{Address: p.Address, DataDirectory: p.DataDirectory}}
	host := config.FindPrivateHost(p.PID)
	if host == nil {
		return p.Address
	}
	_, port, _ := net.SplitHostPort(p.Address)
	return net.JoinHostPort(*host, port)
}

// StartDirectEstate starts a DirectEstate, which works for as long as no primary changes.
func (l *Lab) StartDirectEstate(ctx context.Context) (*DirectEstate, error) {
	target, targetErr := l.GetLoadTarget()
	status, statusErr := l.GetStatus(ctx)
	if err := errors.Join(targetErr, statusErr); err != nil {
		return nil, err
	}
	storeURLs := map[string]string{}
	for _, resource := range l.listResources() {
		primary, found := status.FindPrimary(resource.Name)
		if !found {
			return nil, fmt.Errorf("resource %s has no primary", resource.Name)
		}
		storeURLs[resource.Name] = strings.Replace(primary.DirectURL, primary.Address, primary.FindServerAddress(), 1)
	}
	services, gatewayAddress := l.listDirectServices(storeURLs)
	target.IngressURLs = map[domain.Site]string{North: target.IngressURLs[North], Direct: "http://" + gatewayAddress}
	for database, urls := range target.DatabaseURLs {
		target.DatabaseURLs[database] = map[domain.Site]string{North: urls[North], Direct: storeURLs[database]}
	}
	direct := &DirectEstate{Target: target, lab: l, services: services}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, spec := range services {
		if err := l.spawnProcess(spec, nil, fail); err != nil {
			return nil, errors.Join(err, direct.StopServices())
		}
	}
	if err := l.waitForListeners(ctx, services...); err != nil {
		return nil, errors.Join(err, direct.StopServices())
	}
	return direct, nil
}

// listDirectServices derives each process from north's, so that both trace and are sized alike.
func (l *Lab) listDirectServices(storeURLs map[string]string) (services []processSpec, gatewayAddress string) {
	services = slices.DeleteFunc(l.listSpecs(RoleService), func(spec processSpec) bool { return spec.Site != North })
	configs, addresses := make([]estate.Config, len(services)), url.Values{}
	for index, spec := range services {
		config := estate.ParseEnvironment(spec.Environment)
		config.ListenAddress = netip.AddrPortFrom(netip.MustParseAddrPort(spec.Address).Addr(), directServicePort).String()
		addresses.Set(config.Service, config.ListenAddress)
		configs[index] = config
	}
	for index, config := range configs {
		config.Site, config.ProxyURL, config.ServiceAddresses, config.StoreURLs = string(Direct), "", addresses.Encode(), storeURLs
		spec := &services[index]
		spec.Name, spec.Address = strings.Replace(spec.Name, string(North), string(Direct), 1), config.ListenAddress
		spec.Environment = slices.Concat(spec.Environment, config.BuildEnvironment()) // The last value of a variable applies.
	}
	return services, addresses.Get(estate.GetIngressRoutes()["/"])
}

// StopServices kills the services.
func (d *DirectEstate) StopServices() (err error) {
	for _, spec := range d.services {
		err = errors.Join(err, signalMembers(d.lab.resolveTarget(spec, nil).tree, syscall.SIGKILL))
	}
	return err
}
