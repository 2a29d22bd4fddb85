package standin

import (
	"encoding/json"
	"iter"
	"slices"
	"sort"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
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
	work         *workload.Workload
	blank        []crdt.Entry
	docs         map[workload.Doc]*document
	tallies      map[counter]crdt.Entry
	seen, joined []crdt.Entry // scratch
}

type document struct {
	entries []crdt.Entry // its birth, and the values that nothing has replaced; nil once deleted
	fading  []replaced   // oldest first
	added   int64
	patches int
	// slots has every writer's last entry in each field, with its marks and without
	// its value. Writers shed marks by it. It is kept only once patches is busyPatches.
	slots map[slot]crdt.Entry
}

// replaced is a value that still shows at the depots that have yet to hear of its replacement.
type replaced struct {
	crdt.Entry
	at int64
}

// busyPatches is too few for a writer to have gathered many marks.
const busyPatches = 1000

type slot struct {
	path   crdt.Path
	writer clock.WriterID
}

type counter struct {
	doc    workload.Doc
	writer clock.WriterID
}

func newShard(work *workload.Workload, blank []crdt.Entry) *shard {
	return &shard{work: work, blank: blank, docs: map[workload.Doc]*document{}, tallies: map[counter]crdt.Entry{}}
}

var ops = map[workload.Op]crdt.Op{
	workload.Patch: crdt.Patch, workload.Increment: crdt.Increment, workload.Create: crdt.Put, workload.Delete: crdt.Delete,
}

// make returns the rows of a write's change.
func (s *shard) make(w workload.Write, by crdt.Author) (string, error) {
	doc := s.docs[w.Doc]
	if doc == nil {
		if doc = new(document); w.Op != workload.Create {
			doc.entries = slices.Clone(s.blank)
		}
		s.docs[w.Doc] = doc
	}
	seen := s.seen[:0]
	for i := range doc.entries {
		if e := &doc.entries[i]; e.Kind == crdt.Birth || sets(w, e.Path) && (e.Writer == by.Writer || e.Time <= by.Time-visibleAfterMs) {
			seen = append(seen, *e)
		}
	}
	switch w.Op {
	case workload.Increment:
		if tally, ok := s.tallies[counter{w.Doc, by.Writer}]; ok {
			seen = append(seen, tally)
		}
	case workload.Patch:
		s.seen = doc.appendMarked(doc.appendFading(seen, w, by), w, by.Writer)
		s.joined = crdt.Join(s.joined[:0], s.seen[:len(seen)], crdt.Squash(s.seen[len(seen):]))
		seen = s.joined
	}
	made, err := write(seen, ops[w.Op], s.work.Body(w), by)
	if err != nil {
		return "", err
	}
	rows := rowsOf(s.work.Key(w.Doc), made)

	switch w.Op {
	case workload.Create:
		doc.entries = []crdt.Entry{made[0]} // nobody edits it, so its birth is enough
	case workload.Delete:
		if doc.entries = nil; int(w.Doc.Number) >= s.work.Docs {
			delete(s.docs, w.Doc)
		}
	case workload.Increment:
		s.tallies[counter{w.Doc, by.Writer}], doc.added = made[0], doc.added+w.By
	case workload.Patch:
		doc.remember(made, s.blank)
		doc.patch(w, made, by.Time)
	}
	return rows, nil
}

var paths = func() (paths [workload.Fields]crdt.Path) {
	for f := range workload.Fields {
		paths[f] = crdt.Path("").Member(f.String())
	}
	return paths
}()

func sets(w workload.Write, p crdt.Path) bool {
	for f, v := range w.Set {
		if v != 0 && paths[f] == p {
			return true
		}
	}
	return false
}

// appendFading adds the replaced values that the author still takes for live.
func (d *document) appendFading(seen []crdt.Entry, w workload.Write, by crdt.Author) []crdt.Entry {
	for len(d.fading) > 0 && d.fading[0].at <= by.Time-visibleAfterMs {
		d.fading = d.fading[1:]
	}
	for _, r := range d.fading {
		if sets(w, r.Path) {
			seen = append(seen, r.Entry)
		}
	}
	return seen
}

// appendMarked adds the writer's slots in the fields that it sets, and those that they name.
func (d *document) appendMarked(seen []crdt.Entry, w workload.Write, writer clock.WriterID) []crdt.Entry {
	for f, v := range w.Set {
		own, ok := d.slots[slot{paths[f], writer}]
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

// remember does not know the marks from before the document was busy, and a writer
// that sheds will drop them. The one on the founder's value it must not, as that
// has the latest timestamp. So every slot is taken to have it.
func (d *document) remember(made, blank []crdt.Entry) {
	if d.patches++; d.patches == busyPatches {
		d.slots = map[slot]crdt.Entry{}
		for _, e := range blank[1:] {
			e.Kind, e.Value = crdt.Removal, ""
			d.slots[slot{e.Path, e.Writer}] = e
		}
	}
	for i := 0; d.slots != nil && i < len(made); i++ {
		e, at := made[i], slot{made[i].Path, made[i].Writer}
		old, ok := d.slots[at]
		if !ok {
			old = e
			old.Marks = []clock.Dot{blank[0].Dot()}
		}
		e = crdt.Join(nil, []crdt.Entry{old}, made[i:i+1])[0]
		e.Kind, e.Value = crdt.Removal, ""
		d.slots[at] = e
	}
}

func (d *document) patch(w workload.Write, made []crdt.Entry, now int64) {
	for _, e := range made {
		d.entries = slices.DeleteFunc(d.entries, func(old crdt.Entry) bool {
			named := old.Path == e.Path && slices.Contains(e.Marks, old.Dot())
			if named && old.Writer != e.Writer {
				d.fading = append(d.fading, replaced{old, now})
			}
			return named
		})
		e.Value, e.Marks = strconv.Itoa(int(w.Set[slices.Index(paths[:], e.Path)])), nil
		if i, ok := sort.Find(len(d.entries), func(i int) int { return crdt.CompareSlot(&e, &d.entries[i]) }); ok {
			d.entries[i] = e
		} else {
			d.entries = slices.Insert(d.entries, i, e)
		}
	}
}

// everything is what a depot knows: it never waits for a change that it lacks.
type everything struct{}

func (everything) Covers(clock.Dot) bool { return true }

func write(seen []crdt.Entry, op crdt.Op, body []byte, by crdt.Author) ([]crdt.Entry, error) {
	edit, err := crdt.ParseEdit(op, body)
	if err != nil {
		return nil, err
	}
	return crdt.Resolve(seen, everything{}).Write(edit, by)
}

func rowsOf(key string, entries []crdt.Entry) string {
	rows := make([]byte, 0, 256)
	for i := range entries {
		rows = crdt.AppendRow(rows, key, &entries[i])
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
					err = json.Unmarshal(crdt.Resolve(doc.entries, everything{}).JSON(), &shown)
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
