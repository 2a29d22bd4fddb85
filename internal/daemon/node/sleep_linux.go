package node

import (
	"hash/fnv"
	"os"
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

// machineUptime returns a function for [Config.Uptime], or nil if the machine does not say which boot this is.
func machineUptime() func() (boot uint64, up time.Duration) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from elsewhere, if the kernel has this file
	hash := fnv.New64a()
	hash.Write(append(id, offsets...))
	boot := hash.Sum64()
	return func() (uint64, time.Duration) {
		var up unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
		return boot, time.Duration(up.Nano())
	}
}

// witnessDir is in memory, so no image of a disk has it. See [witnessOf].
const witnessDir = "/dev/shm"

func bootTime() time.Time {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
	return time.Now().Add(-time.Duration(up.Nano()))
}
