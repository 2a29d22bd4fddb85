package overlay

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The tables that follow a damaged one are ahead of the clock, so the overlay cannot use them.
// But they are sound, and may have the last copy of a peer's changes. So they are renamed, and each
// writer's part of them is handed back as soon as it follows on. They go once the clock covers them.
const aheadSuffix = ".ahead"

// straySuffix takes its place in the name of a table from another data folder, which may be another swarm's. It is left for the operator.
const straySuffix = ".stray"

var errStray = errors.New("the table belongs to another data folder")

// SetFolder gives the number that labels new tables. Once the list is lost, only that tells this folder's from others. Zero is unknown.
func (o *Overlay) SetFolder(number uint64) { o.folder.Store(number) }

// aheadTable is a table that has been set ahead. Its extent is nil until it has been opened.
type aheadTable struct {
	number uint64
	extent extent
	// refused means that the disk would not read it at the last try, and resting that no other is due yet.
	refused, resting bool
}

// setAhead renames the tables that are due for that. It must come before any list that drops them. It needs mu.
func (c *catalog) setAhead() error {
	if len(c.toSetAhead) == 0 {
		return nil
	}
	for _, number := range c.toSetAhead {
		switch err := c.fs.Rename(c.tableName(number), c.fileName(number, aheadSuffix)); {
		case err == nil:
			c.editAhead(func(all []aheadTable) []aheadTable { return append(all, aheadTable{number: number}) })
		case !errors.Is(err, fs.ErrNotExist) && !vfs.Stuck(c.fs, c.tableName(number)):
			return err
		}
	}
	c.toSetAhead = nil
	return c.fs.SyncDir(c.dir)
}

// editAhead replaces the list, which is read without a lock. It needs mu.
func (c *catalog) editAhead(edit func([]aheadTable) []aheadTable) {
	all := edit(slices.Clone(c.aheadTables()))
	c.ahead.Store(&all)
}

func (c *catalog) aheadTables() []aheadTable {
	if all := c.ahead.Load(); all != nil {
		return *all
	}
	return nil
}

// usable returns those of the table's changes that follow on from a clock, and whether the clock lacks any at all.
func (t aheadTable) usable(held func(clock.WriterID) clock.Seq) (next extent, lacks bool) {
	next = extent{}
	for w, i := range t.extent {
		seq := held(w)
		if lacks = lacks || seq < i.to; i.from <= seq && seq < i.to {
			next[w] = interval{seq, i.to}
		}
	}
	return next, lacks
}

// SalvageDue reports that [Overlay.Salvage] has something to do. It does no I/O.
func (o *Overlay) SalvageDue() bool {
	v := o.View()
	defer v.Close()
	return slices.ContainsFunc(o.catalog.aheadTables(), func(t aheadTable) bool {
		next, lacks := t.usable(v.Seq)
		return !t.resting && (len(next) > 0 || !lacks)
	})
}

// HasRefused reports that the disk would not read one of those tables, which may yet be sound.
func (o *Overlay) HasRefused() bool {
	return slices.ContainsFunc(o.catalog.aheadTables(), func(t aheadTable) bool { return t.refused })
}

// RetryRefused makes another try at them due.
func (o *Overlay) RetryRefused() {
	o.catalog.mu.Lock()
	defer o.catalog.mu.Unlock()
	o.catalog.editAhead(func(all []aheadTable) []aheadTable {
		for i := range all {
			all[i].resting = false
		}
		return all
	})
}

// Salvage gives apply each span of those tables that follows on from the clock. Apply must add it
// to the overlay, and sync must make all such spans durable. Only one call may run at a time.
func (o *Overlay) Salvage(ctx context.Context, apply func(crdt.Span) error, sync func() error) error {
	c := &o.catalog
	held := func(w clock.WriterID) clock.Seq {
		v := o.View()
		defer v.Close()
		return v.Seq(w)
	}
	for _, t := range c.aheadTables() {
		if t.resting {
			continue
		}
		err := o.salvage(ctx, &t, held, apply)
		if errors.Is(err, errStray) {
			t.extent, err = nil, c.fs.Rename(c.fileName(t.number, aheadSuffix), c.fileName(t.number, straySuffix))
		}
		if err != nil && !errors.Is(err, vfs.ErrDamaged) {
			return err
		}
		_, lacks := t.usable(held)
		t.refused = vfs.Refused(err)
		t.resting = t.refused
		keep := lacks && err == nil || t.refused
		if !keep {
			if err := sync(); err != nil {
				return err
			}
			if err := vfs.Discard(c.fs, c.fileName(t.number, aheadSuffix)); err != nil {
				return err
			}
		}
		c.mu.Lock()
		c.editAhead(func(all []aheadTable) []aheadTable {
			i := slices.IndexFunc(all, func(other aheadTable) bool { return other.number == t.number })
			if all[i] = t; keep {
				return all
			}
			return slices.Delete(all, i, i+1)
		})
		c.mu.Unlock()
	}
	return nil
}

func (o *Overlay) salvage(ctx context.Context, ahead *aheadTable, held func(clock.WriterID) clock.Seq, apply func(crdt.Span) error) error {
	t, err := o.catalog.openTable(o.catalog.fileName(ahead.number, aheadSuffix), ahead.number)
	if err != nil {
		return err
	}
	defer t.release()
	if ours := o.folder.Load(); t.folder != 0 && ours != 0 && t.folder != ours {
		return errStray
	}
	ahead.extent = t.extent
	next, _ := ahead.usable(held)
	for len(next) > 0 {
		spans, err := t.spans(ctx, next, o.opts.RunBytes)
		if err != nil {
			return err
		}
		for _, span := range spans {
			if err := apply(span); err != nil {
				return err
			}
			delete(next, span.Writer)
		}
	}
	return nil
}

// spans returns the wanted changes of as many writers as fit in about maxBytes, and of one at least.
func (t *table) spans(ctx context.Context, wanted extent, maxBytes int) ([]crdt.Span, error) {
	// Writers that have no kept runs go first, since they need no snapshot.
	others := maps.Clone(wanted)
	for _, k := range t.runs {
		delete(others, k.Writer)
	}
	if wanted = maps.Clone(wanted); len(others) > 0 {
		wanted = others
	}
	return gatherRuns(scan(ctx, []excerpt{{table: t, window: window{wanted: wanted}}}, nil, ""), wanted.writers(), wanted, maxBytes)
}

// Spill flushes every memtable, the active one too, and leaves the log position where it would have been.
// It must run alone, like [Overlay.Freeze].
func (o *Overlay) Spill(ctx context.Context) error {
	logPos, err := o.Flush(ctx)
	if err == nil {
		o.Freeze(logPos)
		_, err = o.Flush(ctx)
	}
	return err
}
