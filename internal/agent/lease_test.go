package agent

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAReplyNeedsAValidLeaseOfTheEpochInWhichItWasProduced(t *testing.T) {
	valid := ownership.Lease{Epoch: 3, Expiry: readClock() + time.Hour}
	lapsed := ownership.Lease{Epoch: 3, Expiry: readClock()}
	for name, test := range map[string]struct {
		before, after ownership.Lease
		isReleased    bool
	}{
		"valid throughout":        {valid, valid, true},
		"renewed while waiting":   {lapsed, valid, true},
		"lapsed while waiting":    {valid, lapsed, false},
		"never the primary":       {ownership.Lease{}, valid, false},
		"deposed":                 {valid, ownership.Lease{}, false},
		"elected again meanwhile": {valid, ownership.Lease{Epoch: 4, Expiry: valid.Expiry}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var holder leaseHolder
			holder.publishLease(test.before)
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			callCount := 0
			check := holder.addLeaseCheck(func(wait func(context.Context) error) {
				callCount++
				require.Equal(t, test.isReleased, wait == nil || wait(ctx) == nil)
			})
			// The lease changes during the engine's wait, and then also before a barrier that needs none.
			check(func(context.Context) error {
				holder.publishLease(test.after)
				return nil
			})
			check(nil)
			require.Equal(t, 2, callCount)
		})
	}
}
