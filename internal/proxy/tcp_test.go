package proxy_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
)

func TestATCPServiceHasItsOwnListenerThatASuccessorInherits(t *testing.T) {
	d := newDeployment(t)
	address := strings.Replace(d.inv.Proxies[0].EgressAddress, ":7002", ":7004", 1)
	d.inv.Services[0].Protocol, d.inv.Proxies[0].ServiceAddresses = inventory.ProtocolTCP, map[string]string{"orders": address}
	d.startControl(newSnapshot(100))
	d.startProxy("ridge")
	stopPredecessor, transport := d.startProxy("north"), &http.Transport{DisableKeepAlives: true}
	require.Equal(t, "ridge", postOrder(t, transport, address))
	d.startProxy("north")
	stopPredecessor()
	require.Equal(t, "ridge", postOrder(t, transport, address))
}
