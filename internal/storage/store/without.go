package store

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Need is another node's change on which a partial leaf's put rests.
type Need struct {
	Change clock.Dot
	Node   string
}

// departure is some changes that are about to be dropped.
type departure struct {
	after []clock.Dot
	over  chan struct{} // closed once they have gone, or are to stay
}

// Without has drop take away other nodes' changes: those that follow some dots. If this disk's puts rest on any that
// are not lost for good, it returns those instead. What the puts had left to lost ones it first lists as recovered.
// Meanwhile, a client's write that would rest on them waits, and is then made on what is left.
func (s *Store) Without(ctx context.Context, after []clock.Dot, lost clock.Vector, drop func() error) ([]Need, error) {
	if len(after) == 0 {
		return nil, drop()
	}
	going := &departure{after, make(chan struct{})}
	s.going.Store(going)
	defer func() {
		s.LastWritten() // one that is under way may have the view from before the drop
		s.going.Store(nil)
		close(going.over)
	}()
	s.LastWritten() // those that were under way are in the view
	if needs, err := s.listOrNeed(ctx, lost); err != nil || len(needs) > 0 {
		return needs, err
	}
	return nil, drop()
}

// awaitDeparture returns once the present call of [Store.Without] has, or else the disk has hung.
func (s *Store) awaitDeparture() error {
	going := s.going.Load()
	if going == nil {
		return nil
	}
	select {
	case <-going.over:
		return nil
	case err := <-s.aside.refusals:
		return err
	}
}

func (s *Store) isGoing(d clock.Dot) bool {
	going := s.going.Load()
	return going != nil && slices.ContainsFunc(going.after, func(last clock.Dot) bool { return last.Writer == d.Writer && last.Seq < d.Seq })
}

func (s *Store) listOrNeed(ctx context.Context, lost clock.Vector) (needs []Need, _ error) {
	v, err := s.RawView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	listings, needed, err := s.leftToGoing(ctx, v)
	for _, d := range needed.Beyond(lost).Dots() {
		node, _ := v.NodeOf(d.Writer) // nobody can wait for one with no name
		needs = append(needs, Need{d, node})
	}
	if _, behind := s.Behind(); err != nil || len(needs) > 0 || behind != nil { // it could make no write until the drop was over
		return needs, err
	}
	s.submitAll(listings)
	for _, w := range listings {
		err = cmp.Or(err, w.err)
	}
	return nil, err
}

// leftToGoing is [crdt.State.LeftTo] for every document.
func (s *Store) leftToGoing(ctx context.Context, v *view.View) (listings []*write, needed clock.Vector, _ error) {
	own, needed := s.OwnChanges(), clock.Vector{}
	isGoing := func(e crdt.Entry) bool { return s.isGoing(e.Dot()) }
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err != nil {
			return nil, nil, err
		} else if doc.Key >= crdt.SystemPrefix || api.ZoneOf(doc.Key) != "" || !slices.ContainsFunc(doc.Entries, isGoing) || s.CheckWrite(doc.Key) != nil {
			continue
		}
		entries, err := v.Entries(doc.Key)
		if err != nil {
			return nil, nil, err
		}
		left, needs := crdt.Resolve(entries, v).LeftTo(s.isGoing, own.Covers)
		if len(left) > 0 {
			listings = append(listings, listingOf(strings.Clone(doc.Key), left))
		}
		for _, d := range needs {
			needed.Raise(d)
		}
	}
	return listings, needed, nil
}
