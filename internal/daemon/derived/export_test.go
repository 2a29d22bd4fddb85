package derived

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// The tests require that queries use their indexes, however busy the machine is.
func init() { publishPatience = time.Minute }

// Age makes the tables older, as if the node had run for that long.
func (t *Tables) Age(ctx context.Context, d time.Duration) error {
	t.mu.Lock() // keeps Run out, whose work this is
	defer t.mu.Unlock()
	return t.open.grow(ctx, int64(d/ageStep))
}

// Keys counts what the database holds for all its tables.
func (t *Tables) Keys() (n int) {
	t.ifOpen(func(open *tables) {
		_ = open.db.Each(open.db, localdb.WithPrefix(tablePrefix), func(_, _ []byte) bool { n++; return true })
	})
	return n
}
