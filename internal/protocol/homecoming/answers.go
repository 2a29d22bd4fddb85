package homecoming

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A folder's core is idle from the end of one job to the start of the next, and most questions take far less time than that.
// So while answers come briskly, a job takes up those of many shards. It ends after a tick's work, since the leader goes by answers to see headway.

// task is a fold's next question, in a job.
type task struct {
	*fold
	question
	wasFolded, reached bool
	answer             []byte
	failure            error
}

// answerSome shares the folds that have a question among the free cores. Those in whose teams this node has the earliest place go first, so that
// every shard soon has one answer. The join then waits for short questions about shards that have been folded, so those have a job of their own.
func (h *Homecoming) answerSome(c *progress, ready []*fold) {
	isFolded := func(f *fold) bool { return f.shard.Folded() }
	if folded := slices.DeleteFunc(slices.Clone(ready), func(f *fold) bool { return !isFolded(f) }); len(folded) > 0 && h.folder.shortJobs < max(1, h.cfg.Cores) {
		h.answer(folded, &h.folder.shortJobs)
	}
	ready = slices.DeleteFunc(ready, isFolded)
	slices.SortStableFunc(ready, func(a, b *fold) int { return h.placeIn(c.call, a.number) - h.placeIn(c.call, b.number) })
	for free := max(1, h.cfg.Cores) - h.folder.jobs; free > 0 && len(ready) > 0; free-- {
		share := 1
		if h.folder.brisk {
			share = (len(ready) + free - 1) / free
		}
		h.answer(ready[:share], &h.folder.jobs)
		ready = ready[share:]
	}
}

func (h *Homecoming) answer(folds []*fold, jobs *int) {
	began, tasks, contexts := h.host.Now(), make([]task, len(folds)), make([]context.Context, len(folds))
	for i, f := range folds {
		tasks[i] = task{fold: f, question: f.questions[0], wasFolded: f.shard.Folded()}
		contexts[i], f.stop = context.WithCancel(context.Background())
		f.questions, f.resource.busy = f.questions[1:], true
	}
	*jobs++
	var brisk bool
	h.host.GoUrgently(func(node context.Context) {
		for i, start := 0, h.host.Now(); i < len(tasks) && (i == 0 || h.since(start) < host.TickEvery); i++ {
			t, at := &tasks[i], h.host.Now()
			unhook := context.AfterFunc(node, t.stop)
			t.answer, t.failure = t.shard.Answer(contexts[i], []byte(t.body))
			unhook()
			t.reached, brisk = true, h.since(at) < host.TickEvery
		}
	}, func() {
		if *jobs--; jobs == &h.folder.jobs {
			h.folder.brisk = brisk
		}
		for _, t := range tasks {
			h.endTask(t, began)
		}
	})
}

func (h *Homecoming) endTask(t task, began time.Time) {
	f := t.fold
	f.stop()
	f.resource.busy = false
	if !t.reached && f.err == nil {
		f.questions = append([]question{t.question}, f.questions...)
		return
	}
	if err := cmp.Or(f.err, t.failure); err != nil {
		f.fail(err)
		t.done(nil, err)
		return
	}
	if !t.wasFolded && f.shard.Folded() {
		h.stats.Shards++
		h.cfg.Log.Info("folded a shard", "epoch", f.resource.parent, "shard", f.number, "took", h.since(began), "waited", began.Sub(f.heardAt).Round(time.Millisecond))
	}
	if t.kind == askEarly { // it may have been folded again, too
		h.node.ShardFolded()
	}
	if t.kind == askEarly || f.shard.Safe() {
		t.done(t.answer, nil)
	} else {
		f.withheld = append(f.withheld, func() { t.done(t.answer, f.err) })
	}
}
