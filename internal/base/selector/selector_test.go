package selector

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

const manifest = `{"$odd":1,"a.b":2,"berth":{"quay":"B","slot":4},"big":9007199254740993,"empty":{},"held":true,"lifts":[{"t":3},{"t":9}],"note":null,"ship":"Ada","tags":["cold","live"],"tons":7.50}`

var verdicts = map[string]bool{
	`{}`: true, `{"ship":"Ada"}`: true, `{"ship":"\u0041da"}`: true, `{"ship":"Bea"}`: false,
	`{"ship":"Ada","tons":{"$gt":5}}`: true, `{"ship":"Ada","tons":{"$gt":7.5}}`: false,
	`{"tons":75e-1}`: true, `{"tons":{"$gte":7.5,"$lt":8}}`: true, `{"tons":{"$lte":-1}}`: false,
	`{"big":9007199254740992}`: false, `{"big":{"$gt":9007199254740992}}`: true,
	`{"ship":{"$gt":1e999}}`: true, `{"held":{"$lt":0}}`: true,
	`{"berth.slot":4}`: true, `{"berth":{"slot":4}}`: true, `{"berth":{"$eq":{"slot":4}}}`: false,
	`{"berth":{"$eq":{"slot":4.0,"quay":"B"}}}`: true, `{"empty":{}}`: true, `{"berth":{}}`: false,
	`{"a\\.b":2}`: true, `{"\\$odd":1}`: true, `{"lifts.1.t":9}`: true, `{"ship.0":"A"}`: false,
	`{"note":null}`: true, `{"gone":null}`: false, `{"gone":{"$ne":1}}`: false, `{"ship":{"$ne":1}}`: true,
	`{"gone":{"$exists":false}}`: true, `{"note":{"$exists":true}}`: true, `{"gone":{"$not":{"$eq":1}}}`: true,
	`{"tags":"cold"}`: false, `{"tags":["cold","live"]}`: true, `{"tags":{"$in":["cold"]}}`: true,
	`{"ship":{"$in":["Ada",1]}}`: true, `{"ship":{"$in":[]}}`: false, `{"ship":{"$nin":["Ada"]}}`: false, `{"gone":{"$nin":[1]}}`: false,
	`{"tags":{"$all":["live","cold"]}}`: true, `{"tags":{"$all":["live","dry"]}}`: false, `{"ship":{"$all":["Ada"]}}`: false,
	`{"tags":{"$all":[["cold","live"]]}}`: true, `{"tags":{"$all":[["live","cold"]]}}`: false,
	`{"berth":{"$valueMapMatch":{"$eq":4}}}`: true, `{"berth":{"$valueMapMatch":{"$eq":"slot"}}}`: false, `{"tags":{"$valueMapMatch":{"$eq":"cold"}}}`: false,
	`{"tags":{"$size":2}}`: true, `{"tags":{"$size":1}}`: false, `{"berth.slot":{"$mod":[3,1]}}`: true, `{"tons":{"$mod":[1,0]}}`: false,
	`{"lifts":{"$elemMatch":{"t":{"$gt":5}}}}`: true, `{"lifts":{"$allMatch":{"t":{"$gt":5}}}}`: false,
	`{"berth":{"$keyMapMatch":{"$eq":"quay"}}}`: true, `{"held":{"$type":"boolean"}}`: true, `{"tags":{"$type":"object"}}`: false,
	`{"ship":{"$regex":"^A.a$"}}`: true, `{"ship":{"$beginsWith":"Ad"}}`: true, `{"tons":{"$regex":"7"}}`: false,
	`{"$or":[{"ship":"Bea"},{"held":true}]}`: true, `{"$nor":[{"ship":"Bea"},{"held":true}]}`: false,
	`{"$and":[{"ship":"Ada"},{"held":false}]}`: false, `{"$not":{"ship":"Bea"}}`: true, `{"tons":{"$or":[{"$lt":1},{"$gt":7}]}}`: true,
}

func matches(s *Selector, doc string) bool {
	matched, _ := s.Matches(new(Meter), []byte(doc)) // nothing stops that meter
	return matched
}

func TestMatches(t *testing.T) {
	for text, want := range verdicts {
		s, err := Parse([]byte(text))
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if matches(s, manifest) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}

func TestMistakesAreRefused(t *testing.T) {
	deep := strings.Repeat(`{"$not":`, 70) + "{}" + strings.Repeat("}", 70)
	for _, text := range []string{
		`[]`, `{`, `{"a":{"$near":1}}`, `{"a":{"$in":1}}`, `{"$or":{}}`, `{"$or":[]}`, `{"$and":[1]}`, `{"a":{"$regex":"("}}`,
		`{"a":{"$mod":[0,0]}}`, `{"a":{"$size":-1}}`, `{"a":{"$type":"date"}}`, `{"a":{"$exists":1}}`, `{"a..b":1}`, deep,
	} {
		if _, err := Parse([]byte(text)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

func TestProject(t *testing.T) {
	fields, _ := ParseProjection([]string{"tons", "berth.slot", "lifts.0", "ship.name", "empty.x", "gone"})
	const want = `{"berth":{"slot":4},"lifts":[{"t":3},{"t":9}],"tons":7.50}`
	if got := string(fields.Of([]byte(manifest))); got != want {
		t.Errorf("got %s", got)
	}
}

func TestSortKeysNeverReverseValues(t *testing.T) {
	long := strings.Repeat("x", maxSortBytes)
	rising := gjson.Parse(`[null,false,true,-1e999,-2,-1e-999,-0,1e-999,0.5,9007199254740992,9007199254740993,1e999,2e999,` +
		`"","\u0000z","\u0001a","a","` + long + `a","` + long + `b","é",[],[1],[1,2],[2],{},{"a":1}]`).Array()
	for i, a := range rising {
		for _, b := range rising[i+1:] {
			if compare(a, b) != -1 || compare(b, a) != 1 || sortKey(a) > sortKey(b) {
				t.Errorf("%s should come before %s", a.Raw, b.Raw)
			}
		}
	}
}

// An index is right only if every document that matches lies in the selector's ranges.
func FuzzRangesHoldEveryMatch(f *testing.F) {
	for text := range verdicts {
		f.Add(text, manifest)
	}
	f.Fuzz(func(t *testing.T, text, doc string) {
		s, err := Parse([]byte(text))
		if err != nil || !gjson.Valid(doc) || !matches(s, doc) {
			return
		}
		for _, field := range []Path{{"ship"}, {"tons"}, {"tags"}, {"big"}, {"held"}, {"gone"}, {"berth", "slot"}, {"t"}} {
			ranges, ok := s.Ranges(field)
			key := AppendSortKey(nil, []byte(doc), field)
			holds := func(r Range) bool { return r.Low <= string(key) && string(key) <= r.High }
			if ok && !slices.ContainsFunc(ranges, holds) {
				t.Errorf("%s matches %s, but %v is %q, outside %q", text, doc, field, key, ranges)
			}
		}
	})
}
