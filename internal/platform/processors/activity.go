package processors

import "time"

// ActivityMeter samples the CPU time of this process. The zero value is ready for use.
type ActivityMeter struct {
	sampledAt time.Time
	cpuTime   time.Duration
	isBusy    bool
}

// IsProcessBusy reports whether the process has used at least idleCores between the last two samples, which are idleSampleInterval apart or more.
func (m *ActivityMeter) IsProcessBusy(now time.Time) bool {
	if now.Sub(m.sampledAt) >= idleSampleInterval {
		m.observeSample(now, readCPUTime())
	}
	return m.isBusy
}

func (m *ActivityMeter) observeSample(now time.Time, cpuTime time.Duration) {
	m.isBusy = (cpuTime - m.cpuTime).Seconds() >= idleCores*now.Sub(m.sampledAt).Seconds()
	m.sampledAt, m.cpuTime = now, cpuTime
}
