package store_test

import (
	"fmt"
	"strings"
	"testing"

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
		for _, condition := range []string{"", "*"} {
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
