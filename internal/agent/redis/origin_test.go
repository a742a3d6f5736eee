package redis

import (
	"fmt"
	"strings"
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

func TestDataWithoutAnOriginPromisesItsLastMarkers(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "own")
	readHistory := func(e *Engine) []string {
		restartServer(t, e)
		state, _ := e.GetDataState()
		return strings.Fields(string(state.MarkerHistory))
	}
	p.stopFollowing()
	require.Empty(t, readHistory(p.standby))
	var expected []string
	for count := range 2 * maxMarkerHistoryLength {
		encoded := fmt.Sprintf(markerFormat, 8, count, 100*count, false, "peer")
		require.NoError(t, p.primary.client.Set(t.Context(), "key", strings.Repeat("x", 9000), 0).Err())
		require.NoError(t, p.primary.storeValues(t.Context(), markerLibrary, []string{encoded}))
		expected = append(expected, hashMarker([]byte(encoded)))
	}
	require.Equal(t, expected[maxMarkerHistoryLength-1:], readHistory(p.primary))
	p.primary.Resource.WaivedFindings = []string{originWaiver}
	require.Empty(t, readHistory(p.primary))
}
