package httpproxy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestAProxyProbesAtMostTwelvePeers(t *testing.T) {
	for _, peerCount := range []int{0, 1, 4, 5, 12, 13, 19, 500} {
		inv := &inventory.Inventory{SourceSite: "north", TargetSite: "ridge"}
		for index, site := range append([]domain.Site{"north"}, slices.Repeat([]domain.Site{"ridge"}, peerCount)...) {
			name := fmt.Sprint("proxy-", index)
			inv.Proxies = append(inv.Proxies, inventory.Proxy{Node: inventory.Node{Name: name, Site: site}, Peer: inventory.Endpoint{Address: name}})
		}
		proxy := New(inv, inv.Proxies[0], routing.NewTable(inv, "north"), nil)
		require.Len(t, slices.Concat(proxy.configuration.Load().peers...), min(peerCount, 12), "peerCount is %d", peerCount)
		proxy.Close()
	}
}
