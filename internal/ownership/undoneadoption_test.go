package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePrimaryOfAnUndoneAdoptionStaysAttached(t *testing.T) {
	n := NewNode(Config{Agent: "first", LocalPeers: []string{"second", "third"}, Adoption: Adoption{Primary: "first"}}, 0)
	record, err := Record{}.Apply(Record{}.BuildDetachedVerification())
	require.NoError(t, err)
	n.ObserveRecord(0, record)
	n.advanceAdoption()
	require.Equal(t, ModeAttach, n.chooseGoal().Mode)
}
