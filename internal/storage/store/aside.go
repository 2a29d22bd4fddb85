package store

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Each step of a write resolves its whole document, so a batch on wide ones can take minutes. Other writers
// must not wait for that. A write that proves slow is put off, and is then drafted aside, on its client's
// goroutine and with no lock. It goes through the queue again only to be logged.
//
// Meanwhile its keys are reserved: this node's other writes to them wait, so its conditions and its totals
// stay true. Peers' changes and swaps go on, as they do beside any write. A draft that
// would no longer mean what its client asked for is made again: see [stage.canLog].
//
// Entries name their change, and cannot be numbered afresh. So the draft leaves some numbers free for
// the writes that overtake it. Those that they do not take stay unused: see [skips].
type aside struct {
	turn     chan struct{} // full while a write is drafted aside, or one that had to wait for it is made
	refusals chan error    // for those that wait for the turn
	reserved atomic.Pointer[reservation]
	stopping atomic.Bool
}

func newAside() *aside { return &aside{turn: make(chan struct{}, 1), refusals: make(chan error)} }

var errStopping = api.Errorf(api.CodeUnavailable, "this node is stopping, and has not made the write")

// stop turns away the write that is being drafted, and those that wait for it. It returns once they have left the store.
func (a *aside) stop() {
	a.stopping.Store(true)
	a.turn <- struct{}{}
	<-a.turn
}

// maxWorkInTurn is the [crdt.Footprint] of all that one submission may resolve and make while others
// wait, but for its last step. That is some tenths of a second. Tests change it.
var maxWorkInTurn = 32 << 20

// A draft first leaves no numbers free, as it may have the node to itself. It starts again whenever it has left too few.
const leastHeadroom, headroomGrowth = 1024, 8

// Why a write was put off. No client sees these.
var (
	errSlow     = errors.New("the write must be drafted aside")
	errReserved = errors.New("the write must wait for one that is being drafted aside")
	errGivesWay = errors.New("the write must go to the back of the queue")
	errGoing    = errors.New("the write must wait until the changes that it would rest on have gone")
)

func isPutOff(err error) bool {
	return errors.Is(err, errSlow) || errors.Is(err, errReserved) || errors.Is(err, errGivesWay) || errors.Is(err, errGoing) ||
		errors.Is(err, errDisplaces)
}

// submission is some writes that joined the queue together. Only the queue's leader uses it.
type submission struct {
	work    int  // as in [maxWorkInTurn]
	isAlone bool // it has just one write
	putOff  bool // one of them was, and so the later ones must be, to keep their order
}

// reservation is the keys of the write that is being drafted aside.
type reservation struct {
	by   *write
	keys map[string]bool // true for those that it writes to, and does not only look at
}

// bars reports whether another write's step must wait. Two may look at one key, as all writes to a zone do at its record.
func (r *reservation) bars(s step) bool {
	written, reserved := r.keys[s.key]
	return written || reserved && s.make != nil
}

// putsOff says why a write cannot be staged now, if it cannot.
func (a *aside) putsOff(w *write) error {
	if w.submission.putOff || w.submission.work > maxWorkInTurn {
		return errGivesWay
	}
	r := a.reserved.Load()
	if r == nil || r.by == w || w.rebuts != nil { // a rebuttal changes no document, and must be in time
		return nil
	}
	// A write with no steps closes totals, withdraws values or finds a watershed, and so concerns any document.
	if len(w.steps) == 0 || slices.ContainsFunc(w.steps, r.bars) {
		return errReserved
	}
	return nil
}

// refuseWaiting answers the writes that wait for the turn.
func (a *aside) refuseWaiting(err error) {
	for {
		select {
		case a.refusals <- err:
		default:
			return
		}
	}
}

// takeTurn goes by order of arrival, so that a stream of slow writes starves nobody.
func (a *aside) takeTurn(w *write) error {
	if w.script != nil && w.script.Impatient {
		select {
		case a.turn <- struct{}{}:
			return nil
		default:
			return ErrOccupied
		}
	}
	select {
	case a.turn <- struct{}{}:
		return nil
	case err := <-a.refusals:
		return err
	}
}

// resume goes on with some writes that were put off, and returns those that have yet to be made.
func (s *Store) resume(writes []*write) []*write {
	first := writes[0]
	if errors.Is(first.err, errGivesWay) {
		return s.queueAll(writes)
	}
	if errors.Is(first.err, errDisplaces) { // without the turn, which the listing may need
		return s.resumeDisplacing(writes)
	}
	if errors.Is(first.err, errGoing) { // without the turn, which the drop's listings may need
		if err := s.awaitDeparture(); err != nil {
			refuseAll(writes, err)
			return nil
		}
	}
	if err := s.aside.takeTurn(first); errors.Is(err, ErrOccupied) {
		first.err = err
		return writes[1:]
	} else if err != nil {
		refuseAll(writes, err)
		return nil
	}
	defer func() { <-s.aside.turn }()
	if s.aside.stopping.Load() {
		refuseAll(writes, errStopping)
		return nil
	}
	if !errors.Is(first.err, errSlow) {
		return s.queueAll(writes)
	}
	if s.commitAside(first); errors.Is(first.err, errGoing) || errors.Is(first.err, errDisplaces) {
		return writes
	}
	return writes[1:]
}

// commitAside gives a slow write its outcome. The caller has the turn.
func (s *Store) commitAside(w *write) {
	r := &reservation{by: w, keys: map[string]bool{}}
	for _, step := range w.steps {
		r.keys[step.key] = r.keys[step.key] || step.make != nil
	}
	s.aside.reserved.Store(r)
	defer s.aside.reserved.Store(nil)
	w.slow = true
	// The first pass through the queue waits for the earlier writes to its keys, and gives it its terms.
	for headroom := clock.Seq(0); len(s.queueAll([]*write{w})) > 0; headroom = max(leastHeadroom, headroomGrowth*headroom) {
		if w.draft, w.err = s.draftAside(w, headroom); s.aside.stopping.Load() {
			w.err = errStopping
		}
		if w.err != nil && !errors.Is(w.err, errSlow) {
			return
		}
	}
	if w.err == nil && w.draft != nil && w.draft.skipped > 0 {
		s.saveSkips()
	}
}

// draftAside fails with [errSlow] if it has to start again.
func (s *Store) draftAside(w *write, headroom clock.Seq) (*draft, error) {
	v, replay, err := s.judge.ViewToWrite(s.layers)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	defer replay.Close()
	st := s.stageOn(v, replay, w.terms)
	st.seq, w.receipt.Epoch = v.Overlay.Seq(st.writer)+headroom, v.Epoch()
	if v.Overlay.Seq(st.writer) < w.terms.seq { // damage has cut the overlay back
		return nil, ErrRepairing
	}
	return st.draft(w)
}

// mayGoOn is asked before each step of a write.
func (st *stage) mayGoOn(w *write, work int) bool {
	if w.slow {
		return st.store.Seq(st.writer) <= st.seq && !st.store.aside.stopping.Load()
	}
	return work <= maxWorkInTurn
}

// maxClockLeap is well under the least error for which the node postpones deadlines.
const maxClockLeap = time.Second

// addSlow stages a slow write's draft, or else gives it the terms for another.
func (st *stage) addSlow(w *write) error {
	if st.canLog(w.draft, w.terms) && w.order().allows(w.draft.change, st) {
		// It may fall to a claim that has arrived since. Another draft then finds whether its conditions still hold.
		err := st.addDraft(w, w.draft)
		if !errors.Is(err, errFallsAtOnce) || w.hasFallen {
			return err
		}
		w.hasFallen = true
	}
	w.terms = st.terms
	return errSlow
}

// canLog reports whether a draft that was made aside, on some earlier terms, is still good.
func (st *stage) canLog(a *draft, then terms) bool {
	if a == nil || then.writer != st.writer || a.after < st.seq {
		return false
	}
	// Damage may have taken a document that it edits. So may an epoch, if it would have renewed that.
	damaged := then.falls != st.falls
	expired := a.deadline != 0 && a.deadline <= st.EpochTime() && a.epoch != st.view.Epoch()
	// The node goes over its deadlines when it learns the time, and does not see a draft's.
	learntTheTime := hasLeapt(st.now-then.now, st.steady.Sub(then.steady)) || then.unsure && !st.unsure || then.outvoted > 0 && st.outvoted == 0
	return !damaged && !expired && !learntTheTime
}
