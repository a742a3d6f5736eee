package lab

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerSlackAppliesToOneChildOnly(t *testing.T) {
	readChildSlack := func(timerSlack time.Duration) string {
		var output strings.Builder
		command := exec.Command("cat", "/proc/self/timerslack_ns")
		command.Stdout = &output
		require.NoError(t, startWithTimerSlack(command, timerSlack))
		require.NoError(t, command.Wait())
		return output.String()
	}
	defaultSlack := readChildSlack(0)
	require.Equal(t, "1234000\n", readChildSlack(1234*time.Microsecond))
	require.Equal(t, defaultSlack, readChildSlack(0))
}
