//go:build !linux

package node

import "time"

// sleepClock is nil, as this system does not say how long it has been suspended.
func sleepClock() func() time.Duration { return nil }

// machineUptime is nil too, so every start is taken to follow a reboot.
func machineUptime() func() (boot uint64, up time.Duration) { return nil }

// witnessDir is emptied at each boot. See [witnessOf].
const witnessDir = "/tmp"

// bootTime errs late.
func bootTime() time.Time { return time.Now() }
