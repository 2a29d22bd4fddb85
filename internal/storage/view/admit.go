package view

import (
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

// admission is some of a peer's spans, which are being judged on a fork of the replay.
type admission struct {
	// session expects this node's own records, which go on coming. Its replay is nil until the spans are judged.
	session
	// records is those of the spans. The current session is told of them only if the fork is no use.
	records []crdt.Entry
	// first and last end the first and the last of the spans that are new.
	first, last clock.Dot
	changed     []crdt.KeySet
	backlog     *backlog // that has judged the spans already, if any
	// isSift says that it is for [Judge.TakeBack] instead, and has no spans.
	isSift bool
}

// Admit is [Judge.Show] for a peer's spans. It judges them before they show, and without holding
// clients up: a backlog may have many seconds' worth of transactions, and so may wake as many.
//
// It works on a fork. Views that are taken meanwhile go on with the old replay, which judges this
// node's new transactions as usual. The fork judges those again when it takes that one's place.
// Only one Admit may run at a time, and no swap beside it.
//
// If judging passes the limit, which is as in [crdt.Replay.Limit], or is likely to, it gives up and shows nothing.
func (j *Judge) Admit(spans []crdt.Span, limit int, take func() (*View, error), o Target) error {
	return j.admit(&admission{records: recordsOf(spans)}, spans, limit, take, o)
}

func (j *Judge) admit(a *admission, spans []crdt.Span, limit int, take func() (*View, error), o Target) error {
	v, fork, after := j.goAhead(a, spans, take)
	if fork == nil {
		return j.show(spans, a.records, o)
	}
	defer v.Close()
	further, fresh := j.takeOverBacklog(a, v)
	if further != nil {
		fork.Close()
		fork = further
	} else {
		fresh = a.freshIn(v)
	}
	changed, err := crdt.KeySet{}, crdt.ErrTooLong
	if limit == 0 || usualTurns(fresh) <= limit {
		fork.Limit(limit)
		changed, err = fork.Advance(fresh, after, v.Snapshot.Get, v.Overlay.Get)
		fork.Limit(0)
	}
	fork.KeepUnwatched(false)
	fork.Hurry()
	j.mu.Lock()
	if err == nil {
		a.replay, a.changed = fork, append(a.changed, changed)
	} else {
		fork.Close()
	}
	j.mu.Unlock()

	if !errors.Is(err, crdt.ErrTooLong) {
		err = o.Apply(spans)
	}
	now := o.View()
	defer now.Close()
	j.mu.Lock()
	j.admitIfShown(now)
	j.ahead = nil
	a.replay.Close()
	j.mu.Unlock()
	if err != nil {
		j.forgetRefused(spans, o)
	}
	return err
}

// freshIn returns the spans' records that a view lacks.
func (a *admission) freshIn(v *View) []crdt.Entry {
	if isHeld := func(e crdt.Entry) bool { return v.Covers(e.Dot()) }; slices.ContainsFunc(a.records, isHeld) {
		return slices.DeleteFunc(slices.Clone(a.records), isHeld)
	}
	return a.records
}

// usualTurns is what some notices take to judge if they disturb nothing: each transaction gets a place, and then a verdict.
func usualTurns(notices []crdt.Entry) (turns int) {
	for i := range notices {
		if notices[i].Kind == crdt.Record {
			turns += 2
		}
	}
	return turns
}

// goAhead returns the present view, a fork of its replay, and what will be known once the spans
// are applied. It returns nothing if they need not be judged in advance, or cannot be.
func (j *Judge) goAhead(a *admission, spans []crdt.Span, take func() (*View, error)) (*View, *crdt.Replay, crdt.Known) {
	j.mu.Lock()
	defer j.mu.Unlock()
	v, reached := j.viewToJudge(a, spans, take)
	if v == nil {
		return nil, nil, nil
	}
	a.at, a.expected, a.sifted = j.current.at, slices.Clone(j.current.expected), j.current.sifted
	j.ahead = a
	if j.next != nil {
		j.next.expect(a.records)
	}
	if j.backlog != nil && j.backlog != a.backlog {
		j.backlog.expect(a.records)
	}
	return v, j.current.replay.Fork(), either{v.Overlay, reached}
}

// viewToJudge returns that view, and how far the spans go beyond it.
func (j *Judge) viewToJudge(a *admission, spans []crdt.Span, take func() (*View, error)) (*View, clock.Vector) {
	if s := j.current; len(a.records) == 0 && (s == nil || s.replay == nil || !s.replay.Awaits()) {
		return nil, nil
	}
	v, err := j.viewLocked(take)
	if err != nil {
		return nil, nil
	}
	reached := clock.Vector{}
	for _, span := range spans {
		if start := (clock.Dot{Writer: span.Writer, Seq: span.From}); !v.Covers(start) && !reached.Covers(start) {
			clear(reached) // the overlay will stop at this gap
			break
		}
		if end := (clock.Dot{Writer: span.Writer, Seq: span.To}); !v.Covers(end) && !reached.Covers(end) {
			if len(reached) == 0 {
				a.first = end
			}
			reached.Raise(end)
			a.last = end
		}
	}
	if len(reached) == 0 {
		v.Close()
		return nil, nil
	}
	return v, reached
}

// admitIfShown ends the admission, once the overlay has any of its spans.
func (j *Judge) admitIfShown(v *overlay.View) {
	a, s := j.ahead, j.current
	if a == nil || !v.Covers(a.first) || a.isSift && v.SpentSifts() < a.sifted {
		return
	}
	j.ahead = nil
	if a.replay == nil || !v.Covers(a.last) {
		s.expect(a.records)
		return
	}
	s.replay.Close()
	s.replay, s.at, s.expected, s.sifted, a.replay = a.replay, a.at, a.expected, a.sifted, nil
	for _, keys := range a.changed {
		j.noteChanged(keys)
	}
}
