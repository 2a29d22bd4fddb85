package standin

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// headStart puts the depots' clocks far enough back that played hours never
// carry them into the future.
const headStart = 30 * 24 * time.Hour

// depots turns the writes of every depot but the first into changes.
type depots struct {
	work    *workload.Workload
	writers []clock.WriterID // by depot
	origin  int64            // when write 0 was due, in Unix milliseconds
	next    int64            // the index of each depot's next write
	// Documents are shared out by owner, so that shards can work side by side.
	shards []*shard
}

// step is a write on its way to being a change.
type step struct {
	workload.Write
	depot int
	index int64
	rows  string
}

// seqOf numbers a write. Each writer's first change is its introduction.
func seqOf(index int64) clock.Seq { return clock.Seq(index + 2) }

func newDepots(work *workload.Workload, founder clock.Dot) (*depots, error) {
	d := &depots{work: work, origin: time.Now().Add(-headStart).UnixMilli()}
	for range work.Depots {
		d.writers = append(d.writers, newWriter())
	}
	blank, err := crdt.Create([]byte(blankDocument), founder, 0)
	for range 4 * runtime.GOMAXPROCS(0) {
		d.shards = append(d.shards, newShard(work, blank))
	}
	return d, err
}

func (d *depots) shardOf(doc workload.Doc) int { return int(doc.Depot+1) % len(d.shards) }

func (d *depots) author(depot int, index int64, epoch uint64) crdt.Author {
	// Depots are spread over the time between two writes.
	ms := (index*int64(d.work.Depots) + int64(depot)) * 1000 / int64(d.work.Rate*d.work.Depots)
	return crdt.Author{Dot: clock.Dot{Writer: d.writers[depot], Seq: seqOf(index)}, Epoch: epoch, Time: d.origin + ms}
}

// introduce returns each depot's first change.
func (d *depots) introduce() ([][]crdt.Span, error) {
	byDepot := make([][]crdt.Span, d.work.Depots)
	for depot := 1; depot < d.work.Depots; depot++ {
		by := d.author(depot, -1, 1)
		key, doc := view.Introduction(by.Writer, fmt.Sprint("depot-", depot))
		made, err := write(nil, crdt.Patch, doc, by)
		if err != nil {
			return nil, err
		}
		byDepot[depot] = []crdt.Span{{Writer: by.Writer, To: by.Seq, Rows: rowsOf(key, made)}}
	}
	return byDepot, nil
}

// advance makes each depot's next n writes: as a span each, or skimmed into one.
func (d *depots) advance(n int64, epoch uint64, skim bool) ([][]crdt.Span, error) {
	from, to := d.next, d.next+n
	d.next = to
	steps := make([][]step, d.work.Depots)
	d.eachDepot(func(depot int) { steps[depot] = d.steps(depot, from, to, skim) })

	byShard := make([][]*step, len(d.shards))
	for _, own := range steps {
		for i := range own {
			at := d.shardOf(own[i].Doc)
			byShard[at] = append(byShard[at], &own[i])
		}
	}
	var g errgroup.Group
	for i, due := range byShard {
		g.Go(func() (err error) {
			slices.SortFunc(due, func(a, b *step) int { return cmp.Or(cmp.Compare(a.index, b.index), a.depot-b.depot) })
			for _, s := range due {
				if s.rows, err = d.shards[i].make(s.Write, d.author(s.depot, s.index, epoch)); err != nil {
					return fmt.Errorf("make write %d of depot %d: %w", s.index, s.depot, err)
				}
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}

	byDepot := make([][]crdt.Span, d.work.Depots)
	d.eachDepot(func(depot int) {
		w := d.writers[depot]
		if skim {
			byDepot[depot] = []crdt.Span{{Writer: w, From: seqOf(from - 1), To: seqOf(to - 1), Rows: runOf(steps[depot])}}
			return
		}
		for _, s := range steps[depot] {
			byDepot[depot] = append(byDepot[depot], crdt.Span{Writer: w, From: seqOf(s.index - 1), To: seqOf(s.index), Rows: s.rows})
		}
	})
	return byDepot, nil
}

func (d *depots) eachDepot(f func(depot int)) {
	var g errgroup.Group
	lanes := runtime.GOMAXPROCS(0)
	for lane := range lanes {
		g.Go(func() error {
			for depot := 1 + lane; depot < d.work.Depots; depot += lanes {
				f(depot)
			}
			return nil
		})
	}
	_ = g.Wait() // nothing fails
}

// steps lists a depot's writes. Skimming keeps the last write to each field, one
// increment for each counter, and no document that is both created and deleted.
func (d *depots) steps(depot int, from, to int64, skim bool) []step {
	type later struct {
		set                [workload.Fields]bool
		increment, deleted int // places in steps, plus one
	}
	var steps []step
	seen := map[workload.Doc]later{}
	for index := to - 1; index >= from; index-- {
		w := d.work.Write(depot, index)
		if skim {
			l := seen[w.Doc]
			switch {
			case w.Op == workload.Patch:
				for f, v := range w.Set {
					if l.set[f] {
						w.Set[f] = 0
					}
					l.set[f] = l.set[f] || v != 0
				}
				if w.Set == [workload.Fields]workload.Value{} {
					continue
				}
			case w.Op == workload.Increment && l.increment > 0:
				steps[l.increment-1].By += w.By
				continue
			case w.Op == workload.Increment:
				l.increment = len(steps) + 1
			case w.Op == workload.Delete:
				l.deleted = len(steps) + 1
			case l.deleted > 0:
				steps[l.deleted-1].Op = ""
				continue
			}
			seen[w.Doc] = l
		}
		steps = append(steps, step{Write: w, depot: depot, index: index})
	}
	slices.Reverse(steps)
	return slices.DeleteFunc(steps, func(s step) bool { return s.Op == "" })
}

// runOf joins the steps' rows, with each document's together as in a real run.
func runOf(steps []step) string {
	slices.SortStableFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.Doc.Depot, b.Doc.Depot), cmp.Compare(a.Doc.Number, b.Doc.Number))
	})
	var rows []byte
	for _, s := range steps {
		rows = append(rows, s.rows...)
	}
	return string(rows)
}
