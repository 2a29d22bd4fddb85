package overlay

import (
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
		if g.addShared(s, x) {
			continue
		}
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
func (g *keptGetter) take() []crdt.Entry { return g.sorter.sort(g.takeUnsorted()) }

func (g *keptGetter) takeUnsorted() []crdt.Entry {
	entries := g.entries
	g.placed, g.entries = nil, g.entries[:0]
	g.reader = runReader{source: pageReader{pages: g.reader.source.pages}}
	return entries
}
