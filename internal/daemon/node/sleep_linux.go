package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepClock returns a function that says how long the machine has been suspended since it booted.
func sleepClock() func() time.Duration {
	return func() time.Duration {
		var awake, up unix.Timespec
		// Every kernel that Go runs on has both clocks.
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake)
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
		return time.Duration(up.Nano() - awake.Nano())
	}
}
