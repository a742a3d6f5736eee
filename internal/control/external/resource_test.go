package external

import (
	"context"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

func TestCheckFailsIfALaterHookCannotStart(t *testing.T) {
	working := inventory.Action{Command: []string{"true"}}
	service := inventory.Service{Name: "ledger"}
	service.External = &inventory.External{
		Check: working, Fence: working, Confirm: working, Promote: inventory.Action{Command: []string{"no-such-program"}}, Follow: working,
		Unfence: inventory.Action{URL: "http://127.0.0.1/", TokenFile: t.TempDir()},
	}
	problems := CheckHookFiles(service)
	require.Len(t, problems, 2)
	require.ErrorIs(t, problems[0], fs.ErrNotExist)
	require.ErrorContains(t, problems[1], `external.unfence of service "ledger"`)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := ExecuteResourceHook(ctx, &inventory.Inventory{Services: []inventory.Service{service}}, rollout.HookCall{Hook: "check", Resource: "ledger"})
	require.ErrorContains(t, err, `external.promote of service "ledger": "no-such-program" is not on the search path`)
}
