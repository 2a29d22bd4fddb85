package fork

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A removal shows nothing, and a fold forgets it. Three things tell of one all the same: its entry, until that fold;
// an exact copy from the time of the fork; and else the epoch in which the document last gained or lost a field.

// unseen is what one side has done to a document, or may have, that does not show there.
type unseen struct {
	removed []crdt.Path
	// wrote says that it has made some such write, and mayHaveRemoved that any field may be missing for that reason.
	wrote, mayHaveRemoved bool
}

// objects says why the other side's write is disputed at a path where this one shows nothing, or with no path why its ending the document is.
func (u unseen) objects(path crdt.Path) (why string) {
	switch {
	case path == "" && u.wrote, slices.ContainsFunc(u.removed, func(gone crdt.Path) bool { return isWithin(path, gone) || isWithin(gone, path) }):
		return bothChanged
	case u.mayHaveRemoved:
		return mayBeRemoved
	}
	return ""
}

// unseenIn looks at one side's document. base is nil unless it is exact.
func (p parting) unseenIn(doc *view.Traced, base func() *view.Traced) (u unseen, err error) {
	for _, w := range doc.Hidden {
		if anyBeyond(p.other, w.Dot) {
			if u.wrote = true; w.Removes {
				u.removed = append(u.removed, w.Path)
			}
		}
	}
	if base == nil {
		shaped, err := p.side.Snapshot.Shaped(doc.Key)
		u.mayHaveRemoved = shaped > p.lastShared
		return u, err
	}
	for _, was := range base().Fields {
		var path crdt.Path
		for _, name := range was.Path.Names() { // down to the first member that has gone
			if path = path.Member(name); !shows(doc, path) {
				u.removed = append(u.removed, path)
				break
			}
		}
	}
	u.wrote = u.wrote || base().Deadline != doc.Deadline
	return u, nil
}

// bothTookAway reports that each side has deleted a document, or removed one field of it. Those may be two claims on one version.
func bothTookAway(forked, kept, base *view.Traced) bool {
	if forked.Doc.Doc == nil || kept.Doc.Doc == nil {
		return forked.Doc.Doc == nil && kept.Doc.Doc == nil && base.Doc.Doc != nil
	}
	return slices.ContainsFunc(base.Fields, func(was crdt.Field) bool { return !shows(forked, was.Path) && !shows(kept, was.Path) })
}

// shows reports whether a document has anything at a path or beneath it.
func shows(doc *view.Traced, path crdt.Path) bool {
	there := overlapping(doc.Fields, path)
	return len(there) > 0 && isWithin(there[0].Path, path)
}

// lastSharedEpoch is the last of this side's that is known to hold only what the other has had too.
func (p parting) lastSharedEpoch(theirs *snapshot.Manifest) uint64 {
	ours := p.side.Snapshot.Manifest()
	if p.other.Includes(ours.Cut) {
		return ours.Number
	}
	if p.cut > 1 {
		return ours.Number - uint64(p.side.Cuts().Len()-p.cut) - 1
	}
	return commonAncestor(ours, theirs)
}

// commonAncestor is the number of the last of one side's earlier epochs that the other has had too, or zero if that has been forgotten.
func commonAncestor(ours, theirs *snapshot.Manifest) uint64 {
	for i, hash := range ours.Ancestors {
		if id := (epoch.ID{Number: ours.Number - uint64(i) - 1, Hash: hash}); id == theirs.ID() || theirs.Descends(id) {
			return id.Number
		}
	}
	return 0
}
