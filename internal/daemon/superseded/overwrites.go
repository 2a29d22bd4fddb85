package superseded

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Overwrites works out which of one key's superseded values this depot's edits write over.
type Overwrites struct {
	left  []Value
	shown *tree // the document before the edits; nil unless it has been read
}

// NewOverwrites takes the values that were listed before the edits.
func NewOverwrites(values []Value) *Overwrites { return &Overwrites{left: values} }

// SetShown gives the document as it was before the edits. Without it, a put writes over nothing.
func (o *Overwrites) SetShown(doc []byte) { o.shown = newTree(doc) }

// KnowsShown reports whether [Overwrites.SetShown] has been called.
func (o *Overwrites) KnowsShown() bool { return o.shown != nil }

// Take returns the values that an edit writes over, and that no earlier one did.
func (o *Overwrites) Take(op api.Op, doc []byte) (taken []Value) {
	edit := newTree(doc)
	o.left = slices.DeleteFunc(o.left, func(v Value) bool {
		over := o.writesOver(op, edit, v.Field)
		if over {
			taken = append(taken, v)
		}
		return over
	})
	return taken
}

func (o *Overwrites) writesOver(op api.Op, edit *tree, field string) bool {
	switch op {
	case api.Delete:
		return true
	case api.Increment: // it adds to the value that shows, and replaces nothing
		return false
	case api.Put: // it writes only the fields that it changes
		return o.shown != nil && !crdt.SameValue(edit.at(field).Raw, o.shown.at(field).Raw)
	}
	// A patch also replaces or removes any object that the field is in.
	for field != "" && edit.IsObject() {
		edit, field = edit.step(field)
	}
	return edit.Exists()
}

// tree is a JSON value in which each object is read once, however many of its members are looked up.
type tree struct {
	gjson.Result
	members map[string]*tree // by their names as a JSON pointer spells them
}

var (
	absent        = new(tree)
	escapePointer = strings.NewReplacer("~", "~0", "/", "~1")
)

func newTree(doc []byte) *tree { return &tree{Result: gjson.ParseBytes(doc)} }

// at returns what a JSON pointer names.
func (t *tree) at(pointer string) *tree {
	for pointer != "" {
		t, pointer = t.step(pointer)
	}
	return t
}

// step follows the first name of a JSON pointer, and returns the rest of it.
func (t *tree) step(pointer string) (member *tree, rest string) {
	if t.members == nil && t.IsObject() {
		t.members = map[string]*tree{}
		for name, value := range t.ForEach {
			t.members[escapePointer.Replace(name.Str)] = &tree{Result: value}
		}
	}
	name, _, _ := strings.Cut(pointer[1:], "/")
	if member = t.members[name]; member == nil {
		member = absent
	}
	return member, pointer[1+len(name):]
}
