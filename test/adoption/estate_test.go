package adoption

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/test/labtest"
	"siteshift.example/siteshift/test/loopback"
)

// handBackScript gives each member a new scope, since the adopted primary has been replaced by then.
const handBackScript = `cd "$SITESHIFT_DATA_DIRECTORY/.."; . ./start.env; start_member ${SITESHIFT_DATA_DIRECTORY: -1} returned`

// migration is one batch of real software, and the clients that use it throughout.
type migration struct {
	*testing.T
	lab  *labtest.Lab
	inv  *inventory.Inventory
	load *labtest.CheckedLoad
	// orders is a PostgreSQL under Patroni, and locks a Redis under Sentinel.
	orders, locks *estate
	// ledger holds the MariaDB of each site.
	ledger           map[domain.Site]labtest.MariaDB
	storefrontClient *http.Client
	// runningClients maps each client of load that has not been stopped to the function that closes its connections, if any.
	runningClients map[string]func() error
}

func TestAnEstateIsAdoptedMovedRolledBackAndHandedBackUnderLoad(t *testing.T) {
	t.Parallel()
	m := startEstate(t)
	orders, locks := m.orders, m.locks
	balancerURL := formatURL("app", replacePort(orders.resource.Replicas[0].Address, balancerPort))
	sentinelAddresses := []string{locks.getSentinelAddress(0), locks.getSentinelAddress(1)}
	m.startPostgresClient("HAProxy before", balancerURL)
	m.startRedisClient("Sentinel before", locks.newFailoverClient(sentinelAddresses...))

	t.Log("the proxies take over the Sentinels' addresses, and serve the services")
	m.applyInventory()
	planPath := filepath.Join(t.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(planPath, []byte(`{"batches": [{"name": "shop", "members": ["storefront", "switch", "ledger", "orders", "locks"]}]}`), 0o600))
	m.runCommand("apply", planPath)
	for index, address := range sentinelAddresses {
		locks.stopSentinel(address)
		m.inv.Proxies[index].SentinelAddress = address
		m.applyInventory()
		locks.waitForSentinelAnswer(address, locks.resource.Replicas[0].Address)
	}
	m.requireWeight(0)
	m.startServiceClients()
	m.startPostgresClient("proxied PostgreSQL", formatURL("app", orders.getProxyAddress()))
	m.startRedisClient("proxied Redis", goredis.NewClient(&goredis.Options{Addr: locks.getProxyAddress(), Password: password, MaxRetries: -1, ReadTimeout: labtest.Timeout}))

	m.runCommand("adopt", "--batch", "shop", "--stop-patroni", "--wait-for-seeding")
	orders.runScript(patroniFunctions + "has_exited 0; has_exited 1")
	m.stopClient("HAProxy before")
	orders.waitUntilDirectClientsExpire()
	locks.waitUntilDirectClientsExpire()
	m.runCommand("onboard", "--batch", "shop")

	for _, weight := range []int{5, 20, 100} {
		orders.waitUntilHealthy()
		locks.waitUntilHealthy()
		m.requireOwner(lab.North)
		m.runCommand("batch", "advance", "shop", "--to", strconv.Itoa(weight))
		m.requireWeight(weight)
	}
	m.requireOwner(lab.Ridge)
	orders.waitUntilHealthy()
	locks.waitUntilHealthy()
	m.runCommand("batch", "rollback", "shop")
	m.requireWeight(0)
	m.requireOwner(lab.North)

	t.Log("Patroni and the Sentinels take their servers back")
	leader := orders.waitUntilHealthy()
	host, port, _ := net.SplitHostPort(orders.resource.Replicas[leader].Address)
	orders.runScript(patroniFunctions + "declare -p PATH BIN PGPASSWORD ${!HOST@} ${!PORT@} | grep -v HOST[A-Z] > start.env; declare -f start_member >> start.env")
	m.runCommand("detach", "orders", "--start-patroni", "--standby-upstream", fmt.Sprintf("host=%s port=%s user=replicator password=%s", host, port, password))
	orders.runScript(fmt.Sprint("LEADER=", leader) + patroniFunctions + "has_role $LEADER $LEADER Leader; wait_until is_only_server $LEADER")
	m.startPostgresClient("HAProxy after", balancerURL)
	m.stopClient("proxied PostgreSQL")
	redisPrimary := locks.waitUntilHealthy()
	m.runCommand("detach", "locks")
	for index, address := range sentinelAddresses {
		m.inv.Proxies[index].SentinelAddress = ""
		m.applyInventory()
		locks.startSentinel(address, redisPrimary)
	}
	m.startRedisClient("Sentinel after", locks.newFailoverClient(sentinelAddresses...))
	m.stopClient("Sentinel before")
	m.stopClient("proxied Redis")
	m.load.StopClients(slices.Collect(maps.Keys(m.runningClients))...)

	for _, name := range []string{"HAProxy before", "proxied PostgreSQL", "HAProxy after", "Sentinel before", "proxied Redis", "Sentinel after", "storefront", "switch"} {
		require.Empty(t, m.load.GetFailures(name), "failures of %s", name)
	}
	storedIDs := strings.Fields(orders.mustQuery(balancerURL, "SELECT string_agg(id::text, ' ') FROM entries"))
	m.load.RequireStored(t, parseUniqueIDs(t, storedIDs), "HAProxy before", "proxied PostgreSQL", "HAProxy after")
	storedIDs, err := locks.newFailoverClient(sentinelAddresses...).SMembers(t.Context(), "orders").Result()
	require.NoError(t, err)
	m.load.RequireStored(t, parseUniqueIDs(t, storedIDs), "Sentinel before", "proxied Redis", "Sentinel after")
	// The handoff of an external resource closes its connections, so only the acknowledged writes are checked.
	t.Log("failures of ledger:", m.load.GetFailures("ledger"))
	rows, err := m.ledger[lab.North].ReadOrders(t.Context())
	require.NoError(t, err)
	m.load.RequireStored(t, rows, "ledger")
}

// startEstate starts a lab and every server under its own manager. It describes the servers in an inventory that it does not apply.
func startEstate(t *testing.T) *migration {
	const switchPortOffset, ledgerPortOffset = 7, 8
	firstPort := claimPorts(t, 2*portsPerScenario)
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	inv, err := inventory.LoadDeployment(l.GetInventoryPath())
	require.NoError(t, err)
	// A saturated host delays either site at random, so the analysis judges only errors and outcomes.
	inv.Analysis.LatencyMargin, inv.Analysis.MaxLinkDelay, inv.Analysis.MaxLag = time.Minute, time.Minute, time.Minute
	addEstate := func(resource inventory.Resource, firstPort int) *estate {
		root := filepath.Join(l.GetDirectory(), "disks", "estate")
		addResource(inv, &resource, root, firstPort)
		return newEstate(t, l, inv, resource, root)
	}
	m := &migration{T: t, lab: l, inv: inv, load: labtest.NewCheckedLoad(t), runningClients: map[string]func() error{}}

	m.orders = addEstate(inventory.Resource{
		Name: "orders", Kind: domain.KindPostgres, PatroniAPI: &inventory.PatroniAPI{Port: patroniPort}, PatroniStartCommand: []string{"bash", "-ec", handBackScript},
	}, firstPort)
	m.orders.runScript(fmt.Sprint("LEADER=", m.orders.startPatroniCluster()) + patroniFunctions + "start_haproxy; wait_until is_only_server $LEADER")

	m.locks = addEstate(inventory.Resource{Name: "locks", Kind: domain.KindRedis, SentinelName: "shop", Settings: map[string]string{"requirepass": password}}, firstPort+portsPerScenario)
	m.locks.runScript(startRedisScript)
	for proxyIndex := range 2 {
		m.locks.startSentinel(m.locks.getSentinelAddress(proxyIndex), 0)
	}

	north, ridge, hookDirectory := labtest.StartMariaDBPair(t)
	m.ledger = map[domain.Site]labtest.MariaDB{lab.North: north, lab.Ridge: ridge}
	hook := inventory.Action{Command: []string{"sh", filepath.Join(hookDirectory, "mariadb-hook"), hookDirectory}}
	ledger := inventory.Service{Name: "ledger", Instances: map[domain.Site][]string{lab.North: {north.Address}, lab.Ridge: {ridge.Address}}}
	ledger.External = &inventory.External{Check: hook, Fence: hook, Confirm: hook, Promote: hook, Follow: hook, Unfence: hook, MaxHold: labtest.Timeout, Timeout: 30 * time.Second}
	cardSwitch := inventory.Service{Name: "switch", Instances: map[domain.Site][]string{lab.North: {startSwitch(t, lab.North)}, lab.Ridge: {startSwitch(t, lab.Ridge)}}}
	ledger.Protocol, cardSwitch.Protocol = inventory.ProtocolTCP, inventory.ProtocolTCP
	inv.Services = append(inv.Services, ledger, cardSwitch)
	inv.Proxies[0].ServiceAddresses = map[string]string{
		"switch": replacePort(inv.Proxies[0].EgressAddress, firstPort+switchPortOffset), "ledger": replacePort(inv.Proxies[0].EgressAddress, firstPort+ledgerPortOffset),
	}
	m.startStorefront()
	return m
}

// startStorefront starts an nginx with mutual TLS at each site, which answers with that site, the request's path and its verified caller.
func (m *migration) startStorefront() {
	authority := testserver.NewAuthority(m)
	server, proxy, customer := authority.IssueCertificate("nginx", "storefront"), authority.IssueCertificate("proxy", "storefront"), authority.IssueCertificate("customer")
	service := inventory.Service{Name: "storefront", Instances: map[domain.Site][]string{}}
	service.TLS = &inventory.InstanceTLS{CAFile: authority.CertificateFile, CertificateFile: proxy.CertificateFile, KeyFile: proxy.KeyFile}
	for _, site := range []domain.Site{lab.North, lab.Ridge} {
		service.Instances[site] = []string{labtest.StartNginx(m.T, fmt.Sprintf(`ssl; ssl_certificate %s; ssl_certificate_key %s; ssl_client_certificate %s; ssl_verify_client on;
			location / { return 200 "%s $uri $http_siteshift_caller"; }`, server.CertificateFile, server.KeyFile, authority.CertificateFile, site))}
	}
	m.inv.Services, m.inv.Ingress.Routes = append(m.inv.Services, service), map[string]string{"/": service.Name}
	m.inv.Proxies[0].IngressTLS = &inventory.ClientTLS{CertificateFile: proxy.CertificateFile, KeyFile: proxy.KeyFile, ClientCAFile: authority.CertificateFile}

	certificate, err := tls.LoadX509KeyPair(customer.CertificateFile, customer.KeyFile)
	require.NoError(m, err)
	authorityPEM, err := os.ReadFile(authority.CertificateFile)
	require.NoError(m, err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool(), ServerName: service.Name}
	config.RootCAs.AppendCertsFromPEM(authorityPEM)
	m.storefrontClient = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	m.Cleanup(m.storefrontClient.CloseIdleConnections)
}

// startSwitch starts a TCP server that answers each line with site and that line.
func startSwitch(t *testing.T, site domain.Site) (address string) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				for lines := bufio.NewScanner(connection); lines.Scan(); {
					fmt.Fprintln(connection, site, lines.Text())
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// callStorefront sends a request of the session called id, and returns the site that answered.
func (m *migration) callStorefront(ctx context.Context, id int64) (domain.Site, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s/items/%d", m.inv.Proxies[0].IngressAddress, id), nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("X-Session-Id", fmt.Sprint(id))
	response, err := m.storefrontClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	site, rest, _ := strings.Cut(string(body), " ")
	if err != nil || response.StatusCode != http.StatusOK || !strings.HasPrefix(rest, request.URL.Path+" Hash=") || !strings.HasSuffix(rest, ";Subject=CN=customer") {
		return "", fmt.Errorf("status %d with the body %q: %w", response.StatusCode, body, err)
	}
	return domain.Site(site), nil
}

// callSwitch sends id on a new connection, and returns the site that answered.
func (m *migration) callSwitch(ctx context.Context, id int64) (site domain.Site, err error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", m.inv.Proxies[0].ServiceAddresses["switch"])
	if err != nil {
		return "", err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	fmt.Fprintln(connection, id)
	var answeredID int64
	if _, err := fmt.Fscanln(bufio.NewReader(connection), &site, &answeredID); err != nil || answeredID != id {
		return "", fmt.Errorf("the answer has the id %d, expected %d: %w", answeredID, id, err)
	}
	return site, nil
}

func (m *migration) startClient(name string, closeConnections func() error, send labtest.SendFunc) {
	m.Helper()
	m.runningClients[name] = closeConnections
	m.load.StartClient(name, send)
	m.load.WaitForSuccesses(m, name)
}

// stopClient ends the client called name, and then closes its connections.
func (m *migration) stopClient(name string) {
	m.load.StopClients(name)
	require.NoError(m, m.runningClients[name]())
	delete(m.runningClients, name)
}

// startPostgresClient writes on one connection, which must survive every step.
func (m *migration) startPostgresClient(name, url string) {
	connection := labtest.ConnectPostgres(m, url)
	m.startClient(name, func() error { return connection.Close(m.Context()) }, func(ctx context.Context, id int64) error {
		_, err := connection.Exec(ctx, "INSERT INTO entries VALUES ($1)", id)
		return err
	})
}

// startRedisClient adds to a set, since a failover client repeats a command when a Sentinel names another primary.
func (m *migration) startRedisClient(name string, client *goredis.Client) {
	m.startClient(name, client.Close, func(ctx context.Context, id int64) error { return client.SAdd(ctx, "orders", id).Err() })
}

func (m *migration) startServiceClients() {
	for name, call := range map[string]func(context.Context, int64) (domain.Site, error){"storefront": m.callStorefront, "switch": m.callSwitch} {
		m.startClient(name, nil, func(ctx context.Context, id int64) error {
			_, err := call(ctx, id)
			return err
		})
	}
	m.startClient("ledger", nil, labtest.NewMariaDBWriter(m.T, m.inv.Proxies[0].ServiceAddresses["ledger"]))
}

// runCommand requires exit code 0, and then a new success of every running client.
func (m *migration) runCommand(arguments ...string) {
	m.Helper()
	startedAt := time.Now()
	m.lab.MustRunCommand(m, arguments...)
	m.Logf("%s took %s", strings.Join(arguments, " "), time.Since(startedAt).Round(time.Millisecond))
	m.load.WaitForSuccesses(m, slices.Collect(maps.Keys(m.runningClients))...)
}

func (m *migration) applyInventory() {
	m.Helper()
	content, err := yaml.Marshal(m.inv)
	require.NoError(m, err)
	path := filepath.Join(m.lab.GetDirectory(), "estate.yaml")
	require.NoError(m, os.WriteFile(path, content, 0o644))
	m.runCommand("inventory", "apply", path)
}

// requireWeight checks the site of 100 sessions, and that the switch answers from the sites that weight uses.
// It repeats a call, because a proxy spills over while a saturated host delays an instance.
func (m *migration) requireWeight(weight int) {
	m.Helper()
	waitForSite := func(call func(context.Context, int64) (domain.Site, error), id int64, isShifted bool) {
		labtest.WaitUntil(m, func() error {
			site, err := call(m.Context(), id)
			require.NoError(m, err)
			if (site == lab.Ridge) != isShifted {
				return fmt.Errorf("site %s answered the id %d at weight %d", site, id, weight)
			}
			return nil
		})
	}
	for id := range int64(100) {
		waitForSite(m.callStorefront, id, int(routing.HashSessionKey(fmt.Sprint(id))) < weight)
	}
	waitForSite(m.callSwitch, 0, weight > 0)
	waitForSite(m.callSwitch, 0, weight == 100)
}

func (m *migration) requireOwner(expected domain.Site) {
	m.Helper()
	labtest.WaitUntil(m, func() error {
		var status api.Status
		m.lab.MustRunCommand(m, "status", "--json").DecodeJSON(m, &status)
		owners := []domain.Site{m.orders.getStatus().Owner, m.locks.getStatus().Owner, status.ExternalResources[0].Owner}
		if !slices.Equal(owners, slices.Repeat([]domain.Site{expected}, len(owners))) {
			return fmt.Errorf("the owners of orders, locks and ledger are %v, expected %s", owners, expected)
		}
		return nil
	})
}

func parseUniqueIDs(t *testing.T, texts []string) map[int64]bool {
	ids := map[int64]bool{}
	for _, text := range texts {
		id, err := strconv.ParseInt(text, 10, 64)
		require.NoError(t, err)
		require.False(t, ids[id], "the id %d is stored twice", id)
		ids[id] = true
	}
	return ids
}
