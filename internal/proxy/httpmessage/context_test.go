package httpmessage

import (
	"context"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancelCallsEachRegisteredFunctionThatIsNotStopped(t *testing.T) {
	var c Context
	c.Start(context.Background())
	stopped := CallOnCancel(&c, func() { panic("a stopped function was called") })
	require.True(t, stopped.Stop())

	var calls sync.WaitGroup
	calls.Add(3)
	first, second := CallOnCancel(&c, calls.Done), CallOnCancel(&c, calls.Done)
	require.False(t, stopped.Stop(), "an earlier registration does not stop a later one")
	c.Cancel(io.EOF)
	CallOnCancel(&c, calls.Done)
	calls.Wait()
	require.False(t, first.Stop() || second.Stop())
	require.ErrorIs(t, context.Cause(&c), io.EOF)
}
