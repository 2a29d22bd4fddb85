package store

import (
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A client that writes a field again has no more use for this depot's superseded values of it. Its write takes
// them off their list in its own change, so no disk can have the one without the other.

// Listed is one of this depot's superseded values.
type Listed struct {
	Field string // a JSON pointer
	// Mark is the key of one of the swarm's own documents. To create that settles the value.
	Mark string
}

// findListed reads the list for a client's write before that is queued, once for each key.
func (s *Store) findListed(w *write) {
	// A write with a condition may yet fall, and then it has written over nothing.
	if s.cfg.Listed == nil || w.claims {
		return
	}
	for _, step := range w.steps {
		if _, found := w.listed[step.key]; found || step.edit == nil || step.edit.op == api.Increment {
			continue
		}
		if listed := s.cfg.Listed(step.key); len(listed) > 0 {
			if w.listed == nil {
				w.listed = map[string][]Listed{}
			}
			w.listed[step.key] = listed
		}
	}
}

// noteOverwrites adds the listed values that a step writes over. The document as it was before is nil for a step that has been combined with another.
func (a *draft) noteOverwrites(w *write, s *step, before *crdt.State) {
	if w.marksAmong != nil {
		a.marks = append(a.marks, w.marksAmong(before.Conflicts())...)
	}
	listed := w.listed[s.key]
	if len(listed) == 0 || s.edit == nil {
		return
	}
	edit := jsontree.New(s.edit.doc)
	shown := sync.OnceValue(func() *jsontree.Tree { return jsontree.New(before.JSON()) })
	// An edit of an object's members leaves what that object has beaten.
	keepsObject := func(field string) bool {
		return edit.At(field).IsObject() && (before == nil || before.Exists() && shown().At(field).IsObject())
	}
	var writesOver func(field string) bool
	switch {
	case s.replaces: // it deletes
		writesOver = func(string) bool { return true }
	case s.edit.op == api.Patch: // which also replaces or removes any object that the field is in
		writesOver = func(field string) bool {
			part, rest := edit, field
			for rest != "" && part.IsObject() {
				part, rest = part.Step(rest)
			}
			return part.Exists() && (part.IsEmptyObject() || !keepsObject(field))
		}
	case s.edit.op == api.Put && before != nil && before.Exists(): // which writes only the fields that it changes
		writesOver = func(field string) bool {
			return !keepsObject(field) && !jsonvalue.Same(edit.At(field).Raw, shown().At(field).Raw)
		}
	default:
		return
	}
	for _, l := range listed {
		if writesOver(l.Field) {
			a.marks = append(a.marks, l.Mark)
		}
	}
}

// takeMarks has a retry settle its value, unless the latest change that wrote that has been settled since it was looked up.
func (st *stage) takeMarks(w *write, a *draft) error {
	if len(w.marks) == 0 {
		return nil
	}
	a.marks = slices.Clone(w.marks)
	entries, err := st.entries(w.marks[0])
	if len(entries) > 0 {
		return refusal(w.steps[0].key, crdt.ErrSettled)
	}
	return err
}

// addMarks creates them as a part of the write's last change.
func (st *stage) addMarks(a *draft) error {
	slices.Sort(a.marks)
	for _, mark := range slices.Compact(a.marks) {
		entries, err := st.entries(mark)
		if err != nil {
			return err
		} else if len(entries) > 0 {
			continue // a write just before has settled it
		}
		empty, _ := crdt.ParseEdit(crdt.Patch, []byte("{}")) // which is valid
		made, err := crdt.NewChange(false).Edit(mark, new(crdt.State).Resolve(nil, st).At(st.now), empty, a.by)
		if err != nil {
			return err
		}
		a.add(mark, nil, made)
	}
	return nil
}

// DeleteSystem deletes some of the swarm's own documents, each by a change of its own.
func (s *Store) DeleteSystem(keys []string) error { return s.editSystem(keys, api.Delete, nil) }

// CreateSystem makes empty ones likewise.
func (s *Store) CreateSystem(keys []string) error { return s.editSystem(keys, api.Patch, []byte("{}")) }

func (s *Store) editSystem(keys []string, op api.Op, doc []byte) error {
	for some := range slices.Chunk(keys, keysPerWithdrawal) {
		var writes []*write
		for _, key := range some {
			w := &write{system: true}
			if err := w.edit(&api.Edit{Op: op, Key: key, Doc: doc}); err != nil {
				return err
			}
			writes = append(writes, w)
		}
		s.submitAll(writes)
		if i := slices.IndexFunc(writes, func(w *write) bool { return w.err != nil }); i >= 0 {
			return writes[i].err
		}
	}
	return nil
}
