package rules

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A leaf waits answerWithin for its upstream. Its pause after a failure doubles from firstPause to lastPause.
const answerWithin, firstPause, lastPause = 20 * time.Second, time.Second, 10 * time.Minute

// Config is the rest of the node. Its functions are called on the loop.
type Config struct {
	Book
	Name  string
	Chore host.Chore
	Now   func() time.Time
	// MayReport is false while a report would hide something: see [Reporter].
	MayReport func() bool
	// Lane returns the store of a leaf's urgent prefixes, or nil. It reports false while that is being set up.
	Lane func() (_ *store.Store, settled bool)
	// Upstream is nil at a depot. At a leaf it returns the link to one that takes statements, or zero.
	Upstream func() host.Link
	// Ask sends a request to that one's [Book.Answer].
	Ask func(request []byte, wait time.Duration, done func(ask.Outcome))
}

// Reporter keeps one site's report true. It belongs to the loop.
//
// It looks again at each start, at each epoch and after damage, and a leaf tells each new upstream. So a report that
// was lost with a disk is made again. A depot must first have named its leaves to the swarm, or nobody would wait for those.
type Reporter struct {
	Config
	stated    grounds // of the statement; zero until there is one
	statement statement

	// The rest are for a leaf.
	toldOn  host.Link // zero until an upstream has recorded the statement
	asking  bool
	askedOn host.Link
	pause   time.Duration
	retryAt time.Time
}

// grounds is what a statement rests on.
type grounds struct {
	store, lane          *store.Store
	version, laneVersion uint64
}

// Tick does what is due. It does no I/O.
func (r *Reporter) Tick() {
	if r.Store.RulesVersion() == 0 {
		return
	}
	lane, settled := r.Lane()
	now := grounds{store: r.Store, lane: lane, version: r.Store.RulesVersion()}
	if lane != nil {
		now.laneVersion = lane.RulesVersion()
	}
	switch {
	case !settled || r.asking || !r.Chore.Ready():
	case now != r.stated:
		r.restate(now)
	case r.Upstream != nil && len(r.statement.ids) > 0:
		r.tell()
	}
}

func serves(s *store.Store) bool {
	_, behind := s.Behind()
	_, manifest := s.Epoch()
	return behind == nil && manifest != nil && s.Failure() == nil
}

func (r *Reporter) restate(on grounds) {
	if !r.MayReport() || !serves(on.store) || on.lane != nil && !serves(on.lane) {
		return
	}
	var s statement
	r.Chore.Start("report which rules this site enforces", func(context.Context) (err error) {
		if s, err = r.state(on); err == nil && r.Upstream == nil && len(s.ids) > 0 {
			_, err = r.record(s)
		}
		return err
	}, func(err error) {
		if err == nil {
			r.stated, r.statement, r.toldOn, r.askedOn = on, s, 0, 0
		}
	})
}

// state speaks for both of a leaf's stores, since clients write to either.
func (r *Reporter) state(on grounds) (statement, error) {
	if set, err := on.store.Rules(); err != nil || len(set.IDs) == 0 {
		return statement{}, err
	}
	w, err := on.store.Watershed()
	if err == nil && on.lane != nil {
		var urgent store.Watershed
		urgent, err = on.lane.Watershed()
		w.IDs = slices.DeleteFunc(w.IDs, func(id string) bool { return !slices.Contains(urgent.IDs, id) })
		w.Epoch, w.Last = max(w.Epoch, urgent.Epoch), append(w.Last, urgent.Last...)
	}
	return statement{r.Name, w.IDs, MarkOf(w)}, err
}

// tell gives a leaf's statement to its upstream, once on each link.
func (r *Reporter) tell() {
	link := r.Upstream()
	if link == 0 || link == r.toldOn || link == r.askedOn && r.Now().Before(r.retryAt) {
		return
	}
	if link != r.askedOn {
		r.askedOn, r.pause = link, firstPause
	}
	r.asking = true
	r.Ask(r.statement.encode(), answerWithin, func(o ask.Outcome) {
		if r.asking = false; string(o.Answer) == recorded {
			r.toldOn = link
		}
		r.retryAt, r.pause = r.Now().Add(r.pause), min(2*r.pause, lastPause)
	})
}
