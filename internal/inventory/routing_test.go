package inventory

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadWithRouting(t *testing.T, routing, serviceKey string) (*Inventory, error) {
	content := strings.Replace(readExample(t), "- name: checkout\n", "- name: checkout\n    "+serviceKey+"\n", 1) + "\nrouting: {" + routing + "}\n"
	inv, err := LoadDeployment(writeDeployment(t, t.TempDir(), content))
	return inv, err
}

func TestRoutingKeysAreRead(t *testing.T) {
	inv, err := loadWithRouting(t, "affinity: off", `dns: {north: ["checkout.internal:80", _http._tcp.checkout.internal]}`)
	require.NoError(t, err)
	require.Equal(t, AffinityOff, inv.Routing.Affinity)
	require.Len(t, inv.Services[0].DNS["north"], 2)
}

func TestInvalidRoutingKeyIsNamed(t *testing.T) {
	for expected, test := range map[string]struct{ routing, serviceKey string }{
		`routing.affinity: is "on"`:                      {routing: "affinity: on"},
		`routing.dns_interval: is "1ms"`:                 {routing: "dns_interval: 1ms"},
		`routing.dns_servers.north: is "10.1.0.2"`:       {routing: "dns_servers: {north: 10.1.0.2}"},
		`services[0].dns.north[0]: is "checkout.local"`:  {serviceKey: "dns: {north: [checkout.local]}"},
		`services[0].safe_operations[0]: is "/orders/*"`: {serviceKey: "safe_operations: [/orders/*]"},
		`services[0].trial_percent: is "101"`:            {serviceKey: "trial_percent: 101"},
		`services[0].close_streams: is "yes"`:            {serviceKey: "close_streams: yes"},
		`services[0].protocol: is "udp"`:                 {serviceKey: "protocol: udp"},
		`expected none for protocol http`:                {serviceKey: "proxy_address: 127.0.0.1:9"},
		`whose protocol is tcp, expected http`:           {serviceKey: "protocol: tcp"},
		`services[0].critical_operations[0]: is "*"`:     {serviceKey: `critical_operations: ["*"]`},
		`services[0].external: needs protocol tcp`:       {serviceKey: "external: {max_hold: 2s}"},
		`services[0].external.check: needs either`:       {serviceKey: "external: {max_hold: 2s}"},
		`services[0].tls: has no value`:                  {serviceKey: "tls:"},
		`services[0].tls: needs both`:                    {serviceKey: "tls: {key_file: a.key}"},
		`services[0].host_names[0]: is "*.example"`:      {serviceKey: `host_names: ["*.example"]`},
		`services[0].host_names[1]: is "A.example"`:      {serviceKey: "host_names: [a.example, A.example]"},
	} {
		_, err := loadWithRouting(t, test.routing, test.serviceKey)
		require.ErrorContains(t, err, expected)
	}
}
