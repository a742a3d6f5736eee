package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// DefaultTrialPercent keeps the trial calls, which pay one RTT for each store call, above a route's p99.
	DefaultTrialPercent = 0.4
	// maxTrialPercent leaves calls at the source site to compare with.
	maxTrialPercent = 50
	minTrialPercent = 0.01
	minDNSInterval  = time.Second
)

// AllOperations is the entry of ServiceRouting.CriticalOperations that matches every call.
const AllOperations = "all"

// AffinityMode selects the affinity rules that proxies follow.
type AffinityMode string

// The affinity modes.
const (
	// AffinityLive corrects the plan's rules from recent traffic. It is the default.
	AffinityLive AffinityMode = "live"
	// AffinityPlan follows the plan's rules unchanged.
	AffinityPlan AffinityMode = "plan"
	// AffinityOff steers every call by weight, which gives every operation its full share at the
	// target. It is not the default because each sequential store call of a shifted operation then
	// costs one RTT. Use it to measure that cost; see journal/steering-and-affinity.md.
	AffinityOff AffinityMode = "off"
)

// StreamPolicy says when a proxy closes an open stream that would now be steered to the other site.
type StreamPolicy string

// The stream policies.
const (
	// CloseOnRollback closes the streams at the target site. It is the default.
	CloseOnRollback StreamPolicy = "on_rollback"
	CloseAlways     StreamPolicy = "always"
	CloseNever      StreamPolicy = "never"
)

// Routing configures HTTP routing for all services.
type Routing struct {
	Affinity AffinityMode `yaml:"affinity,omitempty"`
	// DisableHandoffHold lets pinned calls start during a handoff, which spares each proxy one
	// connection to each gate. It is off because those calls then finish across the link. Turn it on
	// to measure that cost; see journal/steering-and-affinity.md.
	DisableHandoffHold bool `yaml:"disable_handoff_hold,omitempty"`
	// StreamDrainTimeout is the longest time between a routing change and the closing of a stream.
	// The default is 20 seconds.
	StreamDrainTimeout time.Duration `yaml:"stream_drain_timeout,omitempty"`
	// DNSServers maps a site to the host:port that resolves Service.DNS. The default is the resolver
	// of the control node's host.
	DNSServers map[domain.Site]string `yaml:"dns_servers,omitempty"`
	// DNSInterval separates two lookups of a name. The default is 5 seconds.
	DNSInterval time.Duration `yaml:"dns_interval,omitempty"`
}

// ServiceRouting configures the routing of one service.
type ServiceRouting struct {
	// DNS lists the names whose records are instances at each site: a host:port for A and AAAA
	// records, or a name that starts with an underscore for SRV records.
	DNS map[domain.Site][]string `yaml:"dns,omitempty"`
	// SafeOperations have no side effect, so their pinned calls may be mirrored to the target site.
	SafeOperations []string `yaml:"safe_operations,omitempty"`
	// CriticalOperations are shed last under overload, as are the calls that they cause. AllOperations matches every call.
	CriticalOperations []string `yaml:"critical_operations,omitempty"`
	// DisableOverloadControl sends every call to the service at once, so that no trial of a limit delays any. It is off because
	// an overload then takes the goodput to zero. Turn it on for a service that sheds load itself; see journal/bugs/H120-http-overload.md.
	DisableOverloadControl bool `yaml:"disable_overload_control,omitempty"`
	// TrialPercent replaces Analysis.TrialPercent for the pinned operations of this service.
	TrialPercent float64      `yaml:"trial_percent,omitempty"`
	CloseStreams StreamPolicy `yaml:"close_streams,omitempty"`
	Protocol     Protocol     `yaml:"protocol,omitempty"`
	// ProxyAddress is the listener of a service that is not HTTP on every proxy that does not name one.
	ProxyAddress string    `yaml:"proxy_address,omitempty"`
	External     *External `yaml:"external,omitempty"`
	// HostNames are further names by which clients call the service.
	HostNames []string     `yaml:"host_names,omitempty"`
	TLS       *InstanceTLS `yaml:"tls,omitempty"`
}

var (
	operationPattern = regexp.MustCompile(`^[A-Z]+ (/(\{\w+\}|[^/{}*\s]*))+$`)
	srvNamePattern   = regexp.MustCompile(`^_[A-Za-z0-9_.-]{1,252}$`)
)

// IsSRVName reports whether an entry of ServiceRouting.DNS names SRV records.
func IsSRVName(name string) bool { return srvNamePattern.MatchString(name) }

// CheckInstanceAddress returns an error unless other hosts can connect to address.
func CheckInstanceAddress(address string) error {
	if v := (validator{}); !v.checkAddress("", address) || isWildcard(address) {
		return fmt.Errorf("address is %.300q, expected host:port with a port from 1 to 65535 and a host that proxies can connect to", address)
	}
	return nil
}

// FindService returns the service called name.
func (inv *Inventory) FindService(name string) (Service, bool) {
	return findFirst(inv.Services, func(service Service) bool { return service.Name == name })
}

func (v *validator) checkRouting() {
	routing := v.inv.Routing
	v.checkValue("routing.affinity", string(routing.Affinity),
		slices.Contains([]AffinityMode{"", AffinityLive, AffinityPlan, AffinityOff}, routing.Affinity), "live, plan or off")
	v.checkValue("routing.stream_drain_timeout", routing.StreamDrainTimeout.String(), routing.StreamDrainTimeout >= 0, "a positive duration")
	v.checkValue("routing.dns_interval", routing.DNSInterval.String(), routing.DNSInterval == 0 || routing.DNSInterval >= minDNSInterval, "at least 1s")
	for _, site := range slices.Sorted(maps.Keys(routing.DNSServers)) {
		v.checkSite("routing.dns_servers", site)
		v.checkAddress("routing.dns_servers."+string(site), routing.DNSServers[site])
	}
	for index, service := range v.inv.Services {
		v.checkServiceRouting(fmt.Sprintf("services[%d]", index), service.ServiceRouting)
	}
	v.checkServiceTLS()
}

func (v *validator) checkServiceRouting(field string, routing ServiceRouting) {
	for _, site := range slices.Sorted(maps.Keys(routing.DNS)) {
		v.checkSite(field+".dns", site)
		for index, name := range routing.DNS[site] {
			v.checkValue(fmt.Sprintf("%s.dns.%s[%d]", field, site, index), name,
				IsSRVName(name) || CheckInstanceAddress(name) == nil, "host:port, or an SRV name such as _http._tcp.example.internal")
		}
	}
	for index, operation := range routing.SafeOperations {
		v.checkValue(fmt.Sprintf("%s.safe_operations[%d]", field, index), operation,
			operationPattern.MatchString(operation), `a method and a route template, such as "GET /orders/{id}"`)
	}
	for index, operation := range routing.CriticalOperations {
		v.checkValue(fmt.Sprintf("%s.critical_operations[%d]", field, index), operation,
			operation == AllOperations || operationPattern.MatchString(operation), `a method and a route template, such as "POST /checkout/{id}", or "all"`)
	}
	v.checkTrialPercent(field+".trial_percent", routing.TrialPercent)
	v.checkValue(field+".close_streams", string(routing.CloseStreams),
		slices.Contains([]StreamPolicy{"", CloseOnRollback, CloseAlways, CloseNever}, routing.CloseStreams), "on_rollback, always or never")
}

func (v *validator) checkTrialPercent(field string, percent float64) {
	isValid := percent == 0 || percent >= minTrialPercent && percent <= maxTrialPercent
	v.checkValue(field, strconv.FormatFloat(percent, 'g', -1, 64), isValid, "0.01 to 50")
}

// GetTrialPercent returns the share of requests in which a trial runs the pinned calls of service at the target site.
func (inv *Inventory) GetTrialPercent(service Service) float64 {
	return cmp.Or(service.TrialPercent, inv.Analysis.TrialPercent, DefaultTrialPercent)
}
