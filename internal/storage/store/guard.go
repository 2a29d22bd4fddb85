package store

import "context"

// Guard says why a client may no longer write, if it may not. A client can draw out the wait of its own
// write, so that is asked each time the write is about to be staged. It may run on another goroutine
// while all writers wait, so it must be quick. It may read the store, and must not write.
type Guard func() error

// Check asks the guard. A nil one allows everything.
func (g Guard) Check() error {
	if g == nil {
		return nil
	}
	return g()
}

type guardKey struct{}

// Guarded returns a context whose writes must pass a guard.
func Guarded(client context.Context, g Guard) context.Context {
	return context.WithValue(client, guardKey{}, g)
}

// GuardOf returns the guard that [Guarded] gave a context, or nil.
func GuardOf(client context.Context) Guard {
	g, _ := client.Value(guardKey{}).(Guard)
	return g
}
