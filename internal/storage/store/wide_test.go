package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/steps"
)

// wideDoc has so many fields, all with one value.
func wideDoc(fields int, value string) string {
	members := make([]string, fields)
	for i := range members {
		members[i] = fmt.Sprintf(`"%d":%s`, i, value)
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestAConflictOnAWideDocumentCostsNoMoreThanItsFields(t *testing.T) {
	t.Parallel()
	steps.Linear(t, 150, func(fields int) {
		for _, sifts := range []bool{false, true} {
			s := newSiftSwarm(t, 1, new(siftCases))
			away, home := s.depots[0], s.depots[1]
			s.patch(away, "a", wideDoc(fields, `"beaten"`))
			s.patch(home, "a", wideDoc(fields, `"winner"`))
			s.compact(home)
			s.rejoin(away)
			if sifts {
				noError(t, away.Sift(t.Context(), 0))
			} else {
				_, err := away.WithdrawBeaten(t.Context(), "", 1)
				noError(t, err)
			}
			if left := s.answers(away.depot).docs["a"].Conflicts; len(away.listed) != fields || len(left) > 0 {
				t.Errorf("of %d values, %d were listed and %d are left", fields, len(away.listed), len(left))
			}
		}
	})
}

func TestEveryEditOfAWideDocumentCostsNoMoreThanItsFields(t *testing.T) {
	t.Parallel()
	steps.Linear(t, 150, func(fields int) {
		for _, condition := range []api.Condition{"", "*"} {
			s := newSiftSwarm(t, 1, new(siftCases))
			for _, edit := range []struct {
				op    api.Op
				value string
			}{{api.Patch, "1"}, {api.Increment, "2"}, {api.Put, "4"}, {api.Patch, "null"}, {api.Patch, `{"x":1}`}, {api.Put, "5"}, {api.Delete, "0"}} {
				// One depot makes the edit, while another patches all the same fields.
				first, rival := s.depots[0], s.depots[1]
				_, err := first.Write([]api.Edit{{Op: edit.op, Key: "a", Doc: []byte(wideDoc(fields, edit.value)), IfMatch: condition}}, "")
				noError(t, err)
				_, err = rival.Write([]api.Edit{{Op: api.Patch, Key: "a", Doc: []byte(wideDoc(fields, "7")), IfMatch: condition}}, "")
				noError(t, err)
				s.record(first, nil)
				s.record(rival, nil)
				s.hear(first, rival)
				s.compact(first)
				s.rejoin(rival)
			}
		}
	})
}

func TestOnePassOfWithdrawalsHoldsFewLargeDocuments(t *testing.T) {
	t.Parallel()
	s := newSiftSwarm(t, 1, new(siftCases))
	away, home := s.depots[0], s.depots[1]
	const docs = 20
	patchAll := func(d *paired, value string) {
		s.now = s.now.Add(time.Second)
		for i := range docs {
			_, err := d.Write([]api.Edit{{Op: api.Patch, Key: fmt.Sprint(i), Doc: []byte(`{"f":"` + strings.Repeat(value, 1_000_000) + `"}`)}}, "")
			noError(t, err)
		}
		s.record(d, nil)
	}
	patchAll(home, "")
	noError(t, away.Apply(s.made[home.Writer()]))
	patchAll(away, "a")
	patchAll(home, "b")
	noError(t, home.compact())
	epoch := home.Snapshot()
	defer epoch.Close()
	away.fetch(epoch)

	next, err := away.WithdrawBeaten(t.Context(), "", docs)
	if err != nil || next == "" {
		t.Fatalf("one pass took %d documents, of 2 MB each: %v", len(away.listed), err)
	}
	if next, err = away.WithdrawBeaten(t.Context(), next, docs); err != nil || next != "" || len(away.listed) != docs {
		t.Errorf("two passes took %d, and left off at %q: %v", len(away.listed), next, err)
	}
}
