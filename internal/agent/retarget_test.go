package agent

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/platform/clock"
)

func TestOnlyATargetThatIsMuchSlowerThanAnotherReplicaIsReplaced(t *testing.T) {
	const failing, fast, slow = -1, 10 * time.Millisecond, time.Second
	for name, c := range map[string]struct {
		target, first, second time.Duration
		expected              string
	}{
		"a slow target":      {slow, 2 * fast, fast, "second"},
		"a failing target":   {failing, fast, slow, "first"},
		"a slow link":        {2 * slow, slow, slow, ""},
		"a small difference": {10 * fast, fast, fast, ""},
		"failing standbys":   {slow, failing, failing, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			durations := map[string]time.Duration{"target": c.target, "first": c.first, "second": c.second}
			runTrial := func(ctx context.Context, agent string) error {
				if durations[agent] == failing {
					return errors.New("refused")
				}
				return clock.Sleep(ctx, durations[agent])
			}
			require.Equal(t, c.expected, findFasterReplica(t.Context(), "target", []string{"first", "second"}, runTrial), name)
		})
	}
}
