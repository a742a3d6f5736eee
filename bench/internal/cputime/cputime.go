// Package cputime reads the CPU time of other processes more precisely than /proc, which counts ticks.
package cputime

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadTotal returns the user and system time of the processes, to the nanosecond.
func ReadTotal(processIDs ...int) (total time.Duration, err error) {
	for _, processID := range processIDs {
		// This is the clock id that clock_getcpuclockid(3) returns.
		clockID := int32(^processID<<3 | 2)
		var used unix.Timespec
		if err := unix.ClockGettime(clockID, &used); err != nil {
			return 0, fmt.Errorf("read the CPU time of process %d: %w", processID, err)
		}
		total += time.Duration(used.Nano())
	}
	return total, nil
}
