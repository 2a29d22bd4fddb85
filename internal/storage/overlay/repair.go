package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Verify reads back all that is on disk. It returns the first damage that it
// meets in a table, which also sets [Overlay.Damaged]. A bad list of tables is
// simply written again.
func (o *Overlay) Verify(ctx context.Context) error {
	v := o.acquire()
	defer v.release()
	if v.err != nil {
		return v.err
	}
	for _, l := range v.layers {
		if l.frozen() {
			break
		}
		_ = l.table.file.Evict() // the cache is still worth checking, if this fails
		if _, err := l.table.readIndex(); err != nil {
			return err
		}
		for _, k := range l.table.runs {
			if _, err := k.readWhole(nil); err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
		for _, err := range scan(ctx, []excerpt{{table: l.table, skips: everyRun}}, nil, "") {
			if err != nil {
				return err
			}
		}
	}

	c := &o.catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.readList()
	if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		if len(c.saved.tables) == 0 && c.saved.logPos == 0 {
			return nil // nothing has been flushed, or Open has reported this
		}
		o.listRenewed.Store(true)
		return c.save(c.saved)
	}
	return err
}

// ListRenewed reports, once, that [Overlay.Verify] has had to write the list of tables again.
func (o *Overlay) ListRenewed() bool { return o.listRenewed.Swap(false) }

// Truncate keeps only the tables before the first that is known to be damaged,
// sets the others aside for [Overlay.Salvage], and drops all memtables. The clock falls back to what remains, and the log position
// stays. The result is durable; after an error, nothing has changed in memory.
func (o *Overlay) Truncate() error {
	return o.keepFirst(func(layers []layer) int {
		keep := slices.IndexFunc(layers, func(l layer) bool { return l.frozen() || l.damaged() })
		if keep < 0 {
			keep = len(layers)
		}
		o.catalog.toSetAhead = append(o.catalog.toSetAhead, numbers(layers[keep:])...)
		return keep
	})
}

// Clear is like [Overlay.Truncate], but keeps no table, and sets none aside.
func (o *Overlay) Clear() error { return o.keepFirst(func([]layer) int { return 0 }) }

func (o *Overlay) keepFirst(count func([]layer) int) error {
	o.catalog.mu.Lock()
	defer o.catalog.mu.Unlock()
	v := o.acquire()
	defer v.release()
	if v.err != nil {
		return v.err
	}
	keep := count(v.layers)
	if err := o.catalog.save(listOf(o.catalog.saved.logPos, v.cut, v.layers[:keep])); err != nil {
		return fmt.Errorf("truncate overlay: %w", err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.install(o.version.layers[:keep])
	o.restart()
	return nil
}
