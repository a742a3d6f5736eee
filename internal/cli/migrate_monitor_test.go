package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/transport/rpc"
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

func TestMigrateCommandStopsAtARollbackAnAbortOrANewPlan(t *testing.T) {
	buildBatch := func(name string, weight domain.Weight) api.BatchStatus {
		state := map[domain.Weight]api.BatchState{0: api.BatchPending, 20: api.BatchShifting, 100: api.BatchMoved}[weight]
		return api.BatchStatus{Name: name, Weight: weight, State: state, Resources: []string{name}}
	}
	for name, test := range map[string]struct {
		changeStatus    func(*api.Status)
		expectedCode    int
		expectedMessage string
	}{
		"no change": {func(*api.Status) {}, exitDone, ""},
		"rollback":  {func(s *api.Status) { s.Batches[2] = buildBatch("third", 0) }, exitAborted, "third was rolled back"},
		"abort":     {func(s *api.Status) { s.AbortID = "later" }, exitAborted, "aborted"},
		"insertion": {func(s *api.Status) { s.Batches = slices.Insert(s.Batches, 0, buildBatch("new", 0)) }, exitIncomplete, "new plan"},
		"addition":  {func(s *api.Status) { s.Batches = append(s.Batches, buildBatch("new", 0)) }, exitIncomplete, "new plan"},
		"removal":   {func(s *api.Status) { s.Batches = slices.Delete(s.Batches, 1, 2) }, exitIncomplete, "new plan"},
		// Only a rollback lets a plan remove a batch that has begun.
		"rollback and removal": {func(s *api.Status) { s.Batches = s.Batches[:2] }, exitAborted, "third was rolled back"},
	} {
		// The status changes at its third read: in the wait for the first batch's copy, or without one after its advance.
		for _, isSeeding := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " seeding=", isSeeding), func(t *testing.T) {
				var mutex sync.Mutex
				var readCount, advanceCount int
				status := api.Status{IsLinkUp: true, AbortID: "earlier", Batches: []api.BatchStatus{buildBatch("first", 0), buildBatch("second", 0), buildBatch("third", 20)}}
				expectedAdvanceCount := 1
				if isSeeding {
					status.Resources = []api.ResourceStatus{{Name: "first", Replicas: []api.ReplicaStatus{{Copies: make([]api.CopyStatus, 1)}}}}
					expectedAdvanceCount = 0
				}
				if test.expectedCode == exitDone {
					expectedAdvanceCount = len(status.Batches)
				}
				mux := http.NewServeMux()
				rpc.GetStatus.Register(mux, func(context.Context, *api.GetStatusRequest) (*api.Status, error) {
					mutex.Lock()
					defer mutex.Unlock()
					if readCount++; readCount == 3 {
						status.Resources = nil
						test.changeStatus(&status)
					}
					response := status
					response.Batches = slices.Clone(status.Batches)
					return &response, nil
				})
				rpc.SubmitCommand.Register(mux, func(_ context.Context, request *api.SubmitCommandRequest) (*api.Progress, error) {
					mutex.Lock()
					defer mutex.Unlock()
					advanceCount++
					for index, batch := range status.Batches {
						if batch.Name == request.Command.Batch {
							status.Batches[index] = buildBatch(batch.Name, 100)
						}
					}
					return &api.Progress{Result: api.CommandResult{Outcome: api.CommandDone}}, nil
				})
				serveOnlyRidge(t, mux).requireCommand(test.expectedCode, test.expectedMessage, "migrate")
				mutex.Lock()
				defer mutex.Unlock()
				require.Equal(t, expectedAdvanceCount, advanceCount)
			})
		}
	}
}
