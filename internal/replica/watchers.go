package replica

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
)

// applied hears from the store, on any goroutine, of every span that has become visible.
func (r *Replica) applied(spans []crdt.Span) {
	if slices.ContainsFunc(spans, roster.Touches) {
		r.members.changed.Store(true)
	}
	var changes uint64
	for i := range spans {
		changes += uint64(spans[i].To - spans[i].From)
	}
	r.changes.Add(changes)
	if r.cfg.Hub != nil {
		r.cfg.Hub.PublishFields(keysOf(spans))
		r.cfg.Hub.Published(endsOf(spans))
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

// keysOf yields the keys that spans change, some perhaps more than once, with the fields that change.
func keysOf(spans []crdt.Span) iter.Seq2[string, watch.Fields] {
	return func(yield func(string, watch.Fields) bool) {
		var e crdt.Entry
		for _, span := range spans {
			last := ""
			var fields watch.Fields
			for r := wire.NewReader(span.Rows); r.Len() > 0; {
				key := crdt.ReadRow(r, &e)
				if key != last && last != "" {
					if !yield(last, fields) {
						return
					}
					fields = 0
				}
				last = key
				fields |= watch.FieldsOf(&e)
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
	told := hub.Swapped(r.epoch.Number, r.manifest.Cut)
	if !folded || !hub.Watched() { // finding the keys takes a scan of the overlay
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
func (r *Replica) rejudged(keys []string) {
	if r.cfg.Hub != nil {
		r.cfg.Hub.Publish(slices.Values(keys))
	}
}
