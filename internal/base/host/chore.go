package host

import (
	"context"
	"time"
)

// Chore is a background job of which one runs at a time.
type Chore interface {
	Ready() bool
	Running() bool
	// Start runs work off the loop, and then done, if there is one. After a failure the chore is not ready for a while.
	Start(what string, work func(context.Context) error, done func(error))
	Pause(time.Duration)
}
