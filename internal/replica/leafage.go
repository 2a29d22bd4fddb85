package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// A leaf that restarts at sea must still say how old its view is. Its epoch's time would do, but may be far too early.
const (
	asOfFile, asOfVersion = "as-of", 1
	saveAsOfEvery         = 10 * time.Second
	// epochTimeError is how much older than its time an epoch is taken to be. That time is by other clocks, and its cut by a node that may lag.
	epochTimeError = time.Minute
)

// ageRecord is the time of day as of which a leaf's disk has its view. Zero means that there is no saying.
type ageRecord struct {
	chore
	// inherited is from before this start. savedFor is the [leaf.Client.AsOf] that the file stands for, unless it is void.
	inherited, savedFor time.Time
	void                bool
}

// loadAge does not trust the file of a disk that has been copied or damaged.
func (l *leafing) loadAge() {
	r := l.r
	body, err := vfs.Load(r.cfg.Store.FS, asOfFile, asOfVersion)
	_, behind := r.store.Behind()
	if l.age.void = r.cfg.Origin == catchup.Copied || behind != nil || len(r.store.Health().Alarms) > 0; err == nil && !l.age.void {
		l.age.inherited = time.UnixMilli(wire.NewReader(string(body)).Varint())
	}
}

// heldAsOf is [leaf.Self.HeldAsOf].
func (l *leafing) heldAsOf() time.Time {
	if l.r.manifest == nil {
		return time.Time{}
	}
	return time.UnixMilli(max(l.r.manifest.Time-epochTimeError.Milliseconds(), l.age.inherited.UnixMilli()))
}

func (l *leafing) saveAge() {
	r, a, asOf := l.r, &l.age, l.AsOf()
	if r.manifest == nil || !a.ready(r) || !a.void && (asOf.Equal(a.savedFor) || r.host.Now().Sub(a.ended) < saveAsOfEvery) {
		return
	}
	body := wire.AppendVarint(nil, r.TimeOfDay().Add(-l.Age()).UnixMilli())
	a.void, a.savedFor = false, asOf
	a.start(r, "note the age of the view", func(context.Context) error {
		if err := r.store.Sync(); err != nil {
			return err
		}
		return vfs.Save(r.cfg.Store.FS, asOfFile, asOfVersion, body)
	}, func(err error) { a.void = a.void || err != nil })
}

// doubt is for a leaf that may hold less than it did.
func (l *leafing) doubt() {
	l.Doubt()
	l.age.inherited, l.age.void = time.Time{}, true
}

// tellFront gives it what every answer says of the view's age.
func (l *leafing) tellFront() {
	var asOf time.Time
	if age := l.Age(); age >= 0 {
		asOf = l.r.TimeOfDay().Add(-age)
	}
	l.r.fresh.SetAsOf(asOf, l.AsOf().Add(leaf.FreshFor))
}
