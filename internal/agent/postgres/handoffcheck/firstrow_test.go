package handoffcheck

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFirstUnloggedRowDuringAHandoffAsksForARepetition(t *testing.T) {
	c, execute := startRecheckedServer(t)
	execute("CREATE UNLOGGED TABLE public.scratch (id int)")
	first, err := c.StartRecheck(t.Context())
	require.NoError(t, err)
	defer first.Close()
	execute("INSERT INTO public.scratch VALUES (1)")
	require.ErrorContains(t, first.FindBlocker(t.Context(), StageDrained), "repeat the command")

	repeated, err := c.StartRecheck(t.Context())
	require.NoError(t, err)
	defer repeated.Close()
	require.NoError(t, repeated.FindBlocker(t.Context(), StageDrained))
}
