package view

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// backlog is some runs that are being judged while live changes go on. Its session expects those.
type backlog struct {
	session
	changed []crdt.KeySet
	isStale bool // the replay from which it was forked has been retired
}

// AdmitBacklog is [Judge.Admit] for runs, which may take many seconds to judge. So it first judges them on a fork, while other
// spans are admitted and a swap may come. That fork then catches up. Only what is left is done in turn: the caller must call
// admit when no other admission or swap can run.
func (j *Judge) AdmitBacklog(spans []crdt.Span, take func() (*View, error), o Target, inTurn func(admit func() error) error) error {
	a, b := &admission{records: recordsOf(spans)}, new(backlog)
	defer func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		if j.backlog == b {
			j.backlog = nil
		}
		b.replay.Close()
	}()
	if v, fork, reached := j.startBacklog(b, a, spans, take); fork != nil {
		a.backlog = b
		j.judgeBacklog(b, fork, v, a.freshIn(v), reached, take)
	}
	return inTurn(func() error { return j.admit(a, spans, 0, take, o) })
}

// startBacklog is like [Judge.goAhead]. It returns nothing if there is another backlog.
func (j *Judge) startBacklog(b *backlog, a *admission, spans []crdt.Span, take func() (*View, error)) (*View, *crdt.Replay, clock.Vector) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.backlog != nil {
		return nil, nil, nil
	}
	v, reached := j.viewToJudge(a, spans, take)
	if v == nil {
		return nil, nil, nil
	}
	b.expected, b.sifted = slices.Clone(j.current.expected), j.current.sifted
	if j.ahead != nil {
		b.expect(j.ahead.records)
	}
	j.backlog = b
	return v, j.current.replay.Fork(), reached
}

// judgeBacklog judges the runs' notices, and then those that have shown meanwhile, for as long as it gains. It closes the view.
// If it fails, the backlog is left with no replay, and the admission does all the work.
func (j *Judge) judgeBacklog(b *backlog, fork *crdt.Replay, v *View, notices []crdt.Entry, reached clock.Vector, take func() (*View, error)) {
	const fewNotices = 100
	fork.KeepUnwatched(true) // no view has the runs' deletes and deadlines yet
	for before := -1; ; {
		changed, err := fork.Advance(notices, either{v.Overlay, reached}, v.Snapshot.Get, v.Overlay.Get)
		v.Close()
		isDone := before >= 0 && (len(notices) < fewNotices || len(notices) >= before*3/4)
		if before = len(notices); err == nil {
			v, notices, err = j.sinceBacklog(b, fork, changed, isDone, take)
		}
		if err != nil {
			fork.Close()
		}
		if err != nil || v == nil {
			return
		}
	}
}

// sinceBacklog ends one step of that. It returns the next view, and the notices that are new in it.
func (j *Judge) sinceBacklog(b *backlog, fork *crdt.Replay, changed crdt.KeySet, isDone bool, take func() (*View, error)) (*View, []crdt.Entry, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if b.changed = append(b.changed, changed); isDone {
		b.replay = fork
		return nil, nil, nil
	}
	v, err := j.viewLocked(take)
	if err != nil {
		return nil, nil, err
	}
	if !j.isCurrent(b) {
		v.Close()
		b.replay = fork // to be closed
		return nil, nil, nil
	}
	return v, b.takeShown(v.Overlay, v.Snapshot.Manifest().Cut), nil
}

// isCurrent reports whether the present replay still has all that a backlog's had when it was forked.
func (j *Judge) isCurrent(b *backlog) bool { return !b.isStale && b.sifted == j.current.sifted }

// takeOverBacklog gives an admission that has just begun the fork that has judged its spans, if there is one.
// It returns the notices that the fork has yet to take.
func (j *Judge) takeOverBacklog(a *admission, v *View) (fork *crdt.Replay, left []crdt.Entry) {
	b := a.backlog
	if b == nil {
		return nil, nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.backlog = nil; b.replay == nil || !j.isCurrent(b) {
		return nil, nil
	}
	fork, b.replay, a.changed = b.replay, nil, append(a.changed, b.changed...)
	return fork, b.takeShown(v.Overlay, v.Snapshot.Manifest().Cut)
}
