package busy

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// hearsAll is the outlook of a made-up writer, which has whatever it names.
type hearsAll struct{ crdt.Outlook }

func (hearsAll) Covers(clock.Dot) bool { return true }

func entriesOf(span crdt.Span) (entries []crdt.Entry) {
	for r := wire.NewReader(span.Rows); r.Len() > 0; {
		entries = append(entries, crdt.Entry{})
		crdt.ReadRow(r, &entries[len(entries)-1])
	}
	return entries
}

// A made write is one that the fleet has made.
type made struct {
	n       serial
	entries []crdt.Entry
}

// edited is what the editor makes of write n, given those of a document's earlier ones that its writer had heard of.
func (f *fleet) edited(t *testing.T, n serial, history []made) []crdt.Entry {
	w := f.writeAt(n)
	seen, err := crdt.Import(f.work.AppendDocument(nil, w.Doc), f.importer, f.startMs-1)
	must(t, err)
	for _, earlier := range history {
		if f.hasHeard(n, earlier.n) {
			seen = append(seen, earlier.entries...)
		}
	}
	edit, err := crdt.ParseEdit(crdt.Patch, f.work.Body(w))
	must(t, err)
	by := crdt.Author{Dot: f.dotOf(n), Time: f.timeOf(n), Holds: func(id clock.WriterID) clock.Seq {
		return f.dotOf(f.lastHeard(n, serial(slices.Index(f.ids, id)))).Seq
	}}
	outlook := hearsAll{crdt.Committed{f.importer.Writer: f.importer.Seq}}
	entries, err := crdt.NewChange(false).Edit("", crdt.Resolve(crdt.Squash(seen), outlook), edit, by)
	must(t, err)
	return entries
}

// If this fails after a change to the editor, change rivals.go to match, and see what that does to the costs.
func TestTheFleetWritesWhatTheEditorWould(t *testing.T) {
	spec := Spec{Workload: "scatter", Seed: 5, Writers: 60, Rate: 600, Docs: 3000, Lag: 2 * time.Second, Measured: 1}
	b, err := New(t.Context(), spec, "", nil)
	must(t, err)
	f, histories := b.newFleet(clock.Dot{Writer: 2, Seq: 1}, 1e12), map[workload.Doc][]made{}
	var checked, removals int
	for range 40 {
		n := f.next
		spans, err := f.second()
		must(t, err)
		for i, span := range spans {
			n, entries := n+serial(i), entriesOf(span)
			w := f.writeAt(n)
			if w.Op != workload.Patch {
				continue
			}
			if n%7 == 0 {
				if want := f.edited(t, n, histories[w.Doc]); !reflect.DeepEqual(entries, want) {
					t.Fatalf("write %d is\n%#v\nand the editor makes\n%#v", n, entries, want)
				}
				if checked++; slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.Kind == crdt.Removal }) {
					removals++
				}
			}
			histories[w.Doc] = append(histories[w.Doc], made{n, entries})
		}
	}
	if checked < 2000 || removals < 50 {
		t.Errorf("only %d writes were checked, and %d of those had a Removal", checked, removals)
	}
}

func TestABadSpecIsRefused(t *testing.T) {
	good := Spec{Workload: "counter", Writers: 10, Rate: 100, Docs: 1000, Lag: time.Second, Measured: 1}
	_, err := New(t.Context(), good, "", nil)
	must(t, err)
	for _, spoil := range []func(*Spec){
		func(s *Spec) { s.Workload = "churn" }, func(s *Spec) { s.Writers = 0 }, func(s *Spec) { s.Rate = 105 }, func(s *Spec) { s.Docs = 10 },
		func(s *Spec) { s.Lag = 0 }, func(s *Spec) { s.Minute = -1 }, func(s *Spec) { s.Minute = 1e6 }, func(s *Spec) { s.Measured = 0 },
		func(s *Spec) { s.Returned = 11 },
	} {
		spec := good
		spoil(&spec)
		if _, err := New(t.Context(), spec, "", nil); err == nil {
			t.Errorf("%+v was taken", spec)
		}
	}
}
