package redis

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestDataWithoutAnOriginKeepsItsOrderBelowTheOwnData(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "own")
	p.stopFollowing()
	rankFirstReleaseMarker := func(epoch, count int, author string) domain.Position {
		require.NoError(t, p.primary.storeValues(t.Context(), markerLibrary, []string{fmt.Sprintf(markerFormat, epoch, count, 0, false, author)}))
		_, rank, err := p.primary.measureData(t.Context())
		require.NoError(t, err)
		require.Equal(t, rank, GetDurableRank(rank))
		return rank
	}
	ascending := []domain.Position{
		marker{epoch: 900, count: 900}.getForeignPosition(), unmarkedPosition,
		rankFirstReleaseMarker(8, 70, "peer"), rankFirstReleaseMarker(8, 70, p.primary.Agent.Name),
		rankFirstReleaseMarker(8, 71, "peer"), rankFirstReleaseMarker(9, 60, "peer"),
		restartServer(t, p.standby),
	}
	for index, rank := range ascending[1:] {
		require.Positive(t, rank.Compare(ascending[index]), "index %d", index)
	}
}
