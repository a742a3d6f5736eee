package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain/preflight"
)

func TestAHandoffWaitsForATargetThatRestartsToLoadASlot(t *testing.T) {
	source := preflight.Profile{Usage: &preflight.Usage{Slots: []preflight.Slot{{Name: "decoder", IsLogical: true}}}}
	for _, isTarget := range []bool{true, false} {
		findings, err := checkProfile(source, preflight.Profile{}, "ridge-agent-1", isTarget)
		require.Error(t, err)
		require.Equal(t, isTarget, preflight.IsBlockedOnlyBySlotCopies(findings))
	}
}
