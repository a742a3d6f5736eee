package cli

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

// fakeResidualClient replaces closing with finalClosing during the measurement, and then interrupts it. A nil closing is a failed call.
type fakeResidualClient struct {
	closing, finalClosing *api.Closing
	cancel                context.CancelFunc
}

func (f *fakeResidualClient) QueryStatus(ctx context.Context, _ api.GetStatusRequest) (*api.Status, error) {
	if f.closing == nil {
		return nil, io.EOF
	}
	return &api.Status{Closing: f.closing}, ctx.Err()
}

func (f *fakeResidualClient) MeasureResidualTraffic(context.Context, *api.Closing, func()) (client.ResidualTraffic, error) {
	f.closing = f.finalClosing
	f.cancel()
	return client.ResidualTraffic{}, nil
}

func TestResidualReportsWhatChangedDuringItsMeasurement(t *testing.T) {
	runMeasurement := func(finalClosing *api.Closing) residualReport {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		controls := &fakeResidualClient{closing: &api.Closing{Proxies: []string{"first"}}, finalClosing: finalClosing, cancel: cancel}
		residual, err := (&printer{stderr: io.Discard}).measureResidual(ctx, controls, minMeasurementDuration)
		require.NoError(t, err)
		return residual
	}
	require.Equal(t, []string{"rolled back"}, runMeasurement(&api.Closing{Blockers: []string{"rolled back"}}).Blockers)
	require.Equal(t, []string{"cannot read the blockers after the count: EOF"}, runMeasurement(nil).Blockers)
	residual := runMeasurement(&api.Closing{Proxies: []string{"first", "added"}})
	require.Empty(t, residual.Blockers)
	require.Equal(t, []string{"added"}, residual.Traffic.UnmeasuredProxies)
}
