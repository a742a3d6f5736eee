package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePrimaryOfAnUndoneAdoptionStaysAttached(t *testing.T) {
	n := NewNode(Config{Agent: "first", LocalPeers: []string{"second", "third"}, Adoption: Adoption{Primary: "first"}}, 0)
	record, err := Record{}.Apply(Record{}.BuildDetachedVerification())
	require.NoError(t, err)
	appointed, err := record.Apply(Transition{Kind: Appoint, Basis: record, Agent: "second"})
	require.NoError(t, err)
	for _, observed := range []Record{record, appointed} {
		n.ObserveTransition(0, observed)
		n.Step(0)
		require.Equal(t, observed, n.record)
		require.Equal(t, ModeAttach, n.goal.Mode)
	}
}
