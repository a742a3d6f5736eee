package adoption

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func TestUnauthorizedDetachIsDeniedBeforeAnyStep(t *testing.T) {
	coordinator := Coordinator{
		Inventory:       inventory.NewLive(&inventory.Inventory{Resources: []inventory.Resource{{Name: "orders"}}}),
		AuthorizeAction: func(context.Context, string) error { return os.ErrPermission },
	}
	for isDryRun, expected := range map[bool]error{false: os.ErrPermission, true: nil} {
		_, err := coordinator.detachResource(t.Context(), &api.DetachRequest{Resource: "orders", DryRun: isDryRun})
		require.Equal(t, expected, err)
	}
}
