package notify

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/audit"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// fixture runs the rounds of a Dispatcher manually, against a real store and one server for all webhooks.
type fixture struct {
	*testing.T
	sources     Sources
	dispatcher  *Dispatcher
	now         time.Time
	credentials []api.AuditEntry

	mutex sync.Mutex
	// received holds the accepted IDs or texts, and remainingCounts the requests until the first failure, by URL path.
	received        map[string][]string
	remainingCounts map[string]int
}

func startFixture(t *testing.T, maxByteCount int64) *fixture {
	t.Parallel()
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	f := &fixture{T: t, now: time.Now(), received: map[string][]string{}, remainingCounts: map[string]int{}}
	server := httptest.NewServer(http.HandlerFunc(f.serveWebhook))
	t.Cleanup(server.Close)
	urlFile := filepath.Join(t.TempDir(), "url")
	require.NoError(t, os.WriteFile(urlFile, []byte(server.URL+"/web\r\n"), 0o600))
	inv := &inventory.Inventory{
		Controls:  []inventory.Control{{Node: inventory.Node{Name: "control", Site: "north", StateDirectory: t.TempDir()}, PeerAddress: addresses.GetAddress(2, 20001)}},
		Resources: []inventory.Resource{{Name: "orders", GraphNodes: []string{"orders/main"}}, {Name: "carts"}},
		Planning:  inventory.Planning{Owners: map[string][]string{"payments": {"orders/main"}, "web": {"checkout"}}},
		Teams:     []inventory.Team{{Name: "payments", Webhook: inventory.Webhook{URL: server.URL + "/payments"}}, {Name: "web", Webhook: inventory.Webhook{URLFile: urlFile}}},
		Security:  inventory.Security{AuditWebhook: inventory.Webhook{URL: server.URL + "/audit"}},
	}
	member, err := store.Open(t.Context(), inv, identitytest.ForNode(t, inv, "control"), "control")
	require.NoError(t, err)
	t.Cleanup(member.Close)
	plan := &domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"checkout", "orders", "carts"}}, {Name: "accounts", Members: []string{"login"}}}}
	f.sources = Sources{Site: "north", Inventory: inv, Plan: plan, ListCredentialEntries: func() []api.AuditEntry { return f.credentials }}
	f.sources.HasOperation = func(commandID string) bool { return commandID == "executed" }
	f.dispatcher = &Dispatcher{Log: audit.Log{Store: member.Client(), MaxByteCount: maxByteCount}, GetSources: func() Sources { return f.sources }}
	return f
}

func (f *fixture) serveWebhook(writer http.ResponseWriter, request *http.Request) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	path := request.URL.Path
	if count, isLimited := f.remainingCounts[path]; isLimited {
		if f.remainingCounts[path] = max(count-1, 0); count == 0 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
	}
	var message struct {
		Text    string
		Entries []api.AuditEntry
	}
	assert.NoError(f, json.NewDecoder(request.Body).Decode(&message))
	if message.Text != "" {
		f.received[path] = append(f.received[path], message.Text)
	}
	for _, entry := range message.Entries {
		f.received[path] = append(f.received[path], entry.ID)
	}
}

func (f *fixture) runRound() {
	var deliveries sync.WaitGroup
	f.now = f.now.Add(maxRetryDelay)
	f.dispatcher.startDeliveries(f.Context(), &deliveries, f.now)
	deliveries.Wait()
}

func (f *fixture) replaceLeader() {
	f.dispatcher = &Dispatcher{Log: f.dispatcher.Log, GetSources: f.dispatcher.GetSources}
}

func (f *fixture) appendEntries(entries ...api.AuditEntry) {
	for _, entry := range entries {
		if entry.Actor = "alice"; entry.Time.IsZero() {
			entry.Time = time.Now()
		}
		require.NoError(f, f.dispatcher.Log.AppendEntry(f.Context(), entry))
	}
}

// takeReceived returns and clears what the webhook at path has accepted.
func (f *fixture) takeReceived(path string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer delete(f.received, path)
	return f.received[path]
}

func (f *fixture) setFailures(remainingCounts map[string]int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.remainingCounts = remainingCounts
}

func TestTeamHearsOnceOfWhatItOwnsFromTheSiteWhereItHappened(t *testing.T) {
	f := startFixture(t, audit.DefaultMaxByteCount)
	f.appendEntries(api.AuditEntry{Notice: api.NoticeStep, Batch: "shop", Message: "before the webhook", Time: time.Now().Add(-2 * maxCursorDelay)})
	f.runRound()
	f.appendEntries(
		api.AuditEntry{Notice: api.NoticeStep, Site: "north", Batch: "shop", Message: "step", Attribution: api.Attribution{Reason: "<!channel>"}},
		api.AuditEntry{Notice: api.NoticeStep, Site: "ridge", Batch: "shop", Message: "mirrored"},
		api.AuditEntry{Notice: api.NoticeStep, Site: "north", Batch: "accounts", Message: "of another batch"},
		api.AuditEntry{Batch: "shop", Message: "a detail"},
		api.AuditEntry{Notice: api.NoticeStep, Batch: "shop", CommandID: "executed", Message: "a local rollback that the home site has"},
		api.AuditEntry{Notice: api.NoticeFailover, Site: "north", Resource: "orders", Message: "elected"},
		api.AuditEntry{Notice: api.NoticeFailover, Site: "north", Resource: "carts", Message: "elected"},
	)
	const step, orders, carts = "siteshift, batch shop: step (by alice: &lt;!channel&gt;)", "siteshift, resource orders: elected (by alice)", "siteshift, resource carts: elected (by alice)"
	f.setFailures(map[string]int{"/payments": 1})
	f.runRound()
	require.Equal(t, []string{step, carts}, f.takeReceived("/web"))
	require.NotZero(t, f.dispatcher.MeasureFailures()["payments"])
	f.setFailures(nil)
	f.runRound()
	require.Zero(t, f.dispatcher.MeasureFailures()["payments"])
	f.replaceLeader()
	f.runRound()
	require.Equal(t, []string{step, orders, carts}, f.takeReceived("/payments"))
	require.Empty(t, f.takeReceived("/web"))
}

func TestAuditWebhookGetsEveryEntryInOrderThroughFailuresAndNewLeaders(t *testing.T) {
	f := startFixture(t, audit.DefaultMaxByteCount)
	var expected []string
	for index := range 30 {
		expected = append(expected, fmt.Sprint(index))
		f.appendEntries(api.AuditEntry{ID: expected[index], Analysis: &api.Analysis{Basis: strings.Repeat("x", 200<<10)}})
		if f.setFailures(map[string]int{"/audit": index / 20}); index%4 == 0 {
			f.replaceLeader()
		}
		f.runRound()
	}
	require.Equal(t, expected, f.takeReceived("/audit"))

	f.setFailures(nil)
	for _, test := range []struct {
		second   int64
		expected []string
	}{{10, []string{"10"}}, {20, []string{"20"}}, {15, []string{"10", "20", "15"}}} {
		f.credentials = append(f.credentials, api.AuditEntry{ID: fmt.Sprint(test.second), Time: time.Unix(test.second, 0)})
		f.runRound()
		f.replaceLeader()
		f.runRound()
		require.Equal(t, test.expected, f.takeReceived("/audit"))
	}
}

func TestAuditWebhookIsToldOfEntriesThatTheLogHasDropped(t *testing.T) {
	f := startFixture(t, 1<<10)
	f.runRound()
	for index := range 4 {
		f.appendEntries(api.AuditEntry{ID: fmt.Sprint(index), Message: strings.Repeat("x", 350)})
	}
	f.runRound()
	require.Equal(t, []string{"gap-north-0", "2", "3"}, f.takeReceived("/audit"))
}

func TestAWebhookThatAcceptsSomeRequestsIsRetriedWithoutABackoff(t *testing.T) {
	f := startFixture(t, audit.DefaultMaxByteCount)
	f.runRound()
	for _, message := range []string{"first", "second", "third", "fourth"} {
		f.appendEntries(api.AuditEntry{Notice: api.NoticeStep, Site: "north", Batch: "shop", Message: message})
	}
	for range 3 {
		f.setFailures(map[string]int{"/web": 1})
		f.runRound()
		require.Len(t, f.takeReceived("/web"), 1)
		require.False(t, f.dispatcher.destinations["web"].retryAt.After(f.now))
	}
}
