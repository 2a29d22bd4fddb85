package view

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Spending finds a writer's spent transactions, among those that follow sent and end by upto.
func (v *View) Spending(ctx context.Context, sent clock.Dot, upto clock.Seq) (*crdt.Spending, error) {
	sent.Seq = max(sent.Seq, v.Snapshot.Manifest().Cut[sent.Writer])
	s, end := crdt.NewSpending(sent, upto), crdt.TxnKey(clock.Dot{Writer: sent.Writer, Seq: v.Overlay.Seq(sent.Writer)})
	for doc, err := range v.Overlay.Docs(ctx, crdt.TxnKey(sent)) {
		if err != nil {
			return nil, err
		}
		if doc.Key > end {
			break
		}
		if e := &doc.Entries[0]; crdt.IsRecord(doc.Key, e) {
			s.Consider(e, v)
		}
	}
	for _, key := range s.Keys() {
		entries, err := v.Entries(key)
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return nil, err
		}
		s.Examine(key, entries, v)
	}
	return s, nil
}

// TakeBack is [Judge.Admit] for this node's own sift of spent transactions, which write must show. The first view with that sift
// would otherwise judge everything afresh, while clients waited. The sift may spare some of the transactions, and write must
// give their records to spare before it shows anything.
func (j *Judge) TakeBack(txns []clock.Dot, take func() (*View, error), write func(spare func([]crdt.Entry)) error) error {
	a := new(admission)
	j.mu.Lock()
	v, err := j.viewLocked(take)
	if err != nil {
		j.mu.Unlock()
		return err
	}
	v.Close()
	fork := j.current.replay.Fork()
	a.at, a.expected, a.sifted, a.isSift = j.current.at, slices.Clone(j.current.expected), j.current.sifted+1, true
	j.ahead = a
	j.mu.Unlock()

	fork.TakeBack(txns)
	fork.Hurry()
	j.mu.Lock()
	a.replay = fork
	j.mu.Unlock()
	defer func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.ahead = nil
		a.replay.Close()
	}()
	return write(func(records []crdt.Entry) {
		j.mu.Lock()
		defer j.mu.Unlock()
		a.expect(records)
	})
}
