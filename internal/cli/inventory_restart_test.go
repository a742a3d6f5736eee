package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func TestAChangedSettingNamesTheStepThatAppliesItToThePrimary(t *testing.T) {
	for key, needsEvacuation := range map[string]bool{"settings.work_mem": true, "refill_rate": false} {
		var output strings.Builder
		difference := inventory.Difference{Key: "resources/orders", Action: "change", Fields: []inventory.FieldDifference{{Key: key, RestartOf: "its agents"}}}
		inventoryChangeReport{InventoryChange: &rpc.InventoryChange{Differences: []inventory.Difference{difference}}}.writeText(&output)
		require.Equal(t, needsEvacuation, strings.Contains(output.String(), "siteshift evacuate"), key)
	}
}
