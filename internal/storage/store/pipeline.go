package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
)

// A group of writes is synced in the main file, and then in the mirror. While one group is in the mirror
// the next is staged and goes into the main file, so each file may be syncing all the time.
// The second group sees the first as it would an earlier write of its own, and is refused if that is.

// commitLock orders the groups. Whoever takes it with Lock has no group under way, in either file.
type commitLock struct {
	mu sync.Mutex
	// inMirror is the group that let go of mu before it had ended, if the last one did.
	inMirror *flight
}

// Lock also waits for the group that is in the mirror.
func (l *commitLock) Lock() {
	l.mu.Lock()
	_ = l.inMirror.await() // its own writes get its error
	l.inMirror = nil
}

func (l *commitLock) Unlock() { l.mu.Unlock() }

// lockBehind does not wait for that group, and returns it unless it has ended.
func (l *commitLock) lockBehind() *flight {
	l.mu.Lock()
	if l.inMirror != nil && l.inMirror.hasEnded() {
		l.inMirror = nil
	}
	return l.inMirror
}

// flight is a group on its way to the disk.
type flight struct {
	*stage
	ended chan struct{}
	err   error // set before it has ended
}

func (f *flight) hasEnded() bool {
	select {
	case <-f.ended:
		return true
	default:
		return false
	}
}

// await returns at once if f is nil.
func (f *flight) await() error {
	if f == nil {
		return nil
	}
	<-f.ended
	return f.err
}

// commit gives some leading writes their receipts or errors, and counts them.
// Once the next group may begin, it calls handOver with that count, unless it is about to return anyway.
func (s *Store) commit(writes []*write, handOver func(done int)) (done int) {
	ahead := s.commitMu.lockBehind()
	defer s.commitWatch.stop(s.commitWatch.start())
	this, unlock := &flight{ended: make(chan struct{}), err: errAbandoned}, sync.OnceFunc(s.commitMu.Unlock)
	defer unlock()
	defer close(this.ended)
	done, this.err = s.tryCommit(writes, ahead, func(st *stage, done int) {
		this.stage, s.commitMu.inMirror = st, this
		unlock()
		handOver(done)
	})
	if this.err != nil {
		refuseUnlessRepeated(writes[:done], this.err)
	}
	return done
}

// refuseUnlessRepeated is for a group that has failed. Even a refusal may rest on one of its
// earlier writes. A repeat of a durable write does not.
func refuseUnlessRepeated(writes []*write, err error) {
	for _, w := range writes {
		if !w.repeats {
			w.err = err
		}
	}
}

// tryCommit stages some leading writes behind the group ahead, if there is one, and enacts them. It returns
// only once that group has ended. If makeWay is set, it may call that to let the next group begin.
func (s *Store) tryCommit(writes []*write, ahead *flight, makeWay func(*stage, int)) (done int, err error) {
	defer func() { err = cmp.Or(ahead.await(), err) }()
	v, replay, err := s.judge.ViewToWrite(s.layers)
	if err != nil {
		return len(writes), err
	}
	defer v.Close()
	st := s.newStage(v, replay, ahead)
	done, err = st.addGroup(writes)
	s.keepRepeatsInDoubt(writes[:done])
	if err != nil || len(st.Spans) == 0 {
		return done, err
	}
	return done, s.enact(st, ahead, func() {
		if makeWay != nil && st.mayBeFollowed() {
			makeWay(st, done)
		}
	})
}

// mayBeFollowed reports that [stage.follow] can tell the next group all that this one does.
func (st *stage) mayBeFollowed() bool { return !st.doesMore && st.bytes <= maxGroupBytes }

// follow shows the stage the writes of the group ahead, which its view may or may not have.
func (st *stage) follow(ahead *stage) {
	st.receiptsAhead = ahead.Receipts
	if st.view.Overlay.Covers(ahead.Last()) {
		return
	}
	hasShown := func(e crdt.Entry) bool { return e.Seq <= ahead.Spans[0].From } // it is from the group before that
	for key, entries := range ahead.made {
		if fresh := slices.DeleteFunc(slices.Clone(entries), hasShown); len(fresh) > 0 {
			st.made[key] = fresh
		}
	}
}

// enact makes a stage durable, and then shows it. It calls inMain once only the mirror's sync is left.
func (s *Store) enact(st *stage, ahead *flight, inMain func()) error {
	if failure := s.failed(); failure != nil {
		return failure
	}
	if s.cfg.Staged != nil {
		s.cfg.Staged(st.Spans)
	}
	st.closeRecords()
	began := s.cfg.Now()
	if err := s.appendOwn(&st.Record, ahead, inMain); err != nil {
		return err
	}
	s.lastSync.Store(int64(s.cfg.Now().Sub(began)))
	s.seq, s.totals = st.seq, st.totals
	s.showOwn(&st.Record)
	return nil
}

// lastSyncTook is how long the last group took to become durable.
func (s *Store) lastSyncTook() time.Duration { return time.Duration(s.lastSync.Load()) }

// showOwn puts into effect a record that has been made durable. The caller holds commitMu, or is its group in the mirror.
func (s *Store) showOwn(rec *commitlog.Record) {
	s.receipts.Add(rec.Receipts)
	s.records.Add(rec.History...)
	err := s.show(rec.Spans)
	s.own = append(s.own, rec.Spans...)
	s.mu.Lock()
	s.unpublished = append(s.unpublished, rec.Spans...)
	s.mu.Unlock()
	if err != nil {
		panic(errors.Join(errors.New("store: the overlay refused a durable local write"), err))
	}
	s.announce(rec.Spans)
}
