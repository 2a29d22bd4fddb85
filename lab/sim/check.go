package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

const (
	// durableWithin is how soon what a depot has heard from peers must be safe
	// from a power cut. It may be the only copy by then.
	durableWithin = 3 * time.Second
	// staleWithin is how soon a depot that hears nobody must say that it is stale.
	staleWithin = 15 * time.Second
)

// observe looks at what the depot holds. Between them, these checks and the
// last one of [swarm.settle] say that a change can vanish only with its last copy.
func (d *depot) observe() {
	s, k, st := d.s, d.disk, d.replica.Store()
	if len(d.doubtful) > 0 && st.Health().Failure == nil {
		d.settleDoubts(st.Clock())
	}
	d.noteMarks()
	s.aside.depots[st.Writer()] = d.Name // a failed disk makes it take another
	id, manifest := st.Epoch()
	if id.Number < k.epoch {
		s.failf("%s went back from epoch %d to %s", d.Name, k.epoch, id)
	}
	if manifest != nil {
		s.decided(id)
		isNew := id.Number > uint64(len(s.model.epochs))
		if err := s.model.adopted(id, manifest); err != nil {
			s.failf("promise 2: on %s, %v", d.Name, err)
		}
		if isNew {
			s.checkFormat(manifest)
			s.checkHomecomingCut(id, manifest.Cut)
			s.recordEpoch(manifest)
			s.noteLapsed(s.model.newest())
			s.noteSeats(s.model.newest())
		}
	}
	held := st.Clock()
	if !k.rotten && !held.Includes(d.clock) {
		s.failf("promise 1: %s has dropped %v", d.Name, d.clock.Beyond(held).Dots())
	}
	if !k.rotten && !held.Includes(k.durable) {
		s.failf("promise 1: %s restarted without %v", d.Name, k.durable.Beyond(held).Dots())
	}
	k.epoch, k.applied, d.clock = id.Number, held, held
	d.noteIfOutdated()
}

// checkUnshared is for a depot that has just started, and so has met nobody. For all that
// it can know, each write that its disk has acknowledged since the epoch exists nowhere else.
func (d *depot) checkUnshared() {
	if d.disk.rotten || d.disk.epoch == 0 {
		return
	}
	var unfolded uint64
	cut := d.outlook().epoch.Cut
	for writer, seq := range d.disk.acked.Beyond(cut) {
		unfolded += uint64(seq - cut[writer])
	}
	if counted := d.replica.Stats().Unsent; counted < unfolded {
		d.s.failf("%s restarts with %d changes of its own that no epoch holds, and counts %d as unshared", d.Name, unfolded, counted)
	}
}

// decided holds to promise 2 even an epoch that nobody lives to adopt.
func (s *swarm) decided(id epoch.ID) {
	if known, ok := s.decisions[id.Number]; ok && known != id {
		s.failf("promise 2: both %s and %s were committed", known, id)
	}
	s.decisions[id.Number] = id
}

// ripen makes a depot answerable for what it has held for long enough.
func (d *depot) ripen() {
	now := d.s.now()
	if d.disk.troubled(now) {
		d.ripening = nil
	} else if d.ripening == nil || now-d.ripeningSince > durableWithin {
		d.disk.durable.Merge(d.ripening)
		d.ripening, d.ripeningSince = d.replica.Store().Clock(), now
	}
}

func (d *depot) outlook() outlook {
	d.imposeVersion()
	on := d.s.model.epochs[d.disk.epoch-1]
	if !d.lastOutlook.isOf(on, d.clock) {
		d.lastOutlook = d.s.outlook(on, d.clock)
	}
	if d.s.wrongClockIn == 0 && d.misreadsTime() {
		d.s.failf("%s goes by the time %v, though no clock has been wrong", d.Name, d.replica.TimeOfDay())
	}
	d.lastOutlook.now, d.lastOutlook.grace = d.replica.TimeOfDay().UnixMilli(), d.replica.Clock().Grace()
	d.lastOutlook.grace = slices.Concat(d.lastOutlook.grace, d.replica.Clock().Lags(d.lastOutlook.now))
	d.noteGrace(d.lastOutlook)
	return d.lastOutlook
}

// staged hears of the depot's own changes just before they go to its log.
func (d *depot) staged(spans []crdt.Span) {
	if last := spans[len(spans)-1]; slices.ContainsFunc(d.doubtful, func(w *write) bool { return w.writer == last.Writer && w.to == last.To }) &&
		d.replica.Store().Health().Failure != nil {
		d.disk.noteLoggedAgain(clock.Dot{Writer: last.Writer, Seq: last.To})
		return
	}
	d.settleDoubts(d.replica.Store().Clock())
	for _, span := range spans {
		w := &write{writer: span.Writer, from: span.From, to: span.To}
		if sending := d.sending; sending.write != nil && isAListing(span) { // the request displaces a value, and so comes after this
			sending.from, sending.to = span.To, span.To+sending.to-sending.from
			d.s.marks[markDisplaced]++
		} else if sending.write != nil && sending.last() == w.last() {
			w = sending.write
			d.s.addToRules(w, sending.described, span.Rows)
			d.disk.writes = append(d.disk.writes, d.disk.storing)
		}
		d.s.model.add(w, span.Rows)
		d.noteWrite(w)
		d.s.noteRecovery(w)
		d.notePostponement(w)
		d.noteRestatement(w)
		d.checkDeadlines(w)
		if strings.Contains(span.Rows, crdt.SiftPrefix) {
			d.s.marks[markSifted]++
			d.noteTakenBack(w, span.Rows)
		}
		d.doubtful = append(d.doubtful, w)
	}
}

// settleDoubts takes back the doubtful writes that the depot's clock lacks, now that its log works.
func (d *depot) settleDoubts(held clock.Vector) {
	for _, w := range d.doubtful {
		// One whose number is not used again may still land, from a copy of the disk.
		mayLand := w.copied && w.writer != d.replica.Store().Writer()
		if !held.Covers(w.last()) && !mayLand {
			d.s.model.retract(w)
			d.s.rules.Retract(w.last())
			d.s.tale = slices.DeleteFunc(d.s.tale, func(s step) bool { return s.recorded.id == w.last() })
		}
	}
	d.doubtful = nil
}

// answered reports whether a read was. Promise 3 leaves a depot few excuses.
func (d *depot) answered(err error) bool {
	switch code := api.CodeOf(err); {
	case err == nil:
		return true
	case code == api.CodeJoining && d.mayBeJoining(), code == api.CodeRepairing && d.mayBeRepairing():
		d.s.marks[refusalMark(code)]++
	case errors.Is(err, memfs.ErrInjected) && d.disk.readFails != nil:
		d.s.marks[refusalMark(api.CodeInternal)]++
	default:
		d.s.failf("promise 3: %s has no reason to answer: %v", d.Name, err)
	}
	return false
}

// mayBeJoining reports that the disk is empty, or may have lacked writes of its depot's that another had.
func (d *depot) mayBeJoining() bool { return d.disk.empty || d.disk.mayBeOld || d.disk.logWounded }

// epochInEveryMajority is the newest epoch that a depot with an empty disk cannot fail to
// hear of, if it waits for a majority that leaves it out: the depots behind that epoch are
// too few to be a majority of the voters of any epoch that they are on, or may come to.
func (d *depot) epochInEveryMajority() uint64 {
	for number := uint64(len(d.s.model.epochs)); number > 1; number-- {
		behind := slices.DeleteFunc(d.s.others(d), func(o *depot) bool { return o.disk.epoch >= number })
		oldest := number
		for _, o := range behind {
			oldest = min(oldest, max(o.disk.epoch, 1))
		}
		couldBeMajority := func(e *modelEpoch) bool { return 2*len(behind) > len(e.Voters) }
		if !slices.ContainsFunc(d.s.model.epochs[oldest-1:number-1], couldBeMajority) {
			return number
		}
	}
	return 0
}

// compact asks for an epoch, which must hold all that the depot does now.
func (d *depot) compact(done func(error)) {
	held := d.replica.Store().Clock()
	d.replica.Compact(func(id epoch.ID, err error) {
		if _, m := d.replica.Store().Epoch(); err == nil && (m.ID() != id || !m.Cut.Includes(held)) {
			d.s.failf("%s answers a compaction with %s, which lacks %v", d.Name, id, held.Beyond(m.Cut).Dots())
		}
		done(err)
	})
}

// checkView holds an answer to promises 3 and 4: it names the epoch that it was
// read from, admits to being stale, and has all of the depot's own writes.
func (d *depot) checkView(v api.View) {
	s, k := d.s, d.disk
	k.empty, k.served, k.outdated = false, true, d.lacksOwnWrites()
	on := d.outlook().epoch
	if on.Number < k.owedEpoch {
		s.failf("%s had an empty disk, and serves epoch %d though every majority knew of %d", d.Name, on.Number, k.owedEpoch)
	}
	if v.Epoch != view.APIEpoch(on.id) {
		s.failf("promise 3: %s is on %s and answers for %v", d.Name, on.id, v.Epoch)
	}
	if !v.Stale && len(on.Voters) > 1 && (d.heardAt == 0 || s.now()-d.heardAt > staleWithin) {
		s.failf("promise 3: %s has heard nobody since %v, yet is not stale", d.Name, d.heardAt)
	}
	owed := d.owedOn(on.Number)
	if !v.Stale && len(on.Voters) > 1 && s.harm.rotting == nil && (on.Number < owed.epoch || !d.clock.Includes(owed.clock)) {
		s.failf("promise 3: %s is not stale, yet lacks what the swarm had when it started or last regained a majority: epoch %d and %v",
			d.Name, owed.epoch, owed.clock.Beyond(d.clock).Dots())
	}
	if v.Stale && on != s.model.newest() {
		s.marks[markServedOldEpoch]++
	}
	d.checkOwnWrites(func(string) bool { return false })
}

// send makes a request, checks the answer, and reports whether it was a final one.
func (d *depot) send(r *request) bool {
	s, k := d.s, d.disk
	d.observe()
	planned, refusal := d.outlook().plan(r, d.replica.Store().Writer())
	described := d.asWrite(r)
	earlier := slices.Clone(r.attempts)
	d.noteUntraceableCounts(r)
	d.sending = sending{planned, described}
	k.storing = &storedWrite{write: planned, places: map[string]wound{}}
	got, err := d.call(r)
	d.sending = sending{}
	k.storing = nil
	code := api.CodeOf(err)
	_, _ = s.hash.WriteString(got.Change + got.Version + string(code)) // a hash never fails
	s.tracef("%s: %v => %s %v", d.Name, r, got.Change, err)

	if code == api.CodeDiskFull || code == api.CodeDiskFailed || code == api.CodeUnavailable {
		busy := code == api.CodeUnavailable && d.jobs.abandon != nil // a flush is held up, with a memtable of four changes
		if !k.dead && !k.troubled(s.now()) && !busy {
			s.failf("promise 3: %s has a sound disk, yet refuses a write: %v", d.Name, err)
		}
		s.marks[refusalMark(code)]++
		return false
	}
	if code == api.CodeKeysLost && r.key != "" && (k.receiptsGone || k.logWounded || k.holed) {
		s.marks[refusalMark(code)]++
		return false
	}
	if (err != nil && code.Status() >= 500) && !d.answered(err) {
		return false
	}
	d.checkView(got.View)

	earlier = slices.DeleteFunc(earlier, func(w *write) bool { return !slices.Contains(r.attempts, w) })
	if i := slices.IndexFunc(earlier, func(w *write) bool { return w.last().String() == ownChange(got) }); i >= 0 {
		if earlier[i].skipped || !d.clock.Covers(earlier[i].last()) {
			s.failf("promise 1: %s acknowledges %v again, though it has lost that write", d.Name, r)
		}
		s.marks[repeatMark(earlier[i].writer != d.writer)]++
		d.acknowledged(earlier[i], got)
		return true
	}
	if slices.ContainsFunc(earlier, func(w *write) bool { return !w.mayRepeat && d.clock.Covers(w.last()) }) {
		s.failf("promise 1: %s took %v afresh, though it had taken effect", d.Name, r)
	}
	if code != refusal {
		s.failf("%s answers %v with %q (%v), and should with %q", d.Name, r, code, err, refusal)
	}
	if planned != nil {
		planned.version = got.Version
		d.acknowledged(planned, got)
		d.observe()
		d.judgeResult(described, got)
		if !k.dead {
			d.read(pick(s, r.edits...).Key)
		}
	}
	return true
}

// ownChange leaves out the changes that a write rests on.
func ownChange(r api.Receipt) string {
	own, _, _ := strings.Cut(r.Change, ",")
	return own
}

func (d *depot) acknowledged(w *write, got api.Receipt) {
	if ownChange(got) != w.last().String() || got.Version != w.version && w.version != "" {
		d.s.failf("%s acknowledges %v as %s, version %s; want %s, version %s", d.Name, w.request, got.Change, got.Version, w.last(), w.version)
	}
	d.s.marks[opMark(w.request.edits[0].Op)]++
	d.disk.acked.Raise(w.last())
	for _, stored := range d.disk.writes {
		stored.acked = stored.acked || stored.write == w
	}
	// A write is useless without the births that it builds on.
	d.disk.durable.Merge(w.saw)
	d.disk.durable.Merge(clock.Vector{w.writer: w.to})
}

// outlook borrows that of a depot with the same changes, if there is one, since a new one is dear.
func (s *swarm) outlook(on *modelEpoch, held clock.Vector) outlook {
	for _, d := range s.depots {
		if d.run != nil && d.lastOutlook.isOf(on, held) {
			return d.lastOutlook
		}
	}
	return s.model.outlook(on, held)
}
