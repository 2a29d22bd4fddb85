package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A node makes two kinds of change by itself, so that the cost of a document does not grow
// with the number of depots that write it. It closes its running totals, which lets a fold
// add them into one sum. And it withdraws its own values that others have beaten.

// A swarm withdraws from about withdrawalsPerSec documents in a second, which is a third of the
// target's writes. A depot of a large one may do a few more, so that its steps are worth their syncs.
const withdrawalsPerSec, leastWithdrawalsPerSec = 10_000, 32

// docsPerListing share one segment, of which every depot hears, though they are withdrawn in many steps.
const docsPerListing = 4096

type tidying struct {
	close, withdraw, sift, lookAhead chore
	// expected is the last draft for which it has looked ahead.
	expected paxos.ValueID
	// A writer closes its running totals once in each epoch, or when it has [crdt.ManyTotals].
	// Doing so more often would give every busy counter more totals in the overlay.
	closeDue bool
	closedIn uint64

	surveyDue bool // a new epoch may have beaten any of this depot's values
	// surveyAt holds back withdrawals, but not the word on dropped values, for which readers of the list wait.
	surveyAt time.Time
	// beaten is what a survey under way has listed, and where it goes on.
	beaten store.Beaten
	// saidUpto is the epoch up to which this depot has given its word on dropped values, and triedUpto that of its last attempt.
	saidUpto, triedUpto uint64
	recalled            bool // what it had found of those before it started
}

// ballotHeard is the best moment to close: the cut that follows will hold the change.
func (t *tidying) ballotHeard(now epoch.ID) {
	if t.closedIn != now.Number {
		t.closeDue, t.closedIn = true, now.Number
	}
}

// surveyAfter lets a returning depot's backlog leave before it looks for more to withdraw. See journal 78.
const surveyAfter = 10 * time.Second

func (t *tidying) swapped(now epoch.ID, at time.Time) {
	missedBallot := t.closedIn+1 != now.Number
	t.closeDue = t.closeDue || missedBallot
	if !t.surveyDue {
		t.surveyDue, t.surveyAt = true, at.Add(surveyAfter)
	}
}

func (r *Replica) closeTotals() {
	if t := &r.tidying; t.close.ready(r) && (t.closeDue || r.state != api.StateOffline && r.store.TakeManyTotals()) {
		t.closeDue, t.close.urgent = false, true
		t.close.start(r, "close the running totals", func(context.Context) error { return r.store.CloseTotals() }, nil)
	}
}

// tendMerge starts the two chores that the merge rules need of a writer: closing its
// counters' running totals, and withdrawing its beaten values.
func (r *Replica) tendMerge() {
	t := &r.tidying
	r.closeTotals()
	r.lookAhead()
	if r.cfg.SiftEagerly && r.sync.sifting.due.Load() && t.sift.ready(r) {
		t.sift.start(r, "sift the backlog", func(ctx context.Context) error { r.sync.sift(ctx); return nil }, nil)
	}
	if r.cfg.SiftEagerly {
		t.surveyAt = time.Time{} // or most of a simulated history's faults would be over by then
	}
	// Withdrawing can wait for a rejoin to end, and is no use to a node that is alone.
	if r.state != api.StateCurrent || !t.withdraw.ready(r) || r.host.Now().Sub(t.withdraw.ended) < time.Second {
		return
	}
	switch {
	case r.tendWord(): // it is no upkeep, since others refuse this depot's list until they have it
	case !r.cfg.SiftEagerly && r.isRushed(), r.host.Now().Before(t.surveyAt):
	case t.beaten.Len() == 0:
		if t.surveyDue || t.beaten.Next != "" {
			r.listSome()
		}
	case r.listIsKept():
		r.withdrawSome()
	}
}

// listIsKept reports that this depot's superseded values are on enough disks. If damage has taken some first, they must be found again.
func (r *Replica) listIsKept() bool {
	list := r.aside.Superseded()
	if !r.aside.Lost(list) {
		return r.aside.Kept(list)
	}
	r.store.ForgetListing()
	r.tidying.beaten, r.tidying.surveyDue, r.tidying.triedUpto = store.Beaten{}, true, 0
	return false
}

// Every Removal goes to every depot, and after a storm there may be millions. They are
// not urgent, so each depot keeps to its share of a rate for the whole swarm.
func (r *Replica) withdrawalsPerStep() int {
	return max(leastWithdrawalsPerSec, withdrawalsPerSec/max(1, len(r.members.Counted())))
}

// listSome takes the next step of a survey.
func (r *Replica) listSome() {
	t := &r.tidying
	from, most := t.beaten.Next, max(docsPerListing, r.withdrawalsPerStep())
	t.surveyDue = t.surveyDue && from != ""
	var beaten store.Beaten
	t.withdraw.start(r, "list beaten values", func(ctx context.Context) (err error) {
		beaten, err = r.store.ListBeaten(ctx, from, most)
		return err
	}, func(err error) {
		if err == nil {
			t.beaten = beaten
		}
		t.surveyDue = t.surveyDue || err != nil && from == ""
	})
}

func (r *Replica) withdrawSome() {
	t := &r.tidying
	beaten, most := t.beaten, r.withdrawalsPerStep()
	t.withdraw.start(r, "withdraw beaten values", func(ctx context.Context) (err error) {
		beaten, err = r.store.Withdraw(ctx, beaten, most)
		return err
	}, func(error) {
		if t.beaten = beaten; beaten.Len() == 0 {
			t.beaten = store.Beaten{Next: beaten.Next} // which lets go of the documents
		}
	})
}

// sifting withdraws a returning depot's beaten values before its backlog is first
// sent. A run holds only net effects, so those values then never cross a link.
type sifting struct {
	mu sync.Mutex
	// due says that the node has fetched an epoch, and has yet to sift against it.
	due        atomic.Bool
	running    atomic.Bool
	leastBytes atomic.Int64 // the shortest average value that is worth it
}

// siftWorthBytes is what withdrawing a value must save the swarm, to be worth holding the backlog
// up for. The work falls on one processor, while the saving grows with the number of depots that
// return together. So a small swarm withdraws its short values later. See journal 78.
const siftWorthBytes = 300

func (s *sifting) becomeDue(depots int, eagerly bool) {
	s.leastBytes.Store(int64(1 + siftWorthBytes/max(depots, 1)))
	if eagerly {
		s.leastBytes.Store(0)
	}
	s.due.Store(true)
}

// Runs implements [relay.Store]. The first call after a rejoin also writes: it
// withdraws this depot's beaten values, so that the runs leave them out.
func (s *syncStore) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	s.sifting.mu.Lock()
	defer s.sifting.mu.Unlock()
	s.siftIfDue(ctx)
	runs, err := s.Store.Runs(ctx, after)
	for _, run := range runs {
		if run.Writer == s.Writer() {
			s.NoteSent(clock.Dot{Writer: run.Writer, Seq: run.To})
		}
	}
	return runs, err
}

// streaming is [relay.Config.Streaming].
func (s *syncStore) streaming(span crdt.Span) {
	if span.Writer == s.self {
		s.NoteSent(clock.Dot{Writer: span.Writer, Seq: span.To})
	}
}

func (s *syncStore) sift(ctx context.Context) {
	s.sifting.mu.Lock()
	defer s.sifting.mu.Unlock()
	s.siftIfDue(ctx)
}

func (s *syncStore) siftIfDue(ctx context.Context) {
	if s.sifting.due.Swap(false) {
		s.sifting.running.Store(true)
		defer s.sifting.running.Store(false)
		_ = s.Sift(ctx, int(s.sifting.leastBytes.Load())) // if this fails the values travel, and are withdrawn later
	}
}
