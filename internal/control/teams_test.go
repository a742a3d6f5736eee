package control_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/notify"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
)

func TestTeamsFreezesAndWebhooksApplyToTheCommandLine(t *testing.T) {
	var mutex sync.Mutex
	var steps []string
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message notify.TeamMessage
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&message))
		mutex.Lock()
		defer mutex.Unlock()
		if message.Notice == api.NoticeStep {
			steps = append(steps, message.Text)
		}
	}))
	t.Cleanup(webhook.Close)
	c := startCluster(t, 1)
	for _, site := range bothSites {
		c.stopControls(site)
	}
	c.inv.Planning.Owners = map[string][]string{"payments": {"checkout"}, "identity": {"users"}}
	c.inv.Teams = []inventory.Team{{Name: "payments", Webhook: inventory.Webhook{URL: webhook.URL}}, {Name: "identity", Operators: []string{"alice"}}}
	today := time.Now().Truncate(24 * time.Hour)
	c.inv.Planning.Calendar.Freezes = []inventory.Freeze{{From: inventory.Date(today.Unix()), Through: inventory.Date(today.AddDate(0, 0, 1).Unix())}}
	for _, site := range bothSites {
		c.startControls(site)
	}
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
	switchCredential := func(role identity.Role, name string) {
		directory := t.TempDir()
		identitytest.Install(t, filepath.Join(directory, name), identity.Subject{Role: role, Name: name})
		config := fmt.Sprintf("credential_directory: %s\ncontrols: {north: [%q], ridge: [%q]}\n", name, c.inv.Controls[0].API.Address, c.inv.Controls[1].API.Address)
		t.Setenv("SITESHIFT_CONFIG", writeFile(t, directory, "client.yaml", config))
	}
	switchCredential(identity.RoleOperator, "bob")
	require.Contains(t, runJSONCommand(t, 3, "batch", "advance", "shop")["error"], "no step starts while a freeze lasts")
	runJSONCommand(t, 0, "migrate", "--skip-analysis", "--override-freeze", "--reason", "CHG-1")

	switchCredential(identity.RoleTeam, "alice")
	require.Contains(t, runJSONCommand(t, 1, "batch", "rollback", "shop")["error"], "without being an operator of team payments; that needs role on-call")
	c.waitForShop(api.BatchMoved, 100, ridge, bothSites...)
	runJSONCommand(t, 0, "batch", "rollback", "accounts")
	require.Contains(t, runJSONCommand(t, 1, "batch", "advance", "accounts", "--override-freeze", "--reason", "late")["error"], "needs role operator")

	switchCredential(identity.RoleOnCall, "carol")
	runJSONCommand(t, 0, "batch", "rollback", "shop", "--reason", "INC-2")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.Contains(collector, steps, "siteshift, batch shop: changed the weight of batch shop from 20 to 100 (by bob: CHG-1)")
		assert.Contains(collector, steps, "siteshift, batch shop: changed the weight of batch shop from 100 to 0 (by carol: INC-2)")
		assert.NotContains(collector, fmt.Sprint(steps), "accounts")
	}, waitTimeout, pollInterval)
}
