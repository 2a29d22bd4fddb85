package store

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Spent is a document that this depot claimed and released before any other heard of it: see [crdt.Spending].
type Spent struct {
	Key string
	crdt.Spent
}

// spending is what writes must tell [Store.SiftSpent].
type spending struct {
	// releases counts this writer's conditional deletes since any of its changes left, or were sifted.
	releases atomic.Int64
	// sifts counts those that it has written. They change no document, but through verdicts.
	sifts atomic.Uint64
	// notices are those of the writes made since the sift under way last looked. These two need commitMu.
	notices  []crdt.Entry
	underway bool
}

func (sp *spending) note(notices []crdt.Entry) {
	if slices.ContainsFunc(notices, crdt.IsRelease) {
		sp.releases.Add(1)
	}
	if sp.underway {
		sp.notices = append(sp.notices, notices...)
	}
}

// UnsentReleases is about how many claims have been spent since the last [Store.SiftSpent].
func (s *Store) UnsentReleases() int { return int(s.spending.releases.Load()) }

// SiftSpent takes back the present writer's spent transactions, as far as a change, and counts them. It first has their
// documents listed durably. A write that is made meanwhile may keep some, which are then both listed and sent.
//
// None of those changes may leave until it returns, unless [Store.NoteSent] is told first. Nor may they ever leave without the sift.
func (s *Store) SiftSpent(ctx context.Context, upto clock.Dot, list func([]Spent) error) (txns int, err error) {
	s.commitMu.Lock()
	s.spending.underway = true
	s.spending.releases.Store(0)
	v, err := s.View()
	s.commitMu.Unlock()
	defer func() {
		s.commitMu.Lock()
		defer s.commitMu.Unlock()
		s.spending.underway, s.spending.notices = false, nil
	}()
	if err != nil {
		return 0, err
	}
	defer v.Close()
	if v.Format() == epoch.Format8 || upto.Writer != s.Writer() || !v.Overlay.WeighsUnder(upto.Writer, maxSiftedBytes) {
		return 0, nil
	}
	s.sifting.begin(upto)
	f := spentSift{store: s, began: v, sent: s.sifting.lastNamed(upto.Writer)}
	if f.Spending, err = v.Spending(ctx, f.sent, upto.Seq); err != nil {
		return 0, err
	}
	if err := f.holdingWrites(func(*view.View) error { return nil }); err != nil {
		return 0, err
	}
	var docs []Spent
	f.keys = map[string]bool{}
	for key, doc := range f.Docs() {
		docs, f.keys[key] = append(docs, Spent{key, doc}), true
	}
	if len(docs) == 0 {
		return 0, nil
	}
	if err := list(docs); err != nil {
		return 0, err
	}
	return f.write(ctx)
}

// spentSift is a call of [Store.SiftSpent].
type spentSift struct {
	*crdt.Spending
	store *Store
	began *view.View
	sent  clock.Dot
	keys  map[string]bool // of the documents that may be spent
}

// holdingWrites takes account of the writes so far, and makes a call before there is another.
func (f *spentSift) holdingWrites(call func(now *view.View) error) error {
	s := f.store
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	now, err := s.View()
	if err != nil {
		return err
	}
	defer now.Close()
	for i := range s.spending.notices {
		f.Respect(&s.spending.notices[i], now)
	}
	s.spending.notices = nil
	return call(now)
}

func (f *spentSift) write(ctx context.Context) (count int, err error) {
	s := f.store
	select { // a write that is being drafted aside may build on any of them
	case s.aside.turn <- struct{}{}:
		defer func() { <-s.aside.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	hoped := f.Txns()
	err = s.judge.TakeBack(hoped, s.layers, func(spare func([]crdt.Entry)) error {
		return f.holdingWrites(func(now *view.View) error {
			txns := f.Txns()
			if len(txns) == 0 || !f.stillHolds(txns, now) {
				return nil
			}
			for _, id := range hoped {
				if _, spent := slices.BinarySearchFunc(txns, id, clock.Dot.Compare); spent {
					continue
				}
				record, err := now.Overlay.Get(crdt.TxnKey(id))
				if err != nil {
					return err
				}
				spare(record)
			}
			count = len(txns)
			return s.recent.Sifting(now, f.keys, f.commit)
		})
	})
	if err != nil {
		return 0, err
	}
	return count, nil
}

// stillHolds reports that nothing has happened to the transactions since they were found to be spent.
func (f *spentSift) stillHolds(txns []clock.Dot, now *view.View) bool {
	s := f.store
	hasFallen := func(id clock.Dot) bool { return now.Verdict(id) != crdt.Stands }
	return s.failed() == nil && s.Writer() == f.sent.Writer && s.sifting.lastNamed(f.sent.Writer) == f.sent &&
		now.Overlay.Follows(f.began.Overlay.Moment()) && !slices.ContainsFunc(txns, hasFallen)
}

// commit writes the sift in a group of its own, since a later write of the group would not see that it took anything.
func (f *spentSift) commit() error {
	s, w := f.store, &write{sift: &sift{f.sent.Writer, f.Finish()}, submission: new(submission)}
	s.spending.sifts.Add(1)
	_, err := s.tryCommit([]*write{w}, nil, nil)
	if err == nil {
		err = w.err
	}
	if err != nil {
		s.spending.sifts.Add(^uint64(0))
	}
	return err
}
