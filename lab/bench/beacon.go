package bench

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
)

// Each depot has a beacon: a document through which the others learn how far
// they have caught up with it, using nothing but ordinary reads. It holds:
//
//   - "at", the time, written again several times a second. Its age at another
//     node is the lag from a write to its being visible there. The same batch
//     writes it to a partner document, so every page also tests that batches are whole.
//   - a mark ("m1", "m2", ...) for each stretch of the run, written once all the
//     stretch's writes have been acknowledged. A node that shows all of a depot's
//     marks is taken to hold the writes between them. The audit checks that it did.
const (
	beaconPrefix  = "beacon/"
	partnerSuffix = "/twin"
	// beaconsPerPage is how many depots' beacons one request reads.
	beaconsPerPage = 50
)

func beaconKey(depot int) string { return fmt.Sprintf("%s%04d", beaconPrefix, depot) }

// poll is how often beacons are written and read. Lags, and the time to
// converge, are overstated by up to this much.
func (s *Scenario) poll() time.Duration {
	if s.Spec.Depots > 100 {
		return time.Second
	}
	return 200 * time.Millisecond
}

// awaited is how many marks of which depots a node is to show.
type awaited struct {
	depots []int
	marks  int
}

// A sighting is what the beacons have shown, as of one poll.
type sighting struct {
	at    time.Time
	epoch uint64
	marks []int // for each depot
	// These say when it first showed that epoch, and that many marks.
	epochAt  time.Time
	markedAt []time.Time
	// worstLag is the greatest among the depots that stay up.
	worstLag time.Duration
}

// lacks returns the first of some depots of which it has too few marks, or -1.
func (s sighting) lacks(depots []int, marks int) int {
	for _, depot := range depots {
		if depot >= len(s.marks) || s.marks[depot] < marks {
			return depot
		}
	}
	return -1
}

// follow notes what is new since the sighting before.
func (s *sighting) follow(before sighting) {
	if s.epochAt = before.epochAt; s.epoch != before.epoch {
		s.epochAt = s.at
	}
	s.markedAt = make([]time.Time, len(s.marks))
	copy(s.markedAt, before.markedAt)
	for depot, marks := range s.marks {
		if depot >= len(before.marks) || marks != before.marks[depot] {
			s.markedAt[depot] = s.at
		}
	}
}

func (d *depot) lastSeen() sighting {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.seen
}

func (d *depot) writeBeacons() {
	key := beaconKey(d.index)
	d.every(d.beacons.ctx, d.poll(), func() {
		now := time.Now()
		body := fmt.Appendf(nil, `{"at":%d}`, now.UnixMilli())
		// A failure is on record as a refusal, and the next beacon makes up for it.
		_ = d.write(now, api.Edit{Op: api.Patch, Key: key, Doc: body}, api.Edit{Op: api.Patch, Key: key + partnerSuffix, Doc: body})
	})
}

// mark ends a stretch of the run.
func (d *depot) mark() error { return d.markUntil(d.until.writes) }

func (d *depot) markUntil(ctx context.Context) error {
	d.marks++
	return d.writeUntil(ctx, time.Now(), api.Edit{Op: api.Patch, Key: beaconKey(d.index), Doc: fmt.Appendf(nil, `{"m%d":1}`, d.marks)})
}

// silence makes the depot's last write of the run.
func (d *depot) silence() error {
	d.note(func(r *Record) { r.SilentMs = time.Now().UnixMilli() })
	d.beacons.end()
	return d.markUntil(d.until.marks)
}

// settle waits until each node holds all that has been written in its group.
func (d *depot) settle() {
	d.step("mark the writes", d.mark)
	d.step("spread the writes", func() error {
		_, err := d.awaitSeen(d.ctx, d.inTouch(d.index, d.hour), 0)
		return err
	})
}

// awaitSeen waits until the node has reached an epoch, and shows all the marks
// of some depots. It returns when that was first seen. So the wait to learn
// that one of them has been lost is no part of that time.
func (d *depot) awaitSeen(ctx context.Context, depots []int, epoch uint64) (at time.Time, err error) {
	d.note(func(*Record) { d.awaited = awaited{depots, d.marks} })
	err = d.awaitUntil(ctx, func() error {
		seen := d.lastSeen()
		depots = d.living(depots)
		if seen.epoch < epoch {
			return fmt.Errorf("the node is on epoch %d, and not %d", seen.epoch, epoch)
		}
		if depot := seen.lacks(depots, d.marks); depot >= 0 {
			return fmt.Errorf("the node lacks writes of depot %d", depot)
		}
		at = seen.epochAt
		for _, depot := range depots {
			if seen.markedAt[depot].After(at) {
				at = seen.markedAt[depot]
			}
		}
		return nil
	})
	return at, err
}

// observe keeps reading the beacons. In a large swarm, reading them all each time would be
// several times the workload's own reads. So each poll takes one page in turn, and then
// goes on from the first depot whose marks are awaited, for as long as it finds them.
func (d *depot) observe() {
	pages := (d.Spec.Depots + beaconsPerPage - 1) / beaconsPerPage
	turn := d.index
	var before sighting
	var seenIn *Process
	d.every(d.observer.ctx, d.poll(), func() {
		began := time.Now()
		if p := d.process.Load(); p != seenIn { // a node that has restarted must show them again
			before, seenIn = sighting{}, p
		}
		seen := sighting{marks: make([]int, d.Spec.Depots)}
		copy(seen.marks, before.marks)
		var awaited awaited
		d.note(func(*Record) { awaited = d.awaited })
		awaited.depots = d.living(awaited.depots)
		turn++
		read := make([]bool, pages)
		for page := turn % pages; !read[page]; {
			read[page] = true
			if err := d.readBeaconPage(page, page == turn%pages, &seen); err != nil {
				d.refused(began, err)
				return
			}
			if depot := seen.lacks(awaited.depots, awaited.marks); depot >= 0 {
				page = depot / beaconsPerPage
			}
		}
		seen.follow(before)
		before = seen
		d.note(func(r *Record) {
			d.seen = seen
			r.noteSwap(seen)
			if d.phase == Return && r.ConvergedMs == 0 && r.StoppedMs == 0 {
				r.noteLack(seen, awaited)
			}
		})
	})
}

// noteSwap keeps the first sighting of an epoch that is newer than the one at the heal.
func (r *Record) noteSwap(seen sighting) {
	if r.Heal.UnixMs != 0 && r.SwappedMs == 0 && seen.epoch > r.EpochAtHeal {
		r.SwappedMs = seen.at.UnixMilli()
	}
}

// noteLack keeps what stood between the node and convergence at a look that found it short.
func (r *Record) noteLack(seen sighting, awaited awaited) {
	if depot := seen.lacks(awaited.depots, awaited.marks); depot >= 0 {
		r.LastLacked = &depot
	} else if seen.epoch < r.NewestAtHeal {
		r.LastLacked = nil
	}
}

// readBeaconPage brings a sighting up to date. Only a page that is read in its turn is a fair sample of the lag.
func (d *depot) readBeaconPage(number int, inTurn bool, seen *sighting) error {
	first := number * beaconsPerPage
	query := api.Query{Prefix: beaconPrefix, Limit: 2 * beaconsPerPage}
	if first > 0 {
		query.After = beaconKey(first-1) + partnerSuffix
	}
	page, _, err := d.page(d.observer.ctx, query)
	if err != nil {
		return err
	}
	seen.at = time.Now()
	seen.epoch = cmp.Or(seen.epoch, page.Epoch.Number)
	clear(seen.marks[first:min(first+beaconsPerPage, len(seen.marks))])
	written := make([]int64, d.Spec.Depots)
	d.readBeacons(page.Docs, seen.marks, written)

	d.mu.Lock()
	defer d.mu.Unlock()
	measuresLag := inTurn && d.staysUp(d.index) && d.record.SilentMs == 0 && !d.until.stopped()
	for other, ms := range written {
		if measuresLag && other != d.index && d.staysUp(other) && ms > 0 && !d.seat.IsLost(other) {
			lag := seen.at.Sub(time.UnixMilli(ms))
			d.lags[other].hold(ms, d.phase, lag, d.record)
			seen.worstLag = max(seen.worstLag, lag)
		}
	}
	return nil
}

// heldLags are the ages at which one of a depot's beacons has been seen. They count
// only once a later one shows, since the depot's machine may have been lost.
type heldLags struct {
	writtenMs int64
	phases    []Phase
	lags      []time.Duration
}

func (h *heldLags) hold(writtenMs int64, phase Phase, lag time.Duration, r *Record) {
	if writtenMs != h.writtenMs {
		h.count(r)
	}
	h.writtenMs, h.phases, h.lags = writtenMs, append(h.phases, phase), append(h.lags, lag)
}

func (h *heldLags) count(r *Record) {
	for i, lag := range h.lags {
		r.Waits[h.phases[i]][Lag].Add(lag)
	}
	h.phases, h.lags = h.phases[:0], h.lags[:0]
}

// countHeldLags follows the last poll.
func (d *depot) countHeldLags() {
	for _, depot := range d.present() {
		d.lags[depot].count(d.record)
	}
}

// readBeacons notes each depot's count of marks, and the time that it last wrote.
func (d *depot) readBeacons(docs []api.Doc, marks []int, written []int64) {
	for i, doc := range docs {
		name, isPartner := strings.CutSuffix(strings.TrimPrefix(doc.Key, beaconPrefix), partnerSuffix)
		other, err := strconv.Atoi(name)
		if err != nil || other < 0 || other >= len(marks) {
			d.broke(NothingInvented, "nobody wrote %s", doc.Key)
			continue
		}
		at := gjson.GetBytes(doc.Doc, "at").Int()
		if !isPartner {
			marks[other] = strings.Count(string(doc.Doc), `"m`)
			written[other] = at
		} else if i > 0 && at != written[other] {
			d.broke(BatchesAtomic, "one page has the time %d in %s, and %d in its partner", written[other], beaconKey(other), at)
		}
	}
}
