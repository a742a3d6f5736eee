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

func TestAnUndoneAdoptionDoesNotMakeTheOtherSiteTheOwner(t *testing.T) {
	undone, err := Record{}.Apply(Record{}.BuildDetachedVerification())
	require.NoError(t, err)
	becomesOwner := func(adoption Adoption, isPeerAdopting bool) bool {
		n := NewNode(Config{Agent: "fourth", LocalPeers: []string{"fifth", "sixth"}, RemotePeers: []string{"second"}, Adoption: adoption}, 0)
		peer := n.peers["second"]
		peer.Agent, peer.Record, peer.Adopting = "second", undone, isPeerAdopting
		n.peers["second"], n.remoteRecord = peer, undone
		isOwner, _ := n.decideOwnership(Recovery{}, 0)
		return isOwner
	}
	require.False(t, becomesOwner(Adoption{Primary: "first"}, false))
	require.False(t, becomesOwner(Adoption{}, true))
	require.True(t, becomesOwner(Adoption{}, false), "an owner that loses its store during a detach")
}
