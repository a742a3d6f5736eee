package rendezvous

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyACutoverWaitsForTheFailoverOfItsRendezvousAgent(t *testing.T) {
	const failureTime = time.Minute
	for isReturn, expected := range map[bool]time.Duration{false: failureTime + failureTimeout, true: failureTime} {
		synctest.Test(t, func(t *testing.T) {
			order, startedAt := ownership.HandoffOrder{IsReturn: isReturn, Rendezvous: ownership.Rendezvous{Count: 2}}, time.Now()
			err := AwaitAdmission(t.Context(), order, func() (*api.RendezvousResponse, error) {
				if time.Since(startedAt) >= failureTime {
					return nil, io.EOF
				}
				time.Sleep(answerTimeout)
				return &api.RendezvousResponse{IsQueued: true}, nil
			})
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, expected, time.Since(startedAt))
		})
	}
}
