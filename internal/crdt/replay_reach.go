package crdt

import (
	"slices"
	"sort"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// From format 9 on, a verdict depends only on the transactions that shared keys tie it to, on those keys' entries, and on the
// few records that reach everywhere. So the fold of some keys need judge no others. See journal 256.

// Reach is where a transaction can bear on verdicts.
type Reach struct {
	Keys []string
	// Conditional says that its own may depend on the entries of those keys that [Entry.BearsOnBatches].
	Conditional bool
	// Everywhere says that it rebuts or bars takeovers, whatever their keys.
	Everywhere bool
}

// ReachReader keeps its memory from one record to the next.
type ReachReader struct{ decoder recordDecoder }

// Read gives a result that is valid until the next.
func (r *ReachReader) Read(record *Entry) Reach {
	rec, _ := r.decoder.decode(record)
	everywhere := len(rec.parts) == 0 || slices.ContainsFunc(rec.parts, func(p part) bool { return p.is(bars) })
	return Reach{r.decoder.text.Keys[:len(rec.parts)], rec.conditional(), everywhere}
}

// Waiting finds at least the transactions that would wait in a fold, without judging any.
type Waiting struct {
	Cut clock.Vector

	decoder recordDecoder
	// lacking have a dependency beyond the cut, and vague some that only a replay can spell out.
	lacking, vague []clock.Dot
	links          []link
}

type link struct{ earlier, later clock.Dot }

// Take adds a record.
func (w *Waiting) Take(record *Entry) {
	rec, _ := w.decoder.decode(record)
	for _, d := range rec.after {
		if !w.Cut.Covers(d.Dot) {
			w.lacking = append(w.lacking, rec.id)
		} else if d.first != 0 {
			w.links = append(w.links, link{d.txn(), rec.id})
		}
	}
	if slices.ContainsFunc(rec.parts, func(p part) bool { return len(p.sections) > 0 }) {
		w.vague = append(w.vague, rec.id)
	}
}

// Result returns a test of the records that have been taken.
func (w *Waiting) Result() (mayWait func(record *Entry) bool) {
	found := map[clock.Dot]bool{}
	var next []clock.Dot
	if len(w.lacking) > 0 {
		next = append(w.lacking, w.vague...)
		slices.SortFunc(w.links, func(a, b link) int { return a.earlier.Compare(b.earlier) })
	}
	for ; len(next) > 0; next = next[1:] {
		id := next[0]
		if found[id] {
			continue
		}
		found[id] = true
		i := sort.Search(len(w.links), func(i int) bool { return w.links[i].earlier.Compare(id) >= 0 })
		for ; i < len(w.links) && w.links[i].earlier == id; i++ {
			next = append(next, w.links[i].later)
		}
	}
	return func(record *Entry) bool { return found[record.txn()] }
}
