package fleet

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func TestTheAuditExpectsWhatTheEditsMakeHoweverTheyAreGrouped(t *testing.T) {
	s := Scenario{Seed: 5, Docs: 50}
	docs := map[string]*document{}
	for doc := range s.Docs {
		docs[keyOf(7, doc)] = new(s.firstDocument(7, doc))
	}
	for _, st := range []*stream{{Site: 7}, {Site: 7, IsOffice: true}} {
		for _, count := range []int{300, 1, 1, 1, 40} {
			for _, e := range s.editsOf(st, st.Made, st.Made+count) {
				d := docs[e.Key]
				moves := d.Moves
				if err := json.Unmarshal(e.Doc, d); err != nil {
					t.Fatal(err)
				} else if e.Op == api.Increment {
					d.Moves += moves
				}
			}
			st.Made += count
		}
	}
	differs := 0
	for doc, want := range s.expected(7, 343, 343) {
		if got := *docs[keyOf(7, doc)]; got != want {
			t.Errorf("document %d is %+v, and the audit expects %+v", doc, got, want)
		} else if want != s.expected(7, 342, 343)[doc] {
			differs++
		}
	}
	if differs != 1 {
		t.Errorf("a lost edit would show in %d documents", differs)
	}
}

func TestThePastHasAWriterForEachSiteAndMonth(t *testing.T) {
	s := Scenario{Writers: 4, AgeDays: 65, Rate: 1}
	first := new(crdt.Cuts).Then(clock.Vector{2: 1}, nil)
	encoded, spans, err := s.past(first.Encoded(1), 1)
	if err != nil {
		t.Fatal(err)
	}
	cuts, err := crdt.DecodeCuts(encoded)
	if err != nil || cuts.Len() != 1+65*24 || len(spans) != 3*4 {
		t.Fatalf("%d cuts of %d writers: %v", cuts.Len(), len(spans), err)
	}
	for _, span := range spans {
		if !cuts.Covers(span.Last()) || cuts.Covers(clock.Dot{Writer: span.Writer, Seq: span.To + 1}) {
			t.Errorf("the cuts do not end at %v", span.Last())
		}
	}
}

func TestAReportNamesANodeThatDiffers(t *testing.T) {
	r := Result{Scenario{Hubs: 3, Ships: 3}, []Record{{Site: 0, Digest: "a"}, {Site: 1, Digest: "a"}, {Site: 2, Digest: "b"}, {Site: 3}, {Site: 4}, {Site: 5}}}
	if report := r.Report(); !strings.Contains(report, "WRONG: hub-0002") || !strings.HasSuffix(report, "violations=1\n") {
		t.Error(report)
	}
}
