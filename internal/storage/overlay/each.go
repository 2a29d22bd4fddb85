package overlay

import (
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Each is [View.Get] for a reader that joins the entries itself, and so is spared their sorting and copying. It visits
// them in no order, though mostly the newest first, and may visit a slot many times. Each lasts only for its visit, and so do its strings.
// It stops if visit returns false.
func (v *View) Each(key string, visit func(*crdt.Entry) bool) error {
	if v.version.err != nil {
		return v.version.err
	}
	return v.each(key, v.excerpts, visit)
}

// EachSince is to [View.Since] as [View.Each] is to Get. It visits nothing that the view at m had.
func (v *View) EachSince(m Moment, key string, visit func(*crdt.Entry) bool) error {
	if m.beside == nil {
		return v.each(key, v.allSince(m), visit)
	}
	return v.each(key, v.allSince(m), func(e *crdt.Entry) bool { return m.Covers(e.Dot()) || visit(e) })
}

func (v *View) each(key string, excerpts iter.Seq[excerpt], visit func(*crdt.Entry) bool) error {
	if len(v.sifts.late) > 0 || v.hides != nil { // a sift takes a slot's latest entry, and with it the earlier ones
		entries, err := v.get(key, excerpts)
		visitAll(entries, visit)
		return err
	}
	g, more := getters.Get().(*getter), true
	for all := slices.Collect(excerpts); len(all) > 0 && more; all = all[:len(all)-1] {
		var err error
		if more, err = g.visitExcerpt(&all[len(all)-1], key, visit); err != nil {
			return err
		}
	}
	if kept := g.kept.takeUnsorted(); more {
		visitAll(kept, visit)
	}
	g.entry = crdt.Entry{} // it may lie in a bulky block
	getters.Put(g)
	return nil
}

func visitAll(entries []crdt.Entry, visit func(*crdt.Entry) bool) {
	for i := 0; i < len(entries) && visit(&entries[i]); i++ {
	}
}

// visitExcerpt only gathers the entries of its kept runs.
func (g *getter) visitExcerpt(s *excerpt, key string, visit func(*crdt.Entry) bool) (more bool, err error) {
	if s.table == nil {
		arena, head := s.mem.chainOf(key)
		g.joiner.collect(&arena, head, &s.window)
		rows := &s.window
		if s.window.rowsAreNew {
			rows = new(window)
		}
		for _, r := range g.joiner.records {
			w := rows
			if r.joined {
				w = &s.window
			}
			if more, _ := g.visitList(r.entries, w, visit); !more { // Apply has checked all rows
				return false, nil
			}
		}
		return true, nil
	}
	list, _, err := s.table.find(g, key)
	if err != nil {
		return false, err
	}
	if more, err = g.visitList(list, &s.window, visit); err != nil {
		return false, s.table.damageAt(key)
	}
	if !more {
		return false, nil
	}
	return true, g.kept.add(s, key)
}

func (g *getter) visitList(list string, w *window, visit func(*crdt.Entry) bool) (more bool, _ error) {
	r := wire.NewReader(list)
	for r.Len() > 0 {
		if !w.keeps(r.Rest()) {
			crdt.SkipEntry(r)
			continue
		}
		g.contexts.Reuse()
		if g.contexts.ReadEntry(r, &g.entry); r.Err() == nil && !visit(&g.entry) {
			return false, nil
		}
	}
	return true, r.Err()
}
