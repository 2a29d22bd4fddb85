package bench

import (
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
//     writes it to a twin document, so every page also tests that batches are whole.
//   - a mark ("m1", "m2", ...) for each stretch of the run, written once all the
//     stretch's writes have been acknowledged. A node that shows all of a depot's
//     marks is taken to hold the writes between them. The audit checks that it did.
const (
	beaconPrefix = "beacon/"
	twinSuffix   = "/twin"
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

// A sighting is what one scan of the beacons showed.
type sighting struct {
	at    time.Time
	epoch uint64
	marks []int // for each depot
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
		_ = d.write(now, api.Edit{Op: api.Patch, Key: key, Doc: body}, api.Edit{Op: api.Patch, Key: key + twinSuffix, Doc: body})
	})
}

// mark ends a stretch of the run.
func (d *depot) mark() error {
	d.marks++
	return d.write(time.Now(), api.Edit{Op: api.Patch, Key: beaconKey(d.index), Doc: fmt.Appendf(nil, `{"m%d":1}`, d.marks)})
}

// silence makes the depot's last write of the run.
func (d *depot) silence() error {
	d.note(func(r *Record) { r.SilentMs = time.Now().UnixMilli() })
	d.beacons.end()
	return d.mark()
}

// settle waits until each node holds all that has been written in its group.
func (d *depot) settle() {
	d.step("mark the writes", d.mark)
	d.step("spread the writes", func() error {
		_, err := d.awaitSeen(d.inTouch(d.index, d.hour), 0)
		return err
	})
}

// awaitSeen waits until the node has reached an epoch, and shows all the marks
// of some depots. It returns when that was first seen.
func (d *depot) awaitSeen(depots []int, epoch uint64) (at time.Time, err error) {
	err = d.await(func() error {
		seen := d.lastSeen()
		at = seen.at
		if seen.epoch < epoch {
			return fmt.Errorf("the node is on epoch %d, and not %d", seen.epoch, epoch)
		}
		if depot := seen.lacks(depots, d.marks); depot >= 0 {
			return fmt.Errorf("the node lacks writes of depot %d", depot)
		}
		return nil
	})
	return at, err
}

// observe keeps reading the beacons.
func (d *depot) observe() {
	d.every(d.observer.ctx, d.poll(), func() {
		began := time.Now()
		seen := sighting{marks: make([]int, d.Spec.Depots)}
		written := make([]int64, d.Spec.Depots)
		err := d.scan(d.observer.ctx, beaconPrefix, func(page api.Page, _ readStart) {
			if seen.epoch == 0 {
				seen.epoch = page.Epoch.Number
			}
			d.readBeacons(page.Docs, seen.marks, written)
		})
		if err != nil {
			d.refused(began, err)
			return
		}
		seen.at = time.Now()

		d.mu.Lock()
		defer d.mu.Unlock()
		measuresLag := d.staysUp(d.index) && d.record.SilentMs == 0
		for other, ms := range written {
			if measuresLag && other != d.index && d.staysUp(other) && ms > 0 {
				lag := seen.at.Sub(time.UnixMilli(ms))
				d.record.Waits[d.phase][Lag].add(lag)
				seen.worstLag = max(seen.worstLag, lag)
			}
		}
		d.seen = seen
	})
}

// readBeacons notes each depot's count of marks, and the time that it last wrote.
func (d *depot) readBeacons(docs []api.Doc, marks []int, written []int64) {
	for i, doc := range docs {
		name, isTwin := strings.CutSuffix(strings.TrimPrefix(doc.Key, beaconPrefix), twinSuffix)
		other, err := strconv.Atoi(name)
		if err != nil || other < 0 || other >= len(marks) {
			d.broke(NothingInvented, "nobody wrote %s", doc.Key)
			continue
		}
		at := gjson.GetBytes(doc.Doc, "at").Int()
		if !isTwin {
			marks[other] = strings.Count(string(doc.Doc), `"m`)
			written[other] = at
		} else if i > 0 && at != written[other] {
			d.broke(BatchesAtomic, "one page has the time %d in %s, and %d in its twin", written[other], beaconKey(other), at)
		}
	}
}
