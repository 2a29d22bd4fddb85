package derived

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// bypass serves a feed that cannot record what it gives its clients, since a full disk has no room for
// a row for each of millions of documents. It keeps a view open instead, its base.
//
//   - Each client walks the rows and the documents for itself, as an audit would, and is given
//     those that differ. Its cursor says how far it has come.
//   - Each key that the hub names is listed, even if its row is right or it has none. Nothing
//     is served until all have been. So what a client has is either in a new row or in the base.
//   - When there is room, the other rows are worked out from the base, and the bypass ends.
//     No change that was missed meanwhile, as in a rejoin, can then go unreported.
//
// Its cursors have a session of their own, which lapses if the base is lost.
type bypass struct {
	base   *view.View
	serial uint64 // the feed's last when it began
	from   string // the next key whose row is to be worked out
}

// endOfWalk is beyond every client's key.
const endOfWalk = "\xff"

// beginBypass does so if the feed has much to record, and nowhere to put it.
func (f *feed) beginBypass() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.collect()
	muchToRecord := f.audit.state != auditNone || len(f.named)+len(f.queue) > api.MaxPageLimit
	if f.bypass != nil || !muchToRecord || !f.db.SpareIsSpent() {
		return nil
	}
	base, err := f.openViewLocked()
	if err != nil {
		return err
	}
	f.takeNamed() // the walk finds the pending keys too
	f.queue, f.taken, f.audit = nil, nil, audit{state: auditNone}
	f.bypass, f.state.Bypass = &bypass{base: base, serial: f.state.Serial, from: f.prefix}, newID()
	f.bypassing.Store(true)
	return nil
}

// reviewBypass gives one up if its base went with a restart. While there is still no room, it also does
// so if changes have been missed, or if the base would keep an old epoch on the disk.
func (f *feed) reviewBypass() {
	if f.state.Bypass != "" && (f.bypass == nil || f.db.SpareIsSpent() && f.baseIsOutdated()) {
		f.giveUpBypass()
	}
}

func (f *feed) baseIsOutdated() bool {
	if v, err := f.openView(); err == nil {
		defer v.Close()
		if v.Epoch() != f.bypass.base.Epoch() {
			return true
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.collect()
	return f.audit.state != auditNone
}

func (f *feed) giveUpBypass() {
	f.state.Leases = slices.DeleteFunc(f.state.Leases, func(l lease) bool { return l.Session == f.state.Bypass })
	f.endBypass()
}

func (f *feed) endBypass() {
	if f.bypass != nil {
		f.bypass.base.Close()
	}
	f.bypass, f.state.Bypass = nil, ""
	f.bypassing.Store(false)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.miss()
}

// recordBase works out some rows from the base, and ends the bypass after the last.
func (f *feed) recordBase(ctx context.Context) error {
	var b leveldb.Batch
	rest, failure := f.compare(ctx, f.bypass.base, f.bypass.from, never, func(key string, old row, doc []byte, revision uint64) {
		if decodeFeedRow(old.data).serial <= f.bypass.serial {
			f.update(&b, key, old, doc, revision)
		}
	})
	switch err := f.commit(&b); {
	case err != nil || ctx.Err() != nil:
		return cmp.Or(err, ctx.Err())
	case failure != nil: // the repair of damage does not reach an old view
		f.giveUpBypass()
		return failure
	case rest.state != auditNone:
		f.bypass.from = rest.from
		return nil
	}
	settled := f.state
	settled.Bypass = ""
	putAbout(&b, f.id, about{Feed: &settled})
	if err := f.db.Commit(&b); err != nil {
		return err
	}
	f.endBypass()
	return nil
}

// walk fills a page with the documents that differ from their rows, and returns where to go on from.
func (f *feed) walk(ctx context.Context, v *view.View, from string, page *pageOfChanges) (string, error) {
	listed := map[string]bool{}
	for _, change := range page.Changes.Changes {
		listed[change.Key] = true
	}
	rest, err := f.compare(ctx, v, max(from, f.prefix), page.isFull, func(key string, old row, doc []byte, _ uint64) {
		if hashOf(doc) != decodeFeedRow(old.data).hash && !listed[key] {
			page.add(v, key, doc, true)
		}
	})
	if page.More = rest.state != auditNone; page.More {
		return rest.from, err
	}
	return endOfWalk, err
}

// tendBypasses records what they have served, if there is room. Their cursors last no longer than the process until then, so it waits for no client to ask.
func (ts *tables) tendBypasses(ctx context.Context) error {
	for _, f := range ts.allFeeds() {
		if !f.bypassing.Load() {
			continue
		}
		if _, err := loop.Aside(ctx, func(ctx context.Context) (any, error) { return nil, f.tendBypass(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *feed) tendBypass(ctx context.Context) error {
	release, err := f.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer release()
	f.reviewBypass()
	for began := time.Now(); err == nil && f.bypass != nil && f.db.hasRoom() == nil && time.Since(began) < tendEvery && !f.cfg.Rejoining(ctx); {
		err = f.recordBase(ctx)
	}
	return err
}

// stop is [table.stop]. Nobody may be using the feed.
func (f *feed) stop() {
	f.endBypass()
	f.table.stop()
}

// spareBypassing takes out the feeds that must go on collecting keys while the database is closed and opened again.
func (ts *tables) spareBypassing() (spared []*feed) {
	for prefix, f := range ts.feeds {
		if f.bypassing.Load() {
			spared = append(spared, f)
			delete(ts.feeds, prefix)
		}
	}
	return spared
}

// takeOver puts such a feed in place of the one that was loaded, which has yet to be used, or else stops it.
func (ts *tables) takeOver(f *feed) {
	loaded := ts.feeds[f.prefix]
	if loaded == nil || loaded.state.Bypass != f.state.Bypass {
		f.stop()
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tables, f.state, ts.feeds[f.prefix] = ts, loaded.state, f
	ts.pendingBytes.Add(f.namedBytes)
}
