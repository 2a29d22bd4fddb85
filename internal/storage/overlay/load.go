package overlay

import (
	"context"
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Load fills an overlay that has nothing beyond its cut, and that nobody else is using, from documents in key order.
// They must have no sifts, and only changes that lie beyond the cut and within upto. It holds one of them at a time.
func (o *Overlay) Load(ctx context.Context, upto clock.Vector, docs iter.Seq2[crdt.Doc, error]) error {
	x := extent{}
	for w, seq := range upto.Beyond(o.clock.cut) {
		x[w] = interval{o.clock.cut[w], seq}
	}
	if len(x) == 0 {
		return nil
	}
	number, err := o.catalog.reserve()
	if err != nil {
		return err
	}
	in := &Ingestion{overlay: o}
	if in.table, err = o.write(ctx, number, x, 0, docs, carried{}); err != nil {
		o.catalog.abandon(number)
		return err
	}
	defer in.Close()
	return Ingestions{in}.Commit(func() error { return Ingestions{in}.Apply(nil) })
}

// Advanced yields the writers that have changes beyond the cut, in no order.
func (v *View) Advanced(yield func(clock.WriterID) bool) {
	for w := range v.clock.slots {
		if !yield(w) {
			return
		}
	}
	if v.beside != nil {
		v.beside.Advanced(yield)
	}
}
