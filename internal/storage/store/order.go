package store

import (
	"context"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Order has each [Script] that names it show, on any node, only after all the earlier writes under some prefixes.
// Those may be by an earlier start, or by another depot. It serves for as long as no other depot writes there.
type Order struct {
	Prefixes []string

	mu         sync.Mutex
	writer     clock.WriterID // for which the precedents were found
	precedents crdt.Precedents
}

// Prepare finds those writes, so that the first script need not do that while all writers wait.
func (s *Store) Prepare(o *Order) {
	writer := s.Writer()
	if o.isFor(writer) {
		return
	}
	if v, err := s.View(); err == nil {
		defer v.Close()
		_ = o.find(v, writer) // the script meets the same error
	}
}

func (o *Order) isFor(writer clock.WriterID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writer == writer
}

func (o *Order) find(v *view.View, writer clock.WriterID) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writer == writer {
		return nil
	}
	err := v.Undecided(context.Background(), o.Prefixes, func(e *crdt.Entry) {
		if !e.Waits(v) { // as the last writes of a lost disk may, for ever
			o.precedents.Note(e)
		}
	})
	if err == nil {
		o.writer = writer
	}
	return err
}

// newChange starts a try at a write.
func (st *stage) newChange(w *write) (*crdt.Change, error) {
	o := w.order()
	if o == nil {
		return crdt.NewChange(w.claims), nil
	}
	if err := o.find(st.view, st.writer); err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.precedents.NewChange(st), nil
}

// follow does nothing to a nil order.
func (o *Order) follow(c *crdt.Change) {
	if o != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.precedents.Follow(c)
	}
}

// allows reports whether a write that was drafted aside waits for all that those did which have overtaken it.
func (o *Order) allows(c *crdt.Change, outlook crdt.Outlook) bool {
	if o == nil {
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.precedents.AreAwaitedBy(c, outlook)
}

func (w *write) order() *Order {
	if w.script == nil {
		return nil
	}
	return w.script.Order
}
