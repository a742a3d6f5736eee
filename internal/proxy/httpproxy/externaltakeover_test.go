package httpproxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestProxiesOfALostSiteThatStartBeforeItsControlNodesLeadToTheSurvivor(t *testing.T) {
	t.Parallel()
	f := newExternalFixture(t, 4)
	setExternalRoute(api.ExternalRoute{Owner: "north", Epoch: 1}, f.proxies[0], f.proxies[2])
	setExternalRoute(api.ExternalRoute{Owner: "ridge", Epoch: 3}, f.proxies[1], f.proxies[3])
	maintainLease := f.north.EnforceExternalLease()
	f.serveClients()
	early := f.sendLine(dialListener(t, f.listener), "early")
	go maintainLease(t.Context())
	require.Equal(t, "ridge", f.readSite(early))
}
