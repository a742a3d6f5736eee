package httpproxy

import (
	"context"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDescriptorBudgetRefusesClientsBeforeCallsAndKeepsAReserve(t *testing.T) {
	for usedCount, expected := range map[uint64]descriptorLevel{
		0: descriptorsPlentiful, 831: descriptorsPlentiful, 832: descriptorsScarce, 896: descriptorsForInstances, 959: descriptorsForInstances,
		960: descriptorsReserved, 5000: descriptorsReserved,
	} {
		require.Equal(t, expected, computeDescriptorLevel(usedCount, 1024), "%d of 1024", usedCount)
	}
	require.Equal(t, descriptorsPlentiful, computeDescriptorLevel(1<<30, math.MaxUint64))
}

func TestLateHealthCheckEjectsOnlyAnInstanceThatAnswersNoCalls(t *testing.T) {
	instance := newUpstream("instance", nil)
	instance.probeRequest = func(context.Context) (*http.Request, error) { return nil, context.DeadlineExceeded }
	require.Error(t, instance.probeHealth())
	instance.lastSuccessTime.Store(getUptime() + int64(time.Hour))
	require.NoError(t, instance.probeHealth())
}
