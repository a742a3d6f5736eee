package job

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestCommandAndItsChildrenEndWithTheirEpochOrLease(t *testing.T) {
	for expected, nextEpoch := range map[string]uint64{"epoch 1 has ended": 3, "did not renew the lease": 0} {
		var epoch atomic.Uint64
		epoch.Store(1)
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if current := domain.Epoch(epoch.Load()); current == 0 {
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else {
				_ = json.NewEncoder(writer).Encode(api.JobSignal{JobStatus: api.JobStatus{Epoch: current}, IsActive: true, LeaseSeconds: 2})
			}
		}))
		defer proxy.Close()
		output, input, err := os.Pipe()
		require.NoError(t, err)
		runner := Runner{Job: "billing", ProxyAddress: proxy.Listener.Addr().String(), ReportProgress: t.Logf, BuildCommand: func() *exec.Cmd {
			command := exec.Command("sh", "-c", `(trap '' TERM; echo; exec sleep 600) & trap 'echo terminated; exit' TERM; wait`)
			command.Stdout = input
			return command
		}}
		results := make(chan error)
		go func() { results <- runner.RunOnce(t.Context()) }()
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		epoch.Store(nextEpoch)
		require.ErrorContains(t, <-results, expected)
		// The pipe ends only once the child has.
		require.NoError(t, input.Close())
		remaining, err := io.ReadAll(output)
		require.NoError(t, err)
		require.Equal(t, "terminated\n", string(remaining))
	}
}

func TestDescendantMayUseTheRestOfTheLeaseToStop(t *testing.T) {
	output, input, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	command := exec.Command("sh", "-c", `(trap 'sleep 0.5; echo stopped; exit' TERM; sh -c 'echo; exec sleep 600' & wait); :`)
	command.Stdout = input
	ctx, cancel := context.WithCancel(t.Context())
	runner, results := newRunner(t, 0, command), make(chan error)
	go func() { results <- runner.RunOnce(ctx) }()
	_, err = output.Read(make([]byte, 1))
	cancel()
	require.NoError(t, err)
	require.ErrorIs(t, <-results, ErrStopped)
	require.NoError(t, input.Close())
	remaining, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Equal(t, "stopped\n", string(remaining))
}
