package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestAnUnreleasedKindIsAcceptedOnlyInItsTests(t *testing.T) {
	t.Setenv(UnreleasedKindVariable, "")
	require.Equal(t, []domain.ResourceKind{domain.KindPostgres, domain.KindRedis}, listAcceptedKinds())
	t.Setenv(UnreleasedKindVariable, string(domain.KindMySQL))
	require.Contains(t, listAcceptedKinds(), domain.KindMySQL)
}
