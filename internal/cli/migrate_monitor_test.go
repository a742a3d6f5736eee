package cli

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestMigrationMonitorKeepsAnAbortOrARollbackThatALaterCommandHides(t *testing.T) {
	for expectedError, test := range map[string]struct {
		abortIDs [4]string
		weights  [4]domain.Weight
	}{
		"":        {[4]string{"first", "first", "first", "first"}, [4]domain.Weight{0, 5, 5, 100}},
		"aborted": {abortIDs: [4]string{"first", "first", "second", "second"}},
		"later was rolled back from weight 20 to 0": {weights: [4]domain.Weight{0, 20, 0, 20}},
	} {
		var status api.Status
		monitor := migrationMonitor{readStatus: func(context.Context) (*api.Status, error) { return &status, nil }}
		for index, weight := range test.weights {
			status = api.Status{AbortID: test.abortIDs[index], Batches: []api.BatchStatus{{Name: "next"}, {Name: "later", Weight: weight}}}
			_, err := monitor.getStatus(t.Context())
			require.NoError(t, err)
		}
		if expectedError == "" {
			require.NoError(t, monitor.stopError)
			continue
		}
		require.ErrorContains(t, monitor.stopError, expectedError)
		require.Equal(t, exitAborted, (&printer{stderr: io.Discard}).finishCommand(monitor.stopError, nil))
	}
}
