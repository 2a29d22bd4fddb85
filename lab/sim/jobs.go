package sim

import (
	"context"
	"iter"
	"reflect"
	"runtime"
	"strings"
	"time"
)

// A background job runs as a coroutine, and may be held up at any change to the
// disk. Meanwhile the loop and the clients go on, as they do beside a real
// checkpoint or fold. The depot's other jobs wait their turn, since one might
// block on a lock that the first holds, and nothing could then run again.
type jobs struct {
	pending int // started, and not yet reported done
	waiting []func()
	// abandon is set while a job is under way, and unwinds it.
	abandon func()
}

// maxHoldUp is the longest that one step of a job is made to wait.
const maxHoldUp = 60 * time.Millisecond

// Go implements [host.Host]. Epochs are adopted and disks repaired only in jobs,
// so that is where a depot is observed.
func (d *depot) Go(work func(context.Context), done func()) {
	d.jobs.pending++
	if d.foldTakes > 0 && isFold(work) {
		d.queueJobAt(d.s.now()+d.foldTakes, work, done)
	} else {
		d.queueJob(work, done)
	}
}

// isFold goes by the name of the function that made the job.
func isFold(work func(context.Context)) bool {
	return strings.Contains(runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name(), "(*Replica).fold.")
}

func (d *depot) queueJobAt(at time.Duration, work func(context.Context), done func()) {
	if d.s.now() >= at || d.s.settling {
		d.queueJob(work, done)
	} else {
		d.After(time.Second, func() { d.queueJobAt(at, work, done) })
	}
}

func (d *depot) queueJob(work func(context.Context), done func()) {
	d.Node.Go(func(ctx context.Context) {
		d.jobs.waiting = append(d.jobs.waiting, func() { d.begin(func() { work(ctx) }, done) })
		d.nextJob()
	}, nil)
}

// GoUrgently implements [host.Host].
func (d *depot) GoUrgently(work func(context.Context), done func()) { d.Go(work, done) }

func (d *depot) nextJob() {
	for d.run != nil && d.jobs.abandon == nil && len(d.jobs.waiting) > 0 {
		job := d.jobs.waiting[0]
		d.jobs.waiting = d.jobs.waiting[1:]
		job()
	}
}

func (d *depot) begin(work, done func()) {
	k := d.disk
	resume, abandon := iter.Pull(func(yield func(struct{}) bool) {
		k.beforeChange = func(op, name string) { d.mayHoldUp(op, name, yield) }
		work()
	})
	d.jobs.abandon = abandon
	var step func()
	step = func() {
		_, heldUp := resume()
		if k.beforeChange = nil; heldUp {
			d.ripening = nil // the job that would sync the log is waiting
			d.After(d.s.between(0, maxHoldUp), func() {
				step()
				d.nextJob()
			})
			return
		}
		d.jobs.abandon = nil
		d.Node.Go(func(context.Context) { // for its random delay
			d.jobs.pending--
			done()
			d.observe()
			d.stepped()
		}, nil)
		d.observe()
		d.stepped()
	}
	step()
}

// mayHoldUp leaves alone the steps during which the store holds up writers too:
// those that sync the log, those of a repair, and those of a judgement, behind which the loop would sleep.
func (d *depot) mayHoldUp(op, name string, yield func(struct{}) bool) {
	k := d.disk
	locksOutWriters := k.rotten || isScratch(name) || inLog(name) && (op == "write" || op == "sync")
	if locksOutWriters || k.dead || !d.s.slowDisks || d.s.settling || !d.s.oneIn(4) {
		return
	}
	d.s.marks[markHeldUp]++
	hook := k.beforeChange
	yield(struct{}{})
	k.beforeChange = hook
}

// abandonJob lets a job that was held up run to its end, with no disk to change.
func (d *depot) abandonJob() {
	if d.jobs.abandon != nil {
		d.disk.dead = true
		d.jobs.abandon()
		d.disk.beforeChange = nil
	}
}
