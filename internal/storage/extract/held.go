package extract

import (
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Most of what an epoch changes in a leaf's keys has already come as news, or is the leaf's own. So a *spare* piece leaves out
// each long value that the leaf should hold, and the leaf puts it back from its view. No real value is empty.

// errNotHeld is rare: the leaf has overwritten a value of its own since the upstream last heard from it. Its next position asks for every value.
var errNotHeld = errors.New("a piece leaves out a value that this leaf no longer has")

// holds reports whether a leaf has one of a snapshot's entries, given what the upstream has for that key beyond the cut.
func (p *position) holds(e *crdt.Entry, later []crdt.Entry) bool {
	isOverwrite := func(l crdt.Entry) bool { return l.Writer == e.Writer && l.Path == e.Path }
	return e.Seq <= max(p.told[e.Writer], p.own[e.Writer]) && !slices.ContainsFunc(later, isOverwrite)
}

// fillIn turns a spare piece into a whole one.
func fillIn(v *view.View, part string) (string, error) {
	spare, err := openPiece(part)
	if err != nil {
		return "", err
	}
	var whole pieceWriter
	for {
		a, err := spare.next()
		if a == nil {
			return string(whole.finish(spare.last)), err
		}
		var held []crdt.Entry
		for i := range a.entries {
			e := &a.entries[i]
			if a.kept[i] || e.Kind != crdt.Value || e.Value != "" {
				continue
			} else if held == nil {
				held, _ = v.Entries(a.key) // after a failure it has none
			}
			at := slices.IndexFunc(held, func(h crdt.Entry) bool { return h.Dot() == e.Dot() && h.Path == e.Path && h.Kind == e.Kind })
			if at < 0 {
				return "", errNotHeld
			}
			e.Value = held[at].Value
		}
		whole.add(a)
	}
}
