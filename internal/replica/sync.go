package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// syncStore is the store as the relay sees it. Clients write without waiting for
// the loop, so the store may be ahead of what the relay has been handed.
type syncStore struct {
	*store.Store
	host      host.Host
	judging   bool // a job has spans that would have stopped the loop
	self      clock.WriterID
	published clock.Seq
	may       func(plan.Permits) bool
	judged    func([]crdt.Span)
	sifting   sifting
	// storing is whether it can store what neighbours send, and storedAt is when it last could.
	storing  finding
	storedAt time.Time
}

// Apply implements [relay.Store].
func (s *syncStore) Apply(spans []crdt.Span) error {
	bytes := 0
	for _, span := range spans {
		bytes += len(span.Rows)
	}
	if err := s.RoomFor(bytes); err != nil {
		return err
	}
	if s.judging {
		return store.ErrJudging
	}
	err := s.ApplyPromptly(spans)
	if errors.Is(err, crdt.ErrTooLong) {
		s.applyAside(slices.Clone(spans))
	}
	return err
}

// applyAside applies spans in a job. The relay has been refused them, so if the job fails it will offer them again.
// Otherwise it must be told: their sender may have gone, and left this node the only one that can pass them on.
func (s *syncStore) applyAside(spans []crdt.Span) {
	s.judging = true
	id, _ := s.Epoch()
	s.host.GoUrgently(func(context.Context) { _ = s.ApplyOn(id, spans) }, func() {
		s.judging = false
		s.judged(spans)
	})
}

// Ingest implements [relay.Store].
func (s *syncStore) Ingest(ctx context.Context, packed []string, leastBytes int) ([]int, error) {
	bytes := 0
	for _, run := range packed {
		bytes += len(run)
	}
	if err := s.RoomFor(bytes); err != nil {
		return nil, err
	}
	return s.Store.Ingest(ctx, packed, leastBytes)
}

// MayTakeRuns implements [relay.Store].
func (s *syncStore) MayTakeRuns() bool { return s.may(plan.TakeRuns) && !s.BusyForRuns() }

// MaySendRuns implements [relay.Store].
func (s *syncStore) MaySendRuns() bool { return s.may(plan.SendRuns) }

// UseKeys implements [relay.Store].
func (s *syncStore) UseKeys(ctx context.Context, id epoch.ID, use func(codec.Keys)) error {
	snap := s.Snapshot()
	if snap == nil {
		return store.ErrRepairing
	}
	defer snap.Close()
	if snap.ID() != id {
		return fmt.Errorf("the store has left epoch %s", id)
	}
	keys := snap.Keys(ctx)
	use(keys)
	return keys.Err()
}

// ForgetKeys implements [relay.Store].
func (s *syncStore) ForgetKeys() {
	if snap := s.Snapshot(); snap != nil {
		snap.ForgetKeys()
		snap.Close()
	}
}

// Clock implements [relay.Store].
func (s *syncStore) Clock() clock.Vector { return s.asPublished(s.BeyondCut()) }

// wholeClock has the cut's writers too.
func (s *syncStore) wholeClock() clock.Vector { return s.asPublished(s.Store.Clock()) }

func (s *syncStore) asPublished(c clock.Vector) clock.Vector {
	if c[s.self] > s.published {
		c[s.self] = s.published
	}
	return c
}

// publishOwn hands the relay what clients have written.
func (r *Replica) publishOwn() {
	own := r.store.TakeOwn()
	writer := r.store.Writer()
	// A write that the disk refused may take effect long after its writer has been replaced.
	isOfAnOldWriter := func(span crdt.Span) bool { return span.Writer != writer }
	if writer != r.sync.self || slices.ContainsFunc(own, isOfAnOldWriter) {
		defer r.relay.Reset() // so that it offers what the old one had yet to publish
	}
	if writer != r.sync.self { // the store has taken a new one
		r.sync.self, r.sync.published = writer, 0
	}
	own = slices.DeleteFunc(own, isOfAnOldWriter)
	if len(own) > 0 {
		r.sync.published = own[len(own)-1].To
		r.relay.Publish(own)
	}
}

func (r neighbours) NoteHeartbeat() { r.relay.NoteHeartbeat() }

// foretellSwap tells the relay when to expect one.
func (r *Replica) foretellSwap() {
	if p := r.rejoin.Progress(); r.epochs.fetching && p.RangesDone > 0 && p.Failure == nil && !r.homecoming.Offering() {
		byRanges := p.Elapsed * time.Duration(p.RangesTotal-p.RangesDone) / time.Duration(p.RangesDone)
		var cut clock.Vector
		if r.absence.sighted != nil && r.absence.sightedID == p.Vetted {
			cut = r.absence.sighted.Cut
		}
		r.relay.ExpectSwap(p.Vetted, cut, byRanges, r.mesh.RoundTrip())
	}
}

// synced reports whether the store holds all that the neighbours have offered.
func (r *Replica) synced() bool { return r.relay.CaughtUp() }

// resync has the relay start again from what the store really holds.
func (r *Replica) resync() {
	r.publishOwn()
	r.relay.Reset()
}
