//go:build !linux

package node

import "time"

// sleepClock is nil, as this system does not say how long it has been suspended.
func sleepClock() func() time.Duration { return nil }
