package enrolment_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// cluster runs the credential procedures of one control node at each site, and has one agent and four proxies
// without a credential at ridge.
type cluster struct {
	*testing.T
	inv   *inventory.Inventory
	nodes map[string]*identity.Identity
}

func startCluster(t *testing.T, certificateLifetime time.Duration) *cluster {
	t.Parallel()
	c := &cluster{T: t, nodes: map[string]*identity.Identity{}, inv: &inventory.Inventory{
		SourceSite: "north", TargetSite: "ridge", Agents: []inventory.Agent{{Node: inventory.Node{Name: "agent", Site: "ridge"}}},
		Security: inventory.Security{CredentialsDirectory: t.TempDir(), CertificateLifetime: certificateLifetime},
	}}
	listeners := map[string]net.Listener{}
	for _, site := range []domain.Site{"north", "ridge"} {
		listener, err := loopback.Listen()
		require.NoError(t, err)
		listeners[string(site)] = listener
		c.inv.Controls = append(c.inv.Controls,
			inventory.Control{Node: inventory.Node{Name: string(site), Site: site}, API: inventory.Endpoint{Address: listener.Addr().String()}})
	}
	_, _, err := enrolment.InitializeCluster(c.inv, "north")
	require.NoError(t, err)
	// Serve does not wait for its handlers, which write to the directory.
	var handlers sync.RWMutex
	t.Cleanup(handlers.Lock)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	subjects := c.inv.ListSubjects()
	for _, name := range []string{"proxy-1", "proxy-2", "proxy-3", "proxy-4"} {
		c.inv.Proxies = append(c.inv.Proxies, inventory.Proxy{Node: inventory.Node{Name: name, Site: "ridge"}})
	}
	for _, subject := range subjects {
		self, err := enrolment.OpenNode(t.Context(), c.inv, subject.Name)
		require.NoError(t, err)
		c.nodes[subject.Name] = self
		tasks.Go(func() { enrolment.Maintain(t.Context(), c.inv, self) })
		if control, found := c.inv.FindControl(subject.Name); found {
			mux := http.NewServeMux()
			enrolment.RegisterProcedures(mux, inventory.NewLive(c.inv), control, self)
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if handlers.TryRLock() {
					defer handlers.RUnlock()
					mux.ServeHTTP(writer, request)
				}
			})
			tasks.Go(func() { assert.NoError(t, rpc.Serve(t.Context(), listeners[control.Name], self, handler)) })
		}
	}
	return c
}

func (c *cluster) openAdmin() *rpc.Client {
	admin, err := enrolment.Open(c.Context(), c.inv.GetCredentialDirectory(enrolment.FirstAdminName))
	require.NoError(c, err)
	client := rpc.NewClient(admin)
	c.Cleanup(client.Close)
	return client
}

func (c *cluster) redeemToken(token string) (*identity.Identity, error) {
	directory := c.TempDir() + "/credential"
	require.NoError(c, os.WriteFile(enrolment.GetTokenPath(directory), []byte(token), 0o600))
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	return enrolment.Open(ctx, directory)
}

func TestTokenWorksOnceAndOnlyInItsCluster(t *testing.T) {
	c := startCluster(t, 0)
	require.NoFileExists(t, enrolment.GetTokenPath(c.inv.GetCredentialDirectory("agent")))
	_, _, err := enrolment.InitializeCluster(c.inv, "north")
	require.ErrorContains(t, err, "already holds a credential")
	admin, ridgeAddress := c.openAdmin(), c.inv.Controls[1].API.Address
	issueToken := func(request rpc.IssueTokenRequest) (*rpc.IssuedToken, error) {
		return rpc.IssueToken.Call(t.Context(), admin, ridgeAddress, &request)
	}
	_, err = issueToken(rpc.IssueTokenRequest{Subject: identity.Subject{Name: "agent", Role: identity.RoleAdmin}, Lifetime: time.Hour})
	require.ErrorContains(t, err, `the inventory lists agent "agent"`)
	_, err = issueToken(rpc.IssueTokenRequest{Subject: identity.Subject{Name: "bob"}, Lifetime: time.Hour})
	require.ErrorContains(t, err, `role is ""`)

	issued, err := issueToken(rpc.IssueTokenRequest{Subject: identity.Subject{Name: "bob", Role: identity.RoleViewer}, Lifetime: time.Hour})
	require.NoError(t, err)
	foreign, err := identity.DecodeToken(issued.Token)
	require.NoError(t, err)
	foreign.Addresses = []string{startForeignControl(t)}
	_, err = c.redeemToken(foreign.Encode())
	require.ErrorContains(t, err, "belongs to another cluster")

	viewer, err := c.redeemToken(issued.Token)
	require.NoError(t, err)
	require.Equal(t, identity.Subject{Role: identity.RoleViewer, Name: "bob"}, viewer.GetSelf().Subject)
	require.Empty(t, viewer.ShareWith(identity.RoleControl).AuthorityKeys)
	_, err = c.redeemToken(issued.Token)
	require.ErrorContains(t, err, "was already used")

	expired, err := issueToken(rpc.IssueTokenRequest{Subject: identity.Subject{Name: "agent"}, Lifetime: time.Nanosecond})
	require.NoError(t, err)
	_, err = c.redeemToken(expired.Token)
	require.ErrorContains(t, err, "may be expired")
}

func TestInterruptedEnrolmentDoesNotUseTheTokenUp(t *testing.T) {
	c := startCluster(t, 0)
	directory := c.inv.GetCredentialDirectory("admin")
	obstacle := filepath.Join(directory, identity.AuthoritiesFile)
	require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "entry"), 0o700))
	_, err := enrolment.Open(t.Context(), directory)
	require.ErrorContains(t, err, obstacle)
	require.NoError(t, os.RemoveAll(obstacle))
	_, err = enrolment.Open(t.Context(), directory)
	require.NoError(t, err)
}

func startForeignControl(t *testing.T) (address string) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	untrustedNode := identitytest.InstallUntrustedNode(t, t.TempDir())
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { assert.NoError(t, rpc.Serve(t.Context(), listener, untrustedNode, http.NewServeMux())) })
	return listener.Addr().String()
}

func TestEveryNodeRenewsItsKeyByItself(t *testing.T) {
	c := startCluster(t, 3*time.Second)
	for name, node := range c.nodes {
		require.Eventually(t, func() bool { return node.GetSelf().Generation >= 3 }, waitTimeout, pollInterval, name)
		stored, err := identity.Load(c.inv.GetCredentialDirectory(name))
		require.NoError(t, err)
		require.GreaterOrEqual(t, stored.GetSelf().Generation, uint64(3))
	}
}

func TestRevocationAndANewAuthorityReachTheOtherSite(t *testing.T) {
	c := startCluster(t, 0)
	admin, northAddress, agent := c.openAdmin(), c.inv.Controls[0].API.Address, c.nodes["agent"]
	_, err := rpc.RotateAuthority.Call(t.Context(), admin, northAddress, &rpc.TrustChangeRequest{})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(c.nodes["north"].GetTrust().ListOutdatedCredentials()) == 1 }, waitTimeout, pollInterval)
	require.Equal(t, 2, agent.GetSelf().AuthorityNumber)
	require.Empty(t, agent.ShareWith(identity.RoleControl).AuthorityKeys)
	_, err = rpc.RetireAuthorities.Call(t.Context(), admin, northAddress, &rpc.TrustChangeRequest{})
	require.ErrorContains(t, err, `admin "admin"`)

	require.NoError(t, c.nodes["north"].RevokeCredentials(enrolment.FirstAdminName, identity.NewChange("test", "")))
	require.Eventually(t, func() bool { return len(agent.GetTrust().ListOutdatedCredentials()) == 0 }, waitTimeout, pollInterval)
	_, err = rpc.PollTrust.Call(t.Context(), admin, c.inv.Controls[1].API.Address, &rpc.PollTrustRequest{})
	require.Error(t, err)
}

func TestNodeStartsWithItsCredentialAlthoughATokenIsUnusable(t *testing.T) {
	c := startCluster(t, 0)
	directory := c.inv.GetCredentialDirectory("agent")
	require.NoError(t, os.WriteFile(enrolment.GetTokenPath(directory), []byte("not a token"), 0o600))
	_, err := enrolment.OpenNode(t.Context(), c.inv, "agent")
	require.NoError(t, err)

	renamed := *c.inv
	renamed.Agents, renamed.Proxies = nil, []inventory.Proxy{{Node: c.inv.Agents[0].Node}, {Node: inventory.Node{Name: "proxy"}}}
	_, err = enrolment.OpenNode(t.Context(), &renamed, "agent")
	require.ErrorContains(t, err, `expected proxy "agent"`)
	_, err = enrolment.OpenNode(t.Context(), &renamed, "proxy")
	require.ErrorContains(t, err, "siteshift credential issue")
}

func TestRevocationIsSavedOnceTheDiskWorksAgain(t *testing.T) {
	c := startCluster(t, 0)
	token, err := c.nodes["north"].IssueToken(identity.Subject{Name: "bob", Role: identity.RoleViewer}, nil, time.Hour, identity.NewChange("admin", ""))
	require.NoError(t, err)
	holder, err := identity.New(token.Bundle)
	require.NoError(t, err)
	isRevoked := func(node *identity.Identity) bool {
		return !node.GetTrust().Credentials[holder.GetSelf().CredentialID].Revoked.IsZero()
	}
	directory := c.inv.GetCredentialDirectory("agent")
	require.NoError(t, os.Rename(directory, directory+".unavailable"))
	require.NoError(t, c.nodes["north"].RevokeCredentials("bob", identity.NewChange("admin", "")))
	require.Eventually(t, func() bool { return isRevoked(c.nodes["agent"]) }, waitTimeout, pollInterval)
	require.NoError(t, os.Rename(directory+".unavailable", directory))
	require.Eventually(t, func() bool {
		restarted, err := identity.Load(directory)
		return err == nil && isRevoked(restarted)
	}, waitTimeout, pollInterval)
}
