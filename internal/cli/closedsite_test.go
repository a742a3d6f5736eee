package cli

import (
	"context"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

// serveOnlyRidge makes mux the API of ridge for an admin's commands. Every call to north fails.
func serveOnlyRidge(t *testing.T, mux *http.ServeMux) *loopbackDeployment {
	d, controls := &loopbackDeployment{t: t, directory: t.TempDir()}, map[domain.Site][]string{}
	for site, handler := range map[domain.Site]*http.ServeMux{"north": http.NewServeMux(), "ridge": mux} {
		listener, err := loopback.Listen()
		require.NoError(t, err)
		controls[site] = []string{listener.Addr().String()}
		go func() {
			_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, "control", site), handler)
		}()
	}
	identitytest.Install(t, filepath.Join(d.directory, "admin"), identity.Subject{Role: identity.RoleAdmin, Name: "root"})
	t.Setenv(configVariable, d.writeYAML("client.yaml", client.Config{FormatVersion: client.FormatVersion, CredentialDirectory: "admin", Controls: controls}))
	return d
}

func TestCommandsNeedTheSourceSiteOnlyUntilItIsClosed(t *testing.T) {
	var isFinalized atomic.Bool
	mux := http.NewServeMux()
	rpc.GetStatus.Register(mux, func(context.Context, *api.GetStatusRequest) (*api.Status, error) {
		return &api.Status{Site: "ridge", HomeSite: "ridge", IsFinalized: isFinalized.Load()}, nil
	})
	rpc.ListInstances.Register(mux, func(context.Context, *api.Empty) (*api.InstanceList, error) { return &api.InstanceList{}, nil })
	rpc.ReloadInstances.Register(mux, func(context.Context, *api.Empty) (*api.ReloadResult, error) { return &api.ReloadResult{}, nil })
	rpc.RevokeCredentials.Register(mux, func(context.Context, *rpc.TrustChangeRequest) (*identity.Trust, error) {
		trust := identitytest.NewUser(identity.RoleAdmin).GetTrust()
		trust.Credentials = map[string]identity.Credential{"id": {ID: "id", Subject: identity.Subject{Role: identity.RoleOperator, Name: "alice"}}}
		return &trust, nil
	})
	d := serveOnlyRidge(t, mux)
	d.requireCommand(exitError, "site north", "instance", "list")
	d.requireCommand(exitError, "has not reloaded", "instance", "reload")
	d.requireCommand(exitIncomplete, "site north", "credential", "revoke", "alice")
	isFinalized.Store(true)
	d.requireCommand(exitDone, "", "instance", "list")
	d.requireCommand(exitDone, "", "instance", "reload")
	d.requireCommand(exitDone, "", "credential", "revoke", "alice")
}

func TestApprovalOfAMigrationCoversTheBatchesAfterAnAutomaticRollback(t *testing.T) {
	var approvalCount atomic.Int64
	mux := http.NewServeMux()
	rpc.GetStatus.Register(mux, func(context.Context, *api.GetStatusRequest) (*api.Status, error) {
		return &api.Status{IsLinkUp: true, Batches: []api.BatchStatus{{Name: "first", RollbackCause: "errors"}, {Name: "second"}, {Name: "third"}}}, nil
	})
	rpc.SubmitCommand.Register(mux, func(_ context.Context, request *api.SubmitCommandRequest) (*api.Progress, error) {
		if request.Command.Batch == "third" && request.Command.ApprovedActor == "alice" {
			approvalCount.Add(1)
		}
		return &api.Progress{Result: api.CommandResult{Outcome: api.CommandDone}}, nil
	})
	serveOnlyRidge(t, mux).requireCommand(exitDone, "", "migrate", "--approve-for", "alice")
	require.Positive(t, approvalCount.Load())
}
