package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

func TestTheQueueAndAHoldShareOneDeadline(t *testing.T) {
	for _, test := range []struct{ wait, queueTimeout, expected time.Duration }{
		{2 * time.Second, gatewire.HoldTimeout, gatewire.HoldTimeout},
		{2 * time.Second, 100 * time.Millisecond, gatewire.HoldTimeout},
		{time.Minute, gatewire.HoldTimeout, time.Minute + 2500*time.Millisecond},
		{4 * time.Second, 8 * time.Second, 8 * time.Second},
		{4 * time.Second, time.Hour, 4*time.Second + gatewire.HoldTimeout},
	} {
		require.Equal(t, test.expected, gatewire.HoldTimeout+computeDeadlineExtension(test.wait, test.queueTimeout, gatewire.HoldTimeout), "%+v", test)
	}
}
