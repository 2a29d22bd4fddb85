package lists

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A lapsed value is all that one writer had in a document when a deadline took it, as a JSON object.

// listWait bounds how long a request waits for the lapsed values of the node's epoch. They usually take milliseconds.
const listWait = 5 * time.Second

// awaitLapsed lets a list or a backup that follows a compaction have what this node's fold has dropped.
func (l *Lists) awaitLapsed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	if view, err := l.Front.Look(nil); err == nil {
		until(ctx, func() bool { return l.Lapsed.Listed(view.Epoch.Number) })
	}
}

func describeLapsed(entry *api.QuarantineEntry, v *segment.Value) {
	details := lapsed.DetailsOf(v)
	entry.TTL, entry.Expired, entry.Final = api.TTLOf(details.TTL.Milliseconds()), details.Deadline, details.Final
}
