// Package jsontree looks up many fields of one JSON document.
package jsontree

import (
	"iter"
	"strings"

	"github.com/tidwall/gjson"
)

// Tree is a JSON value in which each object is read once, however many of its members are looked up.
type Tree struct {
	gjson.Result
	members map[string]*Tree // by their names as a JSON pointer spells them
}

var (
	absent        = new(Tree)
	escapePointer = strings.NewReplacer("~", "~0", "/", "~1")
)

// New takes valid JSON, or nothing.
func New(doc []byte) *Tree { return &Tree{Result: gjson.ParseBytes(doc)} }

// At returns what a JSON pointer names.
func (t *Tree) At(pointer string) *Tree {
	for pointer != "" {
		t, pointer = t.Step(pointer)
	}
	return t
}

// Step follows the first name of a JSON pointer, and returns the rest of it.
func (t *Tree) Step(pointer string) (member *Tree, rest string) {
	if t.members == nil && t.IsObject() {
		t.members = map[string]*Tree{}
		for name, value := range t.ForEach {
			t.members[escapePointer.Replace(name.Str)] = &Tree{Result: value}
		}
	}
	name, _, _ := strings.Cut(pointer[1:], "/")
	if member = t.members[name]; member == nil {
		member = absent
	}
	return member, pointer[1+len(name):]
}

// IsEmptyObject reports whether the value is an object with no members.
func (t *Tree) IsEmptyObject() bool { return t.IsObject() && len(t.Map()) == 0 }

// Leaves yields, in an object's own order, the JSON pointer and the value of each field that has no members.
func (t *Tree) Leaves() iter.Seq2[string, gjson.Result] {
	return func(yield func(string, gjson.Result) bool) { leaves("", t.Result, yield) }
}

func leaves(pointer string, value gjson.Result, yield func(string, gjson.Result) bool) bool {
	isLeaf := pointer != ""
	if value.IsObject() {
		for name, member := range value.ForEach {
			if isLeaf = false; !leaves(pointer+"/"+escapePointer.Replace(name.Str), member, yield) {
				return false
			}
		}
	}
	return !isLeaf || yield(pointer, value)
}
