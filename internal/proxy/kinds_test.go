package proxy

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestEachKindHasAProtocolServer(t *testing.T) {
	require.Equal(t, domain.ListKinds(), slices.Sorted(maps.Keys(protocolServers)))
}
