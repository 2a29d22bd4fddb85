package crdt

// A writer has one slot for its value and its Object in a field. So if its value has lost to an object, and it then edits that
// object's members, the value must leave the document, though no client has written over it. The write's caller lists it first.

// Displaced is such a value.
type Displaced struct {
	Key string
	Conflict
}

// Displaced returns the conflicts that the edits so far would destroy without having settled them. Long values must be loaded.
func (c *Change) Displaced() []Displaced { return c.displaced }

// Listing is the value as [Change.Recover] takes it.
func (d Displaced) Listing() []Entry {
	return []Entry{{Path: d.Path, Kind: Value, Time: d.Time, Value: d.Value}}
}

// displaceOwnValue is for an edit that writes an Object at p, only to keep the object that shows there.
func (ed *editor) displaceOwnValue(p Path) {
	for _, c := range ed.cellsAt(p) {
		if c.Kind == Value && c.Writer == ed.by.Writer && c.Incarnation == ed.into {
			value := valueLeaf(c.Entry, true)
			ed.change.displaced = append(ed.change.displaced, Displaced{ed.draft.key, ed.conflict(&value)})
		}
	}
}
