package zone

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestADeadlineIsFoundWhereverItLies(t *testing.T) {
	for stored, want := range map[string]Grant{
		`{"@home/until":[9,2]}`:             {[]byte(`{}`), 9, 2},
		`{"0":1,"@home/until":[9,2]}`:       {[]byte(`{"0":1}`), 9, 2},
		`{"0":1,"@home/until":[9,2],"a":2}`: {[]byte(`{"0":1,"a":2}`), 9, 2},
		`{"a":{"@home/until":[9,2]}}`:       {Doc: []byte(`{"a":{"@home/until":[9,2]}}`)},
	} {
		if got := ReadGrant([]byte(stored)); !bytes.Equal(got.Doc, want.Doc) || got.Until != want.Until || got.TTL != want.TTL {
			t.Errorf("%s reads as %s, until %d", stored, got.Doc, got.Until)
		}
	}
}

func TestALaterTermCountsWhateverItsClockSaid(t *testing.T) {
	first := Record{Term: Term("").Next(2_000_000_000, 9), Step: 40, Home: "oslo"}
	second := Record{Term: first.Term.Next(5, 0), Step: 1, Home: "bergen"}
	a, b := second.Patch(), first.Patch()
	if got, err := ReadRecord("oslo", append(append(a[:len(a)-1], ','), b[1:]...)); err != nil || got.Home != "bergen" || got.Term.Number() != 2 {
		t.Error(got, err)
	}
}

func FuzzStored(f *testing.F) {
	f.Add([]byte(`{"a":"@","b":{}}`))
	f.Add([]byte(` { } `))
	f.Fuzz(func(t *testing.T, doc []byte) {
		_, _ = ReadRecord("oslo", doc)
		var compact bytes.Buffer
		if json.Compact(&compact, doc) != nil || compact.Bytes()[0] != '{' || NamesDeadline(doc) {
			return
		}
		if g := ReadGrant(WithDeadline(compact.Bytes(), 9, 2)); !bytes.Equal(g.Doc, compact.Bytes()) || g.Until != 9 {
			t.Errorf("%s came back as %s, until %d", doc, g.Doc, g.Until)
		}
	})
}
