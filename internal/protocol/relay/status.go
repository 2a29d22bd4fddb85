package relay

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Stats describes the relay. Unsigned fields count from its start; bytes are
// those of frames' bodies.
type Stats struct {
	// BytesOut is the sum of the next five. CatchUpBytesOut are the streamed changes that a neighbour lacked when it subscribed.
	BytesOut                                                                  uint64
	LiveBytesOut, CatchUpBytesOut, ReportBytesOut, RunBytesOut, OfferBytesOut uint64
	ControlBytesIn, SpanBytesIn, RunBytesIn                                   uint64
	// SpansIn were applied, runs included. WastedSpans were repeats, or came out of turn.
	SpansIn, WastedSpans, WastedSpanBytes uint64
	// BatchesPutOff came while the loop had no time for them. Drains are the times that they were so many that it stopped its streams.
	BatchesPutOff, Drains uint64
	// RunsIn were downloaded whole. WastedRunBytes came, and were never applied.
	RunsIn, WastedRunBytes, UnpackJobs uint64
	// Applied is the bytes of those that were applied. FailedTables were begun for some of them, in vain.
	Applied      RunBytes
	FailedTables uint64
	// ResumedRunBytes had come before a long outage, and did not have to come again.
	ResumedRunBytes uint64
	// Switches went to a better source; Stalls left one that was not delivering.
	Switches, Stalls  uint64
	Scans, RunsPacked uint64
	// AbridgedRunsIn are those of RunsIn that named their keys by place.
	AbridgedRunsIn uint64

	Neighbours int // on this epoch
	Writers    int
}

// RunBytes divides runs by how they were applied: as tables, or else row by row. That was because
// their table failed, because the store declined them, or because too few came together.
type RunBytes struct{ AsTables, Failed, Declined, TooFew uint64 }

// Stats returns the present figures.
func (r *Relay) Stats() Stats {
	stats := r.stats
	stats.RunBytesOut, stats.OfferBytesOut = uint64(r.traffic.BytesOut-r.traffic.ControlBytesOut), uint64(r.traffic.ControlBytesOut)
	stats.BytesOut = stats.LiveBytesOut + stats.CatchUpBytesOut + stats.ReportBytesOut + stats.RunBytesOut + stats.OfferBytesOut
	stats.RunBytesIn = uint64(r.traffic.BytesIn - r.traffic.ControlBytesIn)
	stats.ControlBytesIn += uint64(r.traffic.ControlBytesIn)
	stats.WastedRunBytes += uint64(r.traffic.DuplicateBytes)
	stats.Writers = len(r.writers)
	for _, p := range r.peers {
		if r.inStep(p) {
			stats.Neighbours++
		}
	}
	return stats
}

// CaughtUp reports whether the node has neighbours on its epoch, and has
// received all that they held when they met. It stays true through ordinary
// traffic, new links and a rollout, and turns false at a large gap.
func (r *Relay) CaughtUp() bool { return r.caughtUp }

// Trails reports that the node lacks changes which a neighbour on its epoch has had for longer than that.
func (r *Relay) Trails(by time.Duration) bool {
	now := r.host.Now()
	return slices.ContainsFunc(r.in.behind, func(w *writerState) bool { return w.have < w.wanted && now.Sub(w.wantedAt) > by })
}

// Doubt ends CaughtUp until it has been shown again. It is for a node that has been cut off together with
// its neighbours: it was level with those all along, and its new ones are the ones that matter.
func (r *Relay) Doubt() { r.caughtUp = false }

// Offers is what the neighbours on this epoch are known to hold, where that is more than this node does.
func (r *Relay) Offers() clock.Vector {
	offers := clock.Vector{}
	for _, w := range r.writers {
		for _, s := range w.subscriptions {
			if s.has > w.have && r.inStep(s.peer) {
				offers.Raise(clock.Dot{Writer: w.id, Seq: s.has})
			}
		}
	}
	return offers
}

// Gap says that a neighbour on this epoch has more of a writer's changes than this node does.
type Gap struct {
	Link  host.Link
	Depot string
	Has   clock.Seq
	// First says that it had some of them when the two met, and Long that they are too many to be streamed at once.
	First, Long bool
	// Unreadable says that they came damaged, and that no sound neighbour has them.
	Unreadable bool
}

// Gaps yields this node's last change of each writer on which neighbours are ahead. The slice is reused.
func (r *Relay) Gaps() iter.Seq2[clock.Dot, []Gap] {
	return func(yield func(clock.Dot, []Gap) bool) {
		var gaps []Gap
		for _, w := range r.in.behind {
			gaps = gaps[:0]
			unreadable := r.isUnreadable(w)
			for _, s := range w.subscriptions {
				if r.isAhead(s) {
					gaps = append(gaps, Gap{
						Link: s.peer.link, Depot: s.peer.depot, Has: s.has,
						First: s.hadFirst > w.have, Long: r.isLong(w, s.has), Unreadable: unreadable,
					})
				}
			}
			if len(gaps) > 0 && !yield(clock.Dot{Writer: w.id, Seq: w.have}, gaps) {
				return
			}
		}
	}
}

// isLong does not count the changes of a writer that is being streamed: a fast
// one is always many changes ahead, but only for a moment.
func (r *Relay) isLong(w *writerState, upTo clock.Seq) bool {
	isLive := w.state == streaming && w.have >= w.goal
	return !isLive && upTo > w.have+r.cfg.SmallGap
}

// InStep reports whether the node has neighbours, and has lately had one on its epoch.
func (r *Relay) InStep() bool {
	return len(r.peers) > 0 && r.host.Now().Sub(r.inStepAt) <= rolloutGrace
}

// Offered reports whether more of a writer's changes are to be had: a neighbour on this
// epoch has them, or they have come and wait to be applied.
func (r *Relay) Offered(id clock.WriterID) bool {
	w := r.byWriter[id]
	return w != nil && (w.state == unpacking || slices.ContainsFunc(w.subscriptions, r.isAhead))
}

// Acked reports whether some neighbour is known to hold the change, and so to have logged it.
func (r *Relay) Acked(dot clock.Dot) bool {
	if r.cut.Covers(dot) && slices.ContainsFunc(r.peers, r.inStep) {
		return true
	}
	w := r.byWriter[dot.Writer]
	return w != nil && slices.ContainsFunc(w.subscriptions, func(s *subscription) bool { return s.has >= dot.Seq })
}

// Holders counts the neighbours on this epoch among some depots, and those of them that are known to hold all these changes.
func (r *Relay) Holders(changes clock.Vector, among func(depot string) bool) (holders, of int) {
	dots := changes.Beyond(r.cut).Dots()
	for _, p := range r.peers {
		if !r.inStep(p) || !among(p.depot) {
			continue
		}
		lacks := func(d clock.Dot) bool {
			w := r.byWriter[d.Writer]
			return w == nil || w.on(p).has < d.Seq
		}
		if of++; !slices.ContainsFunc(dots, lacks) {
			holders++
		}
	}
	return holders, of
}

func (r *Relay) updateCaughtUp(now time.Time) {
	if slices.ContainsFunc(r.peers, r.inStep) {
		r.inStepAt = now
	}
	isFarBehind := func(w *writerState) bool { return r.isFarBehind(w, now) }
	switch {
	case !r.InStep(), slices.ContainsFunc(r.in.behind, isFarBehind):
		r.caughtUp = false
	case !r.caughtUp:
		_, all := r.HasClocks()
		r.caughtUp = all && !slices.ContainsFunc(r.peers, r.heldMoreAtFirst)
	}
}

// heldMoreAtFirst reports that the node has yet to get changes that the neighbour held when they met.
func (r *Relay) heldMoreAtFirst(p *peer) bool {
	return r.inStep(p) && p.clockEpoch == r.epoch.Number && slices.ContainsFunc(p.theirNames, func(s *subscription) bool {
		return s.hadFirst > s.writer.have && !r.isUnreadable(s.writer)
	})
}

func (r *Relay) isFarBehind(w *writerState, now time.Time) bool {
	isComing := func(u *run) bool {
		return u.chosen && u.to > w.have+r.cfg.SmallGap && (u.state == queued || u.set.Obtainable())
	}
	if w.state >= backfilling && !w.damaged && slices.ContainsFunc(w.runs, isComing) {
		return true
	}
	if w.have >= w.wanted {
		return false
	}
	return (r.isLong(w, w.wanted) || now.Sub(w.wantedAt) > maxSteadyLag) && !r.isUnreadable(w)
}

// isUnreadable reports that the writer's next changes came damaged, and that the node is
// level with its sound neighbours, of which it has at least one. The changes may never
// come, so they raise an alarm and keep nobody stale.
func (r *Relay) isUnreadable(w *writerState) bool {
	if !w.damaged {
		return false
	}
	anySound := false
	for _, p := range r.peers {
		if !r.inStep(p) || p.clockEpoch != r.epoch.Number || r.transfer.Suspects.Suspected(p.depot) {
			continue
		}
		if w.on(p).has > w.have {
			return false
		}
		anySound = true
	}
	return anySound
}

// farBeyond reports whether a cut holds much that this node did not.
func (r *Relay) farBeyond(cut clock.Vector) bool {
	for id, seq := range cut {
		have := r.cut[id]
		if w := r.byWriter[id]; w != nil {
			have = w.have
		}
		if id != r.cfg.Self && seq > have+r.cfg.SmallGap {
			return true
		}
	}
	return false
}

// HasClocks reports whether some neighbour on this epoch has said what it holds, and whether all have, but for any that are stuck.
func (r *Relay) HasClocks() (some, all bool) {
	now, awaited := r.host.Now(), false
	for _, p := range r.peers {
		switch {
		case !r.inStep(p):
		case p.clockEpoch == r.epoch.Number:
			some = true
		case now.Sub(p.heardAt) < p.timeout():
			awaited = true
		}
	}
	return some, some && !awaited
}
