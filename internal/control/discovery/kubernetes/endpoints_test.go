package kubernetes

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/apimachinery/pkg/util/yaml"

	"siteshift.example/siteshift/internal/inventory"
)

func TestOnlyUsableEndpointsAreSelected(t *testing.T) {
	const (
		onePort     = "addressType: IPv4, ports: [{port: 80}]"
		twoPorts    = "[{addressType: IPv4, ports: [{name: http, port: 80}, {name: admin, port: 81}], endpoints: [{addresses: [a]}]}]"
		noPort      = "[{addressType: IPv4, endpoints: [{addresses: [a]}]}]"
		terminating = "{addresses: [t], conditions: {ready: false, serving: true, terminating: true}}"
		unready     = "{addresses: [u], conditions: {ready: false}}, {addresses: [published], conditions: {ready: true, serving: false}}"
	)
	for name, test := range map[string]struct{ slices, port, expected string }{
		"ready":              {"[{" + onePort + ", endpoints: [{addresses: [a]}, " + terminating + ", " + unready + "]}]", "", "a:80"},
		"only terminating":   {"[{" + onePort + ", endpoints: [" + terminating + ", " + unready + "]}]", "", "t:80"},
		"in two slices":      {"[{" + onePort + ", endpoints: [{addresses: [a]}]}, {" + onePort + ", endpoints: [{addresses: [b]}, {addresses: [a]}]}]", "", "a:80 b:80"},
		"dual stack":         {"[{" + onePort + ", endpoints: [{addresses: [a]}]}, {addressType: IPv6, ports: [{port: 80}], endpoints: [{addresses: ['fd::1']}]}]", "", "a:80"},
		"IPv6 and UDP":       {"[{addressType: IPv6, ports: [{name: tcp, port: 80}, {name: udp, port: 53, protocol: UDP}], endpoints: [{addresses: ['fd::1']}]}]", "", "[fd::1]:80"},
		"no pod":             {"[{addressType: IPv4}]", "http", ""},
		"no port, by number": {noPort, "80", "a:80"},
		"no port, by name":   {noPort, "http", "no TCP port has the name or the target port http; named ports: none"},
		"no port":            {noPort, "", "the Service declares no TCP port; give the port's number at the pods"},
		"port by name":       {twoPorts, "admin", "a:81"},
		"port by number":     {twoPorts, "80", "a:80"},
		"ambiguous port":     {twoPorts, "", "the Service has several ports; select one of admin, http"},
		"unknown port":       {twoPorts, "web", "no TCP port has the name or the target port web; named ports: admin, http"},
		"unknown Service":    {"[]", "", "the cluster has no EndpointSlice of this Service"},
	} {
		var decoded []*discoveryv1.EndpointSlice
		require.NoError(t, yaml.Unmarshal([]byte(test.slices), &decoded), name)
		actual := selectEndpoints(slices.Values(decoded), test.port)
		require.Equal(t, test.expected, strings.Join(actual.Addresses, " ")+actual.Problem, name)
		require.Equal(t, name == "only terminating", actual.IsTerminating, name)
	}
}

func TestEachProblemOfAKubeconfigIsNamed(t *testing.T) {
	const valid = "clusters: [{name: c, cluster: {server: 'https://127.0.0.1:1'}}]\r\ncontexts: [{name: ridge, context: {cluster: c}}]\r\n"
	cluster := inventory.KubernetesCluster{Name: "main", Kubeconfig: filepath.Join(t.TempDir(), "kubeconfig")}
	require.ErrorIs(t, CheckKubeconfig(cluster), os.ErrNotExist)
	for _, test := range []struct{ content, context, expected string }{
		{"\ufeff" + valid, "ridge", ""},
		{valid, "", "selects no cluster"},
		{valid, "north", "north"},
		{"", "", "selects no cluster"},
		{"clusters: 7", "", "cannot unmarshal"},
		{strings.Replace(valid, "server:", "certificate-authority: absent.pem, server:", 1), "ridge", "absent.pem"},
	} {
		require.NoError(t, os.WriteFile(cluster.Kubeconfig, []byte(test.content), 0o600))
		if cluster.Context = test.context; test.expected == "" {
			require.NoError(t, CheckKubeconfig(cluster))
		} else {
			require.ErrorContains(t, CheckKubeconfig(cluster), test.expected)
		}
	}
}
