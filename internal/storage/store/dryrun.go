package store

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
)

// ErrDryRun ends a write in a [DryRun] that would have been made. It is an error so
// that no caller goes on to what follows a write, such as taking a value off its list.
var ErrDryRun = api.Errorf(api.CodeConflict, "this is a dry run, so nothing was written")

type dryRunKey struct{}

// DryRun returns a context whose writes are checked and drafted as usual, and then dropped.
func DryRun(client context.Context) context.Context {
	return context.WithValue(client, dryRunKey{}, true)
}

func (w *write) isDryRun() bool { return w.client != nil && IsDryRun(w.client) }

// IsDryRun reports whether a context comes from [DryRun].
func IsDryRun(client context.Context) bool { return client.Value(dryRunKey{}) != nil }
