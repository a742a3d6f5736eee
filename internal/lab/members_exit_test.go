package lab

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
)

func TestAProcessThatIsBeingReapedHasStillExited(t *testing.T) {
	assert.False(t, hasExited(procfs.ProcStat{State: "S", NumThreads: 1}))
	assert.False(t, hasExited(procfs.ProcStat{State: "Z", NumThreads: 2}))
	assert.True(t, hasExited(procfs.ProcStat{State: "Z", NumThreads: 1}))
	assert.True(t, hasExited(procfs.ProcStat{State: "X", NumThreads: 1}))
}
