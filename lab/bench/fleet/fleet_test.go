package fleet

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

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
	encoded, spans, err := s.past(first.Encoded(1), 1, time.Now())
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

func TestAReportNamesANodeThatDiffersAndWhatWasNotRead(t *testing.T) {
	r := Result{Scenario: Scenario{Hubs: 3, Ships: 3, Docs: 1, ShipLink: "geo"}}
	for site, digest := range []string{"a", "a", "b", "", "", ""} {
		r.Records = append(r.Records, Record{Site: site, Digest: digest, Audited: 2, Reached: [phases]time.Duration{1, 1, 1, time.Duration(site) * time.Second}})
	}
	r.Records[0].Reached[hasLaterWrites] = 1
	if report := r.Report(); !strings.Contains(report, "WRONG: hub-0002") || !strings.HasSuffix(report, "return_seconds=5.0 audited=12 late=0 violations=1\n") {
		t.Error(report)
	}
	r.Records[3].Audited, r.Records[4].Reached[hasBacklogs] = 1, 0
	if report := r.Report(); !strings.HasSuffix(report, "return_seconds=+Inf audited=11 late=0 violations=2\n") {
		t.Error(report)
	}
}

func TestARunWithALateSiteHasFailed(t *testing.T) {
	r := Result{Scenario: Scenario{Hubs: 1, Docs: 1}, Records: []Record{{Audited: 2}}}
	if err := r.Err(); err != nil {
		t.Error(err)
	}
	if r.Records[0].Late = []string{"hub-0000: the return"}; r.Err() == nil {
		t.Error("it has passed")
	}
}

func TestEveryMachineMakesTheSameFirstEpoch(t *testing.T) {
	s, now := Scenario{Seed: 3, Hubs: 3, Ships: 3, IdleSites: 2, Docs: 300, Rate: 1, Writers: 5, AgeDays: 40}, time.Now()
	one, err := s.makeFirst(t.Context(), t.TempDir(), now, 1)
	if err != nil {
		t.Fatal(err)
	}
	if other, err := s.makeFirst(t.Context(), t.TempDir(), now, 3); err != nil || other != one {
		t.Errorf("one shard makes %v, and three %v: %v", one, other, err)
	}
}

func TestEachMachineGetsItsPartOfEachGroup(t *testing.T) {
	s := Scenario{Hubs: 30, Depots: 100, Ships: 2870}
	for machines := 43; machines <= 48; machines++ {
		dealt := map[int]bool{}
		for machine := range machines {
			count := map[group]int{}
			for _, site := range s.sitesOn(machine, machines) {
				count[s.groupOf(site)]++
				dealt[site] = true
			}
			if count[group{depot, true}] > 1 || count[group{ship, true}] > 957/machines+1 {
				t.Errorf("machine %d of %d has %v", machine, machines, count)
			}
		}
		if len(dealt) != s.sites() {
			t.Errorf("%d machines have %d sites", machines, len(dealt))
		}
	}
}
