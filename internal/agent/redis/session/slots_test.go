package session

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
)

func TestANewClientIsRefusedOnlyIfNoSlotCanBecomeFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sessions Driver
		sessions.Slots.SetMaxClients(2)
		openSession := func() (*Session, context.CancelCauseFunc) {
			ctx, end := context.WithCancelCause(t.Context())
			session, err := sessions.createSession(ctx, driver.Endpoints{}, nil)
			require.NoError(t, err)
			_, err = session.Capture(nil)
			require.NoError(t, err)
			return session, end
		}
		first, endFirst := openSession()
		second, endSecond := openSession()
		third, _ := openSession()
		require.NoError(t, sessions.Slots.acquireSlot(first))
		require.ErrorIs(t, sessions.Slots.acquireSlot(second), driver.ErrServerUnavailable)
		time.Sleep(2 * closeTimeout)
		require.Equal(t, errNoSlot, sessions.Slots.acquireSlot(second))

		endFirst(io.EOF)
		synctest.Wait()
		require.NoError(t, sessions.Slots.acquireSlot(second))

		endSecond(driver.ErrRedirected)
		time.Sleep(claimTimeout / 2)
		require.ErrorIs(t, sessions.Slots.acquireSlot(third), driver.ErrServerUnavailable)
		time.Sleep(claimTimeout)
		require.NoError(t, sessions.Slots.acquireSlot(third))
	})
}
