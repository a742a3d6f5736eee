package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestEvacuateIsDeclinedOnlyIfNoElectionHasBegun(t *testing.T) {
	for isUnsettled, expectedCode := range map[bool]int{false: exitDeclined, true: exitIncomplete} {
		result := evacuationReport{&api.Evacuation{Primaries: []api.EvacuatedPrimary{{Problem: "timeout", IsUnsettled: isUnsettled}}}}
		require.Equal(t, expectedCode, getExitCode(result.findFailure(), exitError))
	}
}
