package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/ownership"
)

func TestUndoingASecondAdoptionRestoresTheForwardingOfTheFirstDetach(t *testing.T) {
	m := engine.Management{IsAdopted: true, Adoption: ownership.Adoption{Primary: "first"}, PreviousForwardedEpoch: 2}
	recordRelease(&m, 0, true)
	require.EqualValues(t, 2, m.ForwardedEpoch)
	recordRelease(&m, 0, false)
	require.Zero(t, m.ForwardedEpoch, "a standby")
	recordRelease(&m, 5, true)
	require.EqualValues(t, 5, m.ForwardedEpoch, "a complete adoption")
}
