package replica

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// applied hears from the store, on any goroutine, of every span that has become visible.
func (r *Replica) applied(spans []crdt.Span) {
	if slices.ContainsFunc(spans, roster.Touches) {
		r.members.Touch()
	}
	if slices.ContainsFunc(spans, roster.TouchesLeaves) {
		r.members.TouchLeaves()
	}
	if r.homes != nil { // the store is opened first
		r.homes.Applied(spans)
	}
	r.upstream.applied(spans)
	var changes uint64
	for i := range spans {
		changes += uint64(spans[i].To - spans[i].From)
		r.aside.Applied(spans[i])
		if k := r.files.keep; k != nil && k.IsUsed() {
			files.Touched(spans[i], k.Touch)
		}
	}
	r.changes.Add(changes)
	if r.cfg.Hub != nil {
		var expiring []expiry
		r.cfg.Hub.PublishFields(keysOf(spans, r.clock.Grace(), &expiring))
		for _, e := range expiring {
			r.cfg.Hub.ExpiresAt(e.key, e.at)
		}
		r.cfg.Hub.Published(endsOf(spans))
	}
}

// ingesting is the part of applied that watchers need, for runs that become a table.
// There may be millions of keys, so each is kept as its difference from the one before.
func (r *Replica) ingesting() (note func(crdt.Doc), shown func(context.Context, store.Kept)) {
	var keys []byte
	var last string
	var expiring []expiry
	note = func(doc crdt.Doc) {
		var fields watch.Fields
		for i := range doc.Entries {
			fields |= watch.FieldsOf(&doc.Entries[i])
			if at := r.clock.Grace().End(&doc.Entries[i]); at != 0 {
				expiring = append(expiring, expiry{strings.Clone(doc.Key), at})
			}
		}
		shared := 0
		for shared < min(len(last), len(doc.Key)) && last[shared] == doc.Key[shared] {
			shared++
		}
		keys = wire.AppendString(wire.AppendUvarint(wire.AppendUvarint(keys, uint64(fields)), uint64(shared)), doc.Key[shared:])
		last = doc.Key
	}
	return note, func(ctx context.Context, kept store.Kept) {
		hub := r.cfg.Hub
		if hub == nil {
			return
		}
		hub.PublishWatched(kept.KeptFields(), func(prefix string) iter.Seq2[crdt.Doc, error] { return kept.Kept(ctx, prefix) })
		hub.PublishFields(func(yield func(string, watch.Fields) bool) {
			key := ""
			for in := wire.NewReader(string(keys)); in.Len() > 0; {
				fields := watch.Fields(in.Uvarint())
				if key = key[:in.Uvarint()] + in.Text(); !yield(key, fields) {
					return
				}
			}
		})
		for _, e := range expiring {
			hub.ExpiresAt(e.key, e.at)
		}
	}
}

// endsOf yields the last change of each span.
func endsOf(spans []crdt.Span) iter.Seq[clock.Dot] {
	return func(yield func(clock.Dot) bool) {
		for i := range spans {
			if !yield(clock.Dot{Writer: spans[i].Writer, Seq: spans[i].To}) {
				return
			}
		}
	}
}

// expiry is a deadline that a change gives a key.
type expiry struct {
	key string
	at  int64
}

// keysOf yields the keys that spans change, some perhaps more than once, with the fields that change.
// It collects the deadlines that it passes.
func keysOf(spans []crdt.Span, grace crdt.Grace, expiring *[]expiry) iter.Seq2[string, watch.Fields] {
	return func(yield func(string, watch.Fields) bool) {
		var e crdt.Entry
		for _, span := range spans {
			last := ""
			var fields watch.Fields
			for r := wire.NewReader(span.Rows); r.Len() > 0; {
				var key string
				if span.Ordinary { // so it has no deadline
					key = crdt.SkimRow(r, &e)
				} else {
					key = crdt.ReadRow(r, &e)
				}
				if key != last && last != "" {
					if !yield(last, fields) {
						return
					}
					fields = 0
				}
				last = key
				fields |= watch.FieldsOf(&e)
				if at := grace.End(&e); at != 0 {
					*expiring = append(*expiring, expiry{key, at})
				}
			}
			if last != "" && !yield(last, fields) {
				return
			}
		}
	}
}

// tellWatchers reports what a swap changed, or that there is no knowing.
func (r *Replica) tellWatchers(folded bool) {
	hub := r.cfg.Hub
	if hub == nil {
		return
	}
	r.updateState()
	// The epoch has dropped the documents that expired by its time, so no later search could find them.
	namedExpired := hub.Expire(r.manifest.Time)
	told := hub.Swapped(r.epoch.Number, r.manifest.Cut)
	if !folded || !namedExpired || !hub.Watched() { // finding the keys takes a scan of the overlay
		hub.Reset()
		told()
		return
	}
	v, err := r.store.RawView()
	if err != nil {
		hub.Reset()
		told()
		return
	}
	r.host.Go(func(ctx context.Context) {
		defer told()
		defer v.Close()
		if keys, err := v.Contested(ctx); err != nil {
			hub.Reset()
		} else {
			hub.Publish(slices.Values(keys))
		}
	}, func() {})
}

// rejudged hears from the store of keys on which a transaction's verdict has changed.
func (r *Replica) rejudged(keys []string, err error) {
	if r.homes != nil {
		r.homes.Rejudged(keys, err)
	}
	switch hub := r.cfg.Hub; {
	case hub == nil:
	case err != nil:
		hub.Reset()
	default:
		hub.Publish(slices.Values(keys))
	}
}

// tendDeadlines has watchers told of the documents that expire.
func (r *Replica) tendDeadlines() {
	hub := r.cfg.Hub
	if hub == nil {
		return
	}
	if grace := r.clock.Grace(); !slices.Equal(grace, r.toldGrace) {
		for _, leap := range slices.Concat(grace, r.toldGrace) {
			hub.Moved(leap.Start())
		}
		r.toldGrace = grace
	}
	hub.Tick(r.TimeOfDay().UnixMilli())
	if r.manifest == nil || !r.deadlineSearch.ready(r) {
		return
	}
	from, due := hub.BeginSearch()
	if !due {
		return
	}
	r.deadlineSearch.start(r, "look for documents that will expire", func(ctx context.Context) error {
		v, err := r.store.RawView()
		if err != nil {
			return err
		}
		defer v.Close()
		return v.Deadlines(ctx, func(key string, at int64) {
			if at >= from {
				hub.ExpiresAt(key, at)
			}
		})
	}, func(err error) {
		hub.EndSearch()
		if err != nil {
			hub.Reset()
		}
	})
}
