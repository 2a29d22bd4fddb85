package bench

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// playLanes is how many played requests are in flight. Each document keeps to
	// one lane, so its writes stay in order.
	playLanes = 4
	// playBatch is how many played writes go in one request.
	playBatch = 100
)

// playHour makes the writes of an hour of the outage as fast as the node takes them, and waits until they
// have spread through the depot's group. Hour -1 is the stretch before the outage, and the last ends at the heal.
func (d *depot) playHour(hour int) {
	from := d.next
	to := max(from, d.bounds(d.work)[hour+2])
	parts := []func() error{func() error { return d.playStretch(hour, from, to) }}
	if hour == d.Hours && d.Slices > 1 && d.work.SharesKeys() {
		parts = d.slicesOf(from, to)
	}
	for _, play := range parts {
		d.step("play", func() error {
			switch {
			case d.runsAhead:
				return nil
			case d.playsThroughCompaction(hour):
				d.playMeanwhile(play)
				return nil
			}
			return play()
		})
		d.next = to
		d.note(func(r *Record) { r.Written = to })
		d.settle()
	}
}

func (d *depot) slicesOf(from, to int64) (parts []func() error) {
	for _, writes := range d.work.InSlices(d.index, from, to, d.Slices) {
		parts = append(parts, func() error { return d.play(writes) })
	}
	return parts
}

func (d *depot) playStretch(hour int, from, to int64) error {
	switch {
	case d.work.Contended() && d.isFolded(d.index, hour):
		return d.playBookings(from, to, cmp.Or(d.FoldedBookingsEvery, d.BookingsEvery))
	case d.work.Contended():
		return d.playBookings(from, to, d.BookingsEvery)
	case hour < d.Hours:
		return d.play(d.plan.outage[hour+1].take(d.index))
	}
	return d.play(d.work.NetEffectWithDeletes(d.index, from, to))
}

// playsThroughCompaction reports whether the others compact without waiting for the depot's hour. One that is alone has
// many times their writes to play, and neither side can tell what the other is doing. All still begin each hour
// together, since the writes' times decide which of them win. The last compaction is under everybody's live load.
func (d *depot) playsThroughCompaction(hour int) bool {
	isAlone := (d.Outage == Alone || d.Outage == Staggered) && d.groups(hour)[d.index] != 0
	return isAlone && hour+1 < d.Hours
}

// playMeanwhile plays while the script goes on, until [depot.awaitPlayer].
func (d *depot) playMeanwhile(play func() error) {
	d.player = newActivity(d.ctx)
	d.player.Go(func() { d.playerErr = play() })
}

func (d *depot) awaitPlayer() error {
	if d.player != nil {
		d.player.Wait()
	}
	return d.playerErr
}

// runAhead lets a depot that is alone make all its hours of bookings without a pause. It returns the step that waits for that.
func (d *depot) runAhead() (wait func() error) {
	if !d.Condense || !d.work.Contended() || d.Outage != Alone || !d.leaves(d.index) || d.halted != nil {
		return func() error { return nil }
	}
	from, to := d.next, d.bounds(d.work)[d.Hours+1]
	d.runsAhead = true
	d.playMeanwhile(func() error { return d.playBookings(from, to, d.BookingsEvery) })
	return func() error {
		d.next, d.runsAhead = to, false
		return d.awaitPlayer()
	}
}

func (d *depot) play(writes []workload.Write) error {
	var lanes errgroup.Group
	for lane := range int32(playLanes) {
		lanes.Go(func() error {
			var batch []workload.Write
			places := 0 // counts the writes that were dropped too
			for i, w := range writes {
				if w.Doc.Number%playLanes == lane {
					if places++; w.Op != "" {
						batch = append(batch, w)
					}
				}
				if places < playBatch && i+1 < len(writes) {
					continue
				}
				if err := d.send(batch, func(edits []api.Edit) error { return d.write(time.Now(), edits...) }); err != nil {
					return err
				}
				batch, places = batch[:0], 0
			}
			return nil
		})
	}
	return lanes.Wait()
}

func (d *depot) playBookings(from, to int64, every int) error {
	var lanes errgroup.Group
	var taken atomic.Int64
	for range playLanes {
		lanes.Go(func() error {
			for d.ctx.Err() == nil {
				index := from + (taken.Add(1)-1)*int64(max(1, every))
				if index >= to {
					return nil
				}
				wish := d.work.Wish(d.index, index)
				if d.work.Homed() { // to play hours of round trips would take hours
					wish.Bay = d.work.OwnBay(d.index, wish.Bay)
				}
				d.bookingStep(index, wish, time.Now(), func(edits []api.Edit) error { return d.write(time.Now(), edits...) })
			}
			return d.ctx.Err()
		})
	}
	return lanes.Wait()
}

// An import is random text under random keys, so that nothing in it compresses
// much and every part of it spans all its keys.
const (
	importPrefix    = "import/"
	importDocBytes  = 4 << 10
	importBatchDocs = 50
)

func (s *Scenario) importDocs() int64 {
	return s.ImportBytes / (importDocBytes * importBatchDocs) * importBatchDocs
}

// takeImport has the last depot take its bulk import.
func (d *depot) takeImport() error {
	if d.index != d.Spec.Depots-1 {
		return nil
	}
	r := rand.NewChaCha8([32]byte{})
	noise := make([]byte, importDocBytes*3/4)
	for range d.importDocs() / importBatchDocs {
		edits := make([]api.Edit, importBatchDocs)
		for i := range edits {
			_, _ = r.Read(noise) // never fails
			doc := fmt.Appendf(nil, `{"text":"%s"}`, base64.StdEncoding.EncodeToString(noise))
			edits[i] = api.Edit{Op: api.Put, Key: fmt.Sprintf("%s%016x", importPrefix, r.Uint64()), Doc: doc}
		}
		if err := d.write(time.Now(), edits...); err != nil {
			return err
		}
	}
	return nil
}
