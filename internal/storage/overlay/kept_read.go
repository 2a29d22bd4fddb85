package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// hasRuns reports whether a read of the excerpt must look into any kept run.
func (s *excerpt) hasRuns() bool {
	return s.table != nil && slices.ContainsFunc(s.table.runs, func(k *keptRun) bool {
		_, wanted := s.wants(k)
		return wanted
	})
}

func (s *excerpt) wants(k *keptRun) (changes interval, ok bool) {
	changes = k.within(&s.window)
	return changes, changes.from < changes.to && (s.skips == nil || !s.skips(k))
}

// keysFailed is for an error of the table's snapshot. Only the adopted one will be repaired, so damage to any other is the table's.
func (t *table) keysFailed(err error) error {
	if errors.Is(err, vfs.ErrDamaged) && !t.catalog.isOn(t.epoch) {
		t.damaged.Store(true)
	}
	return fmt.Errorf("the keys of table %s: %w", t.name, err)
}

// runReader reads the wanted changes of a kept run.
type runReader struct {
	inplace.Reader
	source pageReader
	wanted interval
}

// reset keeps only the buffer.
func (r *runReader) reset(k *keptRun, wanted interval) {
	*r = runReader{k.Reader(), pageReader{run: k, pages: r.source.pages[:0]}, wanted}
}

func (r *runReader) append(entries []crdt.Entry, place int, d *inplace.Decoder) ([]crdt.Entry, error) {
	k, start := r.source.run, len(entries)
	entries, err := r.Append(entries, place, &r.source, d)
	if errors.Is(err, wire.ErrMalformed) {
		err = k.table.damage("run", k.offset)
	}
	if r.wanted != (interval{k.From, k.To}) {
		isUnwanted := func(e crdt.Entry) bool { return !r.wanted.contains(e.Seq) }
		entries = entries[:start+len(slices.DeleteFunc(entries[start:], isUnwanted))]
	}
	return entries, err
}

// keptGetter is the part of one Get that reads kept runs.
type keptGetter struct {
	placed  *table // by whose epoch the key has been looked up
	place   int
	found   bool
	reader  runReader
	decoder inplace.Decoder
	entries []crdt.Entry
	sorter  sorter
}

// add gathers what an excerpt's kept runs have for a key.
func (g *keptGetter) add(s *excerpt, key string) (err error) {
	if key >= crdt.SystemPrefix || !s.hasRuns() {
		return nil
	}
	if t := s.table; g.placed == nil || g.placed.epoch != t.epoch {
		keys, err := t.catalog.epochs.Keys(t.epoch)
		if err != nil {
			return t.keysFailed(err)
		}
		defer keys.Close()
		if g.place, g.found = keys.Find(key); keys.Err() != nil {
			return t.keysFailed(keys.Err())
		}
		g.placed, g.decoder = t, inplace.Decoder{Writers: keys.Writers()} // a cached document should keep no other's values alive
	}
	if !g.found {
		return nil
	}
	for _, x := range s.table.places {
		for w := x.from(g.place); w.place == g.place && err == nil; {
			k := x.runs[w.take()]
			if wanted, ok := s.wants(k); ok {
				g.reader.reset(k, wanted)
				g.entries, err = g.reader.append(g.entries, g.place, &g.decoder)
			}
		}
	}
	return err
}

// take returns what has been gathered, which is valid until the next add.
func (g *keptGetter) take() []crdt.Entry {
	entries := g.sorter.sort(g.entries)
	g.placed, g.entries = nil, g.entries[:0]
	g.reader = runReader{source: pageReader{pages: g.reader.source.pages}}
	return entries
}

// keptCursor is a [cursor] over the kept runs of one epoch. It merges them by place, and so looks each key up once.
type keptCursor struct {
	excerpts []*excerpt
	bounds   keyRange

	keys    Keys // nil before the first advance
	walks   []keptWalk
	end     int // a place
	decoder inplace.Decoder
	list    []crdt.Entry
	sorter  sorter
}

type keptWalk struct {
	placeWalk
	excerpt *excerpt
	readers []*runReader // by run; nil until it is met
}

// unwanted stands for the reader of a run that the excerpt leaves out.
var unwanted = new(runReader)

// keptCursors returns one for each epoch that the excerpts need. They must be closed.
func keptCursors(excerpts []excerpt, bounds keyRange) (all []*keptCursor) {
	for i := range excerpts {
		s := &excerpts[i]
		if bounds.from >= crdt.SystemPrefix || !s.hasRuns() {
			continue
		}
		at := slices.IndexFunc(all, func(c *keptCursor) bool { return c.excerpts[0].table.epoch == s.table.epoch })
		if at < 0 {
			at, all = len(all), append(all, &keptCursor{bounds: bounds})
		}
		all[at].excerpts = append(all[at].excerpts, s)
	}
	return all
}

func (c *keptCursor) close() {
	if c.keys != nil {
		c.keys.Close()
	}
}

func (c *keptCursor) start() error {
	t := c.excerpts[0].table
	keys, err := t.catalog.epochs.Keys(t.epoch)
	if err != nil {
		return err
	}
	c.keys, c.end, c.decoder.Writers = keys, noPlace, keys.Writers()
	first := 0
	if c.bounds.end != "" && c.bounds.end < crdt.SystemPrefix {
		c.end, _ = keys.Find(c.bounds.end)
	}
	if c.bounds.from != "" {
		first, _ = keys.Find(c.bounds.from)
	}
	for _, s := range c.excerpts {
		for _, x := range s.table.places {
			c.walks = append(c.walks, keptWalk{x.from(first), s, make([]*runReader, len(x.runs))})
		}
	}
	return keys.Err()
}

func (c *keptCursor) advance() (key string, ok bool, err error) {
	t := c.excerpts[0].table
	if c.keys == nil {
		if err := c.start(); err != nil {
			return "", false, t.keysFailed(err)
		}
	}
	for {
		place := noPlace
		for i := range c.walks {
			place = min(place, c.walks[i].place)
		}
		if place >= c.end {
			return "", false, nil
		}
		if met, err := c.gather(place); err != nil {
			return "", false, err
		} else if !met {
			continue
		}
		spelt, found := c.keys.At(place)
		if !found {
			return "", false, t.keysFailed(cmp.Or(c.keys.Err(), vfs.ErrDamaged))
		}
		return string(spelt), true, nil
	}
}

// gather reads the next place, and reports whether any wanted run has it.
func (c *keptCursor) gather(place int) (met bool, err error) {
	c.list = c.list[:0]
	for i := range c.walks {
		for w := &c.walks[i]; w.place == place && err == nil; {
			if r := w.reader(w.take()); r != unwanted {
				c.list, err = r.append(c.list, place, &c.decoder)
				met = true
			}
		}
	}
	return met, err
}

func (w *keptWalk) reader(run int) *runReader {
	if w.readers[run] == nil {
		w.readers[run] = unwanted
		if wanted, ok := w.excerpt.wants(w.runs[run]); ok {
			w.readers[run] = new(runReader)
			w.readers[run].reset(w.runs[run], wanted)
		}
	}
	return w.readers[run]
}

func (c *keptCursor) entries() ([]crdt.Entry, int, error) {
	return c.sorter.sort(c.list), len(c.list), nil
}
