package overlay

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// errOvertaken means that the layers being rewritten were truncated meanwhile, or may soon be dropped.
var errOvertaken = errors.New("layers are gone")

// Flush writes every frozen memtable to a durable table, oldest first. It
// returns the newest durable log position, even with an error, after which it may be
// called again.
func (o *Overlay) Flush(ctx context.Context) (logPos uint64, err error) {
	o.flushing.Lock()
	defer o.flushing.Unlock()
	err = o.rewriteAll(ctx, func(v *version) []layer {
		if i := slices.IndexFunc(v.layers, layer.frozen); i >= 0 {
			return v.layers[i : i+1]
		}
		return nil
	})
	if err != nil {
		err = fmt.Errorf("flush overlay: %w", err)
	}
	o.catalog.mu.Lock()
	defer o.catalog.mu.Unlock()
	return o.catalog.saved.logPos, err
}

// NeedsMerge reports whether Merge has anything to do.
func (o *Overlay) NeedsMerge() bool {
	v := o.acquire()
	defer v.release()
	return len(o.nextMerge(v)) > 0
}

// HoldsOldHistory reports whether any table has changes that the cut covers, and that
// Merge has yet to delete. Till then [Stats.DiskBytes] overstates the overlay.
func (o *Overlay) HoldsOldHistory() bool {
	v := o.acquire()
	defer v.release()
	return firstCovered(v) >= 0
}

func firstCovered(v *version) int {
	v.searched.Do(func() {
		v.covered = slices.IndexFunc(v.layers, func(l layer) bool { return !l.frozen() && l.extent.begunBy(frontier{cut: v.cut}) })
	})
	return v.covered
}

// Merge rewrites tables until they are as few as [Options.PieceBytes] allows,
// and hold nothing that the cut covers. It may run beside Flush, and may be
// called again after an error.
func (o *Overlay) Merge(ctx context.Context) error {
	o.merging.Lock()
	defer o.merging.Unlock()
	if err := o.rewriteAll(ctx, o.nextMerge); err != nil {
		return fmt.Errorf("merge overlay: %w", err)
	}
	return nil
}

// nextMerge returns the adjacent layers that should become one, if any.
func (o *Overlay) nextMerge(v *version) []layer {
	v.planned.Do(func() { v.plan = o.planMerge(v) })
	return v.plan
}

func (o *Overlay) planMerge(v *version) []layer {
	// First what the cut covers. Doing these one by one needs the least room,
	// and a table that is wholly covered is dropped without being read.
	if i := firstCovered(v); i >= 0 {
		return v.layers[i : i+1]
	}
	if i := o.firstToSpellOut(v); i >= 0 {
		return v.layers[i : i+1]
	}

	// Then the longest tail in which no table outweighs all the others
	// together. Each merge doubles the table that an entry is in, which keeps both
	// the number of tables and the rewrites of an entry logarithmic. Layers that
	// still have their memtables are left out, as they can still be cut; so
	// are those that would make one writer's run too long to send.
	tables := joinable(v.unspared(v.layers[:settled(v.layers)]), v.cut, o.opts.PieceBytes)
	var plan []layer
	var total, largest int64
	for i, l := range slices.Backward(tables) {
		total, largest = total+l.table.mergeCost(), max(largest, l.table.mergeCost())
		if len(tables)-i >= o.opts.MergeTables && total >= 2*largest {
			plan = tables[i:]
		}
	}
	return plan
}

// rewriteAll rewrites the layers that pick chooses, until it chooses none.
func (o *Overlay) rewriteAll(ctx context.Context, pick func(*version) []layer) error {
	for {
		v := o.acquire()
		inputs, err := pick(v), v.err
		if len(inputs) > 0 {
			err = o.rewrite(ctx, v, inputs)
		}
		v.release()
		if len(inputs) == 0 || err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

// rewrite replaces adjacent layers with one table of all that they hold beyond
// the cut, or with nothing if that is nothing. A flush and a merge are both this.
func (o *Overlay) rewrite(ctx context.Context, v *version, inputs []layer) error {
	x := beyond(v.cut, inputs...)
	if len(x) == 0 {
		return o.replace(inputs, nil)
	}
	number, err := o.catalog.reserve()
	if err != nil {
		return err
	}
	t, err := o.build(ctx, v, number, x, inputs)
	if err == nil {
		defer t.release()
		err = o.replace(inputs, t)
	}
	if err != nil {
		o.catalog.abandon(number)
	}
	return err
}

// build writes the table that replaces some layers.
func (o *Overlay) build(ctx context.Context, v *version, number uint64, x extent, inputs []layer) (*table, error) {
	var excerpts []excerpt
	var rawBytes int64
	for _, l := range inputs {
		excerpts = append(excerpts, l.excerpt(window{wanted: x}))
		if !l.frozen() {
			rawBytes += l.table.rawBytes
		}
	}
	o.mu.Lock()
	sifts := o.sifts.among(x)
	o.mu.Unlock()
	runs := o.carry(v, excerpts, sifts)
	docs := pruned(scanEncoded(ctx, excerpts, sifts, keyRange{}))
	if len(inputs) > 1 {
		docs = o.untilOutdated(v, docs)
	}
	return o.write(ctx, number, x, rawBytes, docs, runs)
}

// write makes a table of about rawBytes, durable under its name, and opens it.
func (o *Overlay) write(ctx context.Context, number uint64, x extent, rawBytes int64, docs iter.Seq2[crdt.Doc, error], runs carried) (*table, error) {
	fs, name := o.catalog.fs, o.catalog.tableName(number)
	file, err := fs.Create(name)
	if err == nil {
		w := tableWriter{
			file: file, folder: o.folder.Load(), blockBytes: max(o.opts.BlockBytes, int(rawBytes/maxBlocks)),
			sampler: sampler{grain: o.opts.PieceBytes / samplesPerPiece},
		}
		err = w.fill(ctx, number, x, docs, runs)
	}
	if err == nil {
		err = fs.SyncDir(o.catalog.dir)
	}
	if err != nil {
		return nil, fmt.Errorf("write table %s: %w", name, err)
	}
	return o.catalog.openTable(name, number)
}

// replace durably puts a table, or nothing, in the place of adjacent layers.
func (o *Overlay) replace(inputs []layer, t *table) error {
	first := inputs[0]
	find := func(layers []layer, l layer) int {
		return slices.IndexFunc(layers, func(c layer) bool { return c.table == l.table && (!l.frozen() || c.mem == l.mem) })
	}
	o.catalog.mu.Lock()
	defer o.catalog.mu.Unlock()
	v := o.acquire()
	defer v.release()
	if v.err != nil {
		return v.err
	}
	if find(v.layers, inputs[len(inputs)-1]) < 0 { // Truncate drops from the end
		return errOvertaken
	}
	logPos := o.catalog.saved.logPos
	if first.frozen() {
		logPos = first.logPos
	}
	edit := func(layers []layer) []layer {
		i := find(layers, first)
		var output []layer
		if t != nil {
			output = []layer{{mem: layers[i].mem, table: t, extent: t.extent}}
			for _, l := range inputs {
				output[0].applies = max(output[0].applies, l.applies)
			}
		}
		return slices.Concat(layers[:i], output, layers[i+len(inputs):])
	}
	if err := o.catalog.save(listOf(logPos, v.cut, edit(v.layers))); err != nil {
		return err
	}
	// The edit is made afresh, as Freeze and Advance do not wait for the disk.
	o.mu.Lock()
	defer o.mu.Unlock()
	o.install(edit(o.version.layers))
	return nil
}
