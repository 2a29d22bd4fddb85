package standin

import (
	"encoding/json"
	"iter"
	"slices"
	"strconv"

	"tideline/internal/clock"
	"tideline/internal/merge"
	"tideline/internal/workload"
)

// A depot sees another's write this long after it was made. Writes to one field
// that are closer together than that are concurrent.
const visibleAfterMs = 400

// blankDocument has the fields that writes replace. In a shard a value is the
// number that the workload knows it by, and zero is the document's first.
const blankDocument = `{"status":0,"slot":0,"weight":0}`

// shard remembers just enough of its documents to write the entries that a real
// depot would, and to say what they should now hold.
type shard struct {
	work    *workload.Workload
	blank   []merge.Entry
	docs    map[workload.Doc]*document
	tallies map[counter]merge.Entry
	seen    []merge.Entry // scratch
}

type document struct {
	entries []merge.Entry // its birth, and the values that nothing has replaced; nil once deleted
	added   int64
	patches int
	// slots has every writer's last entry in each field, with its marks and without
	// its value. Writers shed marks by it. It is kept only once patches is busyPatches.
	slots map[slot]merge.Entry
}

// busyPatches is too few for a writer to have gathered many marks.
const busyPatches = 1000

type slot struct {
	path   merge.Path
	writer clock.WriterID
}

type counter struct {
	doc    workload.Doc
	writer clock.WriterID
}

func newShard(work *workload.Workload, blank []merge.Entry) *shard {
	return &shard{work: work, blank: blank, docs: map[workload.Doc]*document{}, tallies: map[counter]merge.Entry{}}
}

var ops = map[workload.Op]merge.Op{
	workload.Patch: merge.Patch, workload.Increment: merge.Increment, workload.Create: merge.Put, workload.Delete: merge.Delete,
}

// make returns the rows of a write's change.
func (s *shard) make(w workload.Write, by merge.Author) (string, error) {
	doc := s.docs[w.Doc]
	if doc == nil {
		if doc = new(document); w.Op != workload.Create {
			doc.entries = s.blank
		}
		s.docs[w.Doc] = doc
	}
	seen := s.seen[:0]
	for _, e := range doc.entries {
		if e.Kind == merge.Birth || w.Op == workload.Patch && (e.Writer == by.Writer || e.Time <= by.Time-visibleAfterMs) {
			seen = append(seen, e)
		}
	}
	if w.Op == workload.Increment {
		if tally, ok := s.tallies[counter{w.Doc, by.Writer}]; ok {
			seen = append(seen, tally)
		}
	}
	if w.Op == workload.Patch && doc.slots != nil {
		seen = merge.Squash(doc.appendMarked(seen, w, by.Writer))
	}
	s.seen = seen
	made, err := write(seen, ops[w.Op], s.work.Body(w), by)
	if err != nil {
		return "", err
	}
	rows := rowsOf(s.work.Key(w.Doc), made)

	switch w.Op {
	case workload.Create:
		doc.entries = []merge.Entry{made[0]} // nobody edits it, so its birth is enough
	case workload.Delete:
		if doc.entries = nil; int(w.Doc.Number) >= s.work.Docs {
			delete(s.docs, w.Doc)
		}
	case workload.Increment:
		s.tallies[counter{w.Doc, by.Writer}], doc.added = made[0], doc.added+w.By
	case workload.Patch:
		doc.patch(w, made)
	}
	return rows, nil
}

// appendMarked adds the writer's slots in the fields that it sets, and those that they name.
func (d *document) appendMarked(seen []merge.Entry, w workload.Write, writer clock.WriterID) []merge.Entry {
	for f, v := range w.Set {
		own, ok := d.slots[slot{merge.Path("").Member(workload.Field(f).String()), writer}]
		if v == 0 || !ok {
			continue
		}
		seen = append(seen, own)
		for _, m := range own.Marks {
			if named, ok := d.slots[slot{own.Path, m.Writer}]; ok {
				named.Marks = nil
				seen = append(seen, named)
			}
		}
	}
	return seen
}

func (d *document) remember(made []merge.Entry) {
	if d.patches++; d.patches == busyPatches {
		d.slots = map[slot]merge.Entry{}
	}
	for i := 0; d.slots != nil && i < len(made); i++ {
		e, at := made[i], slot{made[i].Path, made[i].Writer}
		if old, ok := d.slots[at]; ok {
			e = merge.Join(nil, []merge.Entry{old}, made[i:i+1])[0]
		}
		e.Kind, e.Value = merge.Removal, ""
		d.slots[at] = e
	}
}

func (d *document) patch(w workload.Write, made []merge.Entry) {
	d.remember(made)
	kept := slices.DeleteFunc(slices.Clone(d.entries), func(old merge.Entry) bool {
		return slices.ContainsFunc(made, func(e merge.Entry) bool { return e.Path == old.Path && slices.Contains(e.Marks, old.Dot()) })
	})
	for f, v := range w.Set {
		for i := range made {
			if v != 0 && string(made[i].Path[1:]) == workload.Field(f).String() {
				made[i].Value, made[i].Marks = strconv.Itoa(int(v)), nil
			}
		}
	}
	d.entries = merge.Join(nil, kept, made)
}

// everything is what a depot knows: it never waits for a change that it lacks.
type everything struct{}

func (everything) Covers(clock.Dot) bool { return true }

func write(seen []merge.Entry, op merge.Op, body []byte, by merge.Author) ([]merge.Entry, error) {
	edit, err := merge.ParseEdit(op, body)
	if err != nil {
		return nil, err
	}
	return merge.Resolve(seen, everything{}).Write(edit, by)
}

func rowsOf(key string, entries []merge.Entry) string {
	rows := make([]byte, 0, 256)
	for i := range entries {
		rows = merge.AppendRow(rows, key, &entries[i])
	}
	return string(rows)
}

// Expected is what the fleet's writes alone have made of a document.
type Expected struct {
	Doc     workload.Doc
	Deleted bool
	Set     [workload.Fields]workload.Value // zero where they have left a field alone
	Added   int64
}

// Expect yields about n of the documents that the fleet has written, chosen at random.
func (f *Fleet) Expect(n int) iter.Seq2[Expected, error] {
	return func(yield func(Expected, error) bool) {
		for _, s := range f.depots.shards {
			left := n/len(f.depots.shards) + 1
			for name, doc := range s.docs {
				if left--; left < 0 {
					break
				}
				e := Expected{Doc: name, Deleted: doc.entries == nil, Added: doc.added}
				var shown map[string]workload.Value
				var err error
				if !e.Deleted {
					err = json.Unmarshal(merge.Resolve(doc.entries, everything{}).JSON(), &shown)
				}
				for field := range workload.Fields {
					e.Set[field] = shown[field.String()]
				}
				if !yield(e, err) {
					return
				}
			}
		}
	}
}
