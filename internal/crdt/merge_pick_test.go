package crdt

import (
	"fmt"
	"maps"
	"testing"
)

func TestAPickShowsItsFieldsAsTheWholeDocumentDoes(t *testing.T) {
	narrowed := 0
	seedsInBothFormats(t, 300, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		for range 120 {
			r, dice := s.anyone(), s.rng.IntN(100)
			switch held := r.state().Quarantine(); {
			case dice < 35:
				op, body, claim := s.randomEdit(seed%3 == 1)
				_, _ = s.write(r, op, body, claim) // an increment may be refused
			case dice < 39 && len(held) > 0:
				s.settle(r, "k", &held[s.rng.IntN(len(held))], dice%2 == 0)
			case dice < 88:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 94 && r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
			name := string(rune('a' + s.rng.IntN(3)))
			pick, whole := PickFields([]string{name}), r.state()
			entries := pick.Narrow(new([]Entry), r.entries("k"))
			narrowed += min(1, len(r.entries("k"))-len(entries))
			part, want := Resolve(entries, r), decode(whole.JSON())
			maps.DeleteFunc(want, func(field string, _ any) bool { return field != name })
			if got := part.AppendJSON(nil, pick); part.Exists() != whole.Exists() || fmt.Sprint(decode(got)) != fmt.Sprint(want) {
				t.Fatalf("%s of %s is %s", name, describe(whole), got)
			}
		}
	})
	if narrowed < 1000 {
		t.Errorf("only %d reads left anything out", narrowed)
	}
}
