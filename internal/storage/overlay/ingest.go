package overlay

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A run is in key order already. To pass it through the memtable is to hash every key, scatter
// the rows over memory, and sort them again. So several long runs can instead be merged
// straight into one table, as RocksDB ingests a sorted file. It takes four steps:
//
//  1. [Overlay.Takes] says which runs may go this way.
//  2. [Overlay.Ingest] writes the table. It holds no lock, and only a block of each run at a time.
//  3. [Ingestions.Commit] lists the table durably, so the runs need not be logged.
//  4. [Ingestions.Apply] shows it.

// ErrUnfit means that some runs must go through [Overlay.Apply] after all.
var ErrUnfit = errors.New("these runs cannot become a table")

// unfitRun is an [ErrUnfit] that only one run is to blame for.
type unfitRun struct {
	writer clock.WriterID
	why    string
}

func (e unfitRun) Error() string {
	return fmt.Sprintf("%v: that of writer %s %s", ErrUnfit, e.writer, e.why)
}

func (unfitRun) Unwrap() error { return ErrUnfit }

// Culprit is that run's writer. The other runs may be tried again without it.
func (e unfitRun) Culprit() clock.WriterID { return e.writer }

const overtaken = "was overtaken by changes that came another way"

// Run is a span whose rows come a block at a time.
type Run struct {
	crdt.Span
	// Next returns well-formed rows of the span, or none after the last.
	Next func() (rows string, err error)
	// InPlace has its other rows, if any, which are kept as they are. They must have passed [inplace.Run.Check].
	InPlace []byte
	Size    inplace.Size
	Epoch   epoch.ID
}

// Takes reports whether a run goes on from what the tables hold of its writer. Later
// layers must have none of that writer's changes, since the run's table goes before them.
func (o *Overlay) Takes(run crdt.Span) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	held := o.clock.seq(run.Writer)
	return run.From <= held && held < run.To && o.settledUpto(run.Writer) == held
}

// TakesOnceSettled reports that only memtables stand in a run's way, and that no [Overlay.Pin] needs them.
func (o *Overlay) TakesOnceSettled(run crdt.Span) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	held := o.clock.seq(run.Writer)
	return run.From <= held && held < run.To && o.settledUpto(run.Writer) < held && o.pins == 0
}

// Settle lets go of the memtables that have been flushed, unless they are pinned. No cut among their changes is then exact.
func (o *Overlay) Settle() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pins == 0 {
		o.installKeeping(o.version.layers, 0)
	}
}

// settledUpto is a writer's last change in the cut, or in a layer that has only a table. It needs mu.
func (o *Overlay) settledUpto(w clock.WriterID) clock.Seq {
	last := o.clock.cut[w]
	for _, l := range o.version.layers[:settled(o.version.layers)] {
		last = max(last, l.extent[w].to)
	}
	return last
}

// settled counts the layers that have only a table. They come first.
func settled(layers []layer) int {
	if i := slices.IndexFunc(layers, func(l layer) bool { return l.mem != nil }); i >= 0 {
		return i
	}
	return len(layers)
}

// Ingestions is one or more, of different writers, that are listed and shown together.
type Ingestions []*Ingestion

// Ingestion is a table of runs on its way into the overlay. It must be closed.
type Ingestion struct {
	// Spans stands for the runs. It has only the rows of the swarm's own keys, and the deletes, which a judge needs.
	Spans []crdt.Span

	overlay *Overlay
	table   *table
	sifts   []arrivedSift
	listed  bool
}

// Ingest merges runs of different writers into a table. It shows note their documents, in key order, but for the rows that are kept in place.
func (o *Overlay) Ingest(ctx context.Context, runs []Run, note func(crdt.Doc)) (*Ingestion, error) {
	v := o.View()
	x := extent{}
	for _, run := range runs {
		x[run.Writer] = interval{v.Seq(run.Writer), run.To}
	}
	v.Close()
	if len(x) < len(runs) {
		return nil, ErrUnfit
	}
	var excerpts []excerpt
	var kept carried
	for _, run := range runs {
		held := x[run.Writer].from
		if held < run.From || held >= run.To {
			return nil, unfitRun{run.Writer, overtaken}
		}
		excerpts = append(excerpts, excerpt{run: &runCursor{run: run, held: held}})
		if run.InPlace == nil {
			continue
		}
		if len(kept.runs) > 0 && kept.epoch != run.Epoch {
			return nil, unfitRun{run.Writer, "names its keys by another epoch"}
		}
		kept.epoch, kept.runs = run.Epoch, append(kept.runs, carriedRun{
			keptRef: keptRef{held, len(run.InPlace), vfs.Checksum(run.InPlace), run.Size},
			last:    clock.Dot{Writer: run.Writer, Seq: run.To},
			read:    func([]byte) ([]byte, error) { return run.InPlace, nil },
		})
	}
	number, err := o.catalog.reserve()
	if err != nil {
		return nil, err
	}
	in := &Ingestion{overlay: o}
	docs := func(yield func(crdt.Doc, error) bool) {
		for doc, err := range scan(ctx, excerpts, nil, "") {
			if note(doc); !yield(doc, err) {
				return
			}
		}
	}
	if in.table, err = o.write(ctx, number, x, 0, docs, kept); err != nil {
		o.catalog.abandon(number)
		return nil, err
	}
	for _, s := range excerpts {
		span := s.run.run.Span
		span.Rows = string(s.run.system)
		in.Spans, in.sifts = append(in.Spans, span), append(in.sifts, s.run.sifts...)
	}
	return in, nil
}

// Commit lists the tables durably, and then calls show, which should call [Ingestions.Apply]. If
// that fails, they are dropped from the next list. Like Apply, Commit must not run beside Freeze or Truncate.
func (all Ingestions) Commit(show func() error) error {
	o := all[0].overlay
	o.catalog.mu.Lock()
	defer o.catalog.mu.Unlock()
	v := o.acquire()
	defer v.release()
	if v.err != nil {
		return v.err
	}
	o.mu.Lock()
	err := all.checkFit()
	o.mu.Unlock()
	if err != nil {
		return err
	}
	if err := o.catalog.save(listOf(o.catalog.saved.logPos, v.cut, all.among(v.layers, 0))); err != nil {
		return err
	}
	for _, in := range all {
		in.listed = true
	}
	return show()
}

// checkFit fails if anything has come of the writers since the table was begun, but for a later cut. It needs mu.
func (all Ingestions) checkFit() error {
	o := all[0].overlay
	for _, in := range all {
		for _, w := range slices.Sorted(maps.Keys(in.table.extent)) {
			if held := max(in.table.extent[w].from, o.clock.cut[w]); o.clock.seq(w) != held || o.settledUpto(w) != held {
				return unfitRun{w, overtaken}
			}
		}
	}
	return nil
}

func (all Ingestions) among(layers []layer, applies uint64) []layer {
	layers = slices.Clone(layers)
	for _, in := range all {
		layers = slices.Insert(layers, settled(layers), layer{table: in.table, extent: in.table.extent, applies: applies})
	}
	return layers
}

// Apply shows the runs, all or none. It does no I/O. It ignores its argument, which lets it stand in for [Overlay.Apply].
func (all Ingestions) Apply([]crdt.Span) error {
	o := all[0].overlay
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := all.checkFit(); err != nil {
		return err
	}
	reached := reach(all.among(nil, 0)).Dots()
	o.clock, o.start = o.clock.raise(reached), o.start.raise(reached)
	o.dead = new(deadRanges)
	o.rank.applies++
	for _, in := range all {
		for _, a := range in.sifts {
			o.sifts = o.sifts.with(a.sift, a.held).within(o.clock)
		}
	}
	o.install(all.among(o.version.layers, o.rank.applies))
	return nil
}

// Kept yields the rows that were kept in place, for the keys under a prefix. It must look those up.
func (in *Ingestion) Kept(ctx context.Context, prefix string) iter.Seq2[crdt.Doc, error] {
	return scanKeys(ctx, []excerpt{{table: in.table, onlyRuns: true}}, nil, keyRange{prefix, prefix + "\xff"})
}

// KeptFields returns an entry for each path and kind among those rows, some more than once, with nothing else set.
func (in *Ingestion) KeptFields() (fields []crdt.Entry) {
	for _, k := range in.table.runs {
		fields = append(fields, k.Fields()...)
	}
	return fields
}

// View is [Overlay.View].
func (all Ingestions) View() *View { return all[0].overlay.View() }

// Close deletes the table, unless it has been listed.
func (in *Ingestion) Close() {
	in.table.release()
	if !in.listed {
		in.overlay.catalog.abandon(in.table.number)
	}
}

// runCursor is a [cursor] over a run. It fails with ErrUnfit if the rows are out of order, as those of
// one large batch are, or if a document is so large that many runs' parts of it might not fit in memory.
type runCursor struct {
	run      Run
	held     clock.Seq // the rows up to it are left out
	rows     wire.Reader
	contexts crdt.Contexts

	key  string
	list []crdt.Entry
	// ahead is the row after those, unless its key is empty.
	aheadKey string
	ahead    crdt.Entry

	system []byte // the rows that it has passed, of those that [Ingestion.Spans] has
	sifts  []arrivedSift
}

func (c *runCursor) advance() (key string, ok bool, err error) {
	if c.key == "" {
		if err := c.readAhead(); err != nil {
			return "", false, err
		}
	}
	if c.aheadKey == "" {
		return "", false, nil
	}
	if c.aheadKey <= c.key {
		return "", false, unfitRun{c.run.Writer, "is not in key order"}
	}
	c.key, c.list = c.aheadKey, c.list[:0]
	for bytes := 0; c.aheadKey == c.key; {
		bytes += len(c.ahead.Path) + len(c.ahead.Value) + typicalEntryBytes
		if n := len(c.list); bytes > crdt.BulkyBytes && c.key < crdt.SystemPrefix || n > 0 && crdt.CompareSlot(&c.list[n-1], &c.ahead) >= 0 {
			return "", false, unfitRun{c.run.Writer, "has a document that is bulky, or not in order"}
		}
		c.list = append(c.list, c.ahead)
		if err := c.readAhead(); err != nil {
			return "", false, err
		}
	}
	return c.key, true, nil
}

func (c *runCursor) readAhead() error {
	for {
		if c.rows.Len() == 0 {
			rows, err := c.run.Next()
			if c.rows, c.aheadKey = *wire.NewReader(rows), ""; err != nil || rows == "" {
				return err
			}
		}
		if c.aheadKey = c.rows.Text(); c.aheadKey == "" {
			return unfitRun{c.run.Writer, "has an empty key"}
		}
		c.contexts.ReadEntry(&c.rows, &c.ahead)
		if c.ahead.Seq > c.held {
			break
		}
	}
	if c.aheadKey >= crdt.SystemPrefix || c.ahead.BearsOnBatches() {
		c.system = crdt.AppendRow(c.system, c.aheadKey, &c.ahead)
		if sift := siftOf(c.aheadKey, &c.ahead); sift != nil {
			c.sifts = append(c.sifts, arrivedSift{sift, c.held})
		}
	}
	return c.rows.Err()
}

func (c *runCursor) entries() ([]crdt.Entry, int, error) { return c.list, len(c.list), nil }
