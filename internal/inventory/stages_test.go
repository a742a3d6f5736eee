package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestStagesAscendTo100(t *testing.T) {
	loadStages := func(stages string) (*Inventory, error) {
		return Load(writeDeployment(t, t.TempDir(), "analysis: {stages: ["+stages+"]}"))
	}
	inv, err := loadStages("1, 50, 100")
	require.NoError(t, err)
	require.Equal(t, []domain.Weight{1, 50, 100}, inv.GetStages())
	for _, stages := range []string{"100", "5, 20", "0, 100", "20, 5, 100", "5, 5, 100", "2.5, 100"} {
		_, err := loadStages(stages)
		require.ErrorContains(t, err, "analysis.stages", stages)
	}
}
