package rule

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/base/share"
)

func requiring(prefix, selector string) api.RuleSpec {
	return api.RuleSpec{Prefix: prefix, Require: json.RawMessage(selector)}
}

// groupOf names each rule by its place, and gives it the same id.
func groupOf(specs ...api.RuleSpec) string {
	settings := map[string]string{}
	for i, spec := range specs {
		settings[fmt.Sprint("r", i)] = Setting{spec, fmt.Sprint("id", i)}.Text()
	}
	text, _ := json.Marshal(settings)
	return string(text)
}

func creating(key, doc string) Write {
	return Write{Key: key, Exists: true, Doc: func() []byte { return []byte(doc) }}
}

func refusalOf(s *Set, w Write) api.Error {
	_, err := s.Check(w)
	if problem, ok := errors.AsType[*api.Error](err); ok {
		return *problem
	}
	return api.Error{}
}

var faults = []struct{ require, doc, field string }{
	{`{"kg":{"$type":"number"},"tons":{"$exists":false}}`, `{"kg":1,"tons":2}`, "tons"},
	{`{"kg":{"$type":"number","$gte":0}}`, `{}`, "kg"},
	{`{"berth":{"$type":"object","quay":{"side":"N"}}}`, `{"berth":{"quay":{"side":"S"}}}`, "berth.quay.side"},
	{`{"berth":{"$type":"object","quay":"B"}}`, `{"berth":7}`, "berth"},
	{`{"a\\.b":1}`, `{"a":{"b":1}}`, `a\.b`},
	{`{"$and":[{"a":1},{"$and":[{"b":{}},{"c":3}]}]}`, `{"a":1,"b":{},"c":4}`, "c"},
	{`{"$or":[{"kg":{"$exists":true}},{"tons":{"$exists":true}}]}`, `{}`, "kg"},
	{`{"$not":{"state":"lost"}}`, `{"state":"lost"}`, "state"},
	{`{"lines":{"$allMatch":{"n":{"$gt":0}}}}`, `{"lines":[{"n":1},{"n":0}]}`, "lines"},
	{`{"$keyMapMatch":{"$eq":"id"}}`, `{"a":1}`, ""},
}

func TestARefusalNamesTheField(t *testing.T) {
	for _, c := range faults {
		got := refusalOf(ParseSet(groupOf(requiring("m/", c.require))), creating("m/1", c.doc))
		if got.Code != api.CodeRuleBroken || got.Rule != "r0" || got.Key != "m/1" || got.Field != c.field {
			t.Errorf("%s refuses %s with %+v; want the field %q", c.require, c.doc, got, c.field)
		}
	}
}

// A rule is tested clause by clause, and its violations are found by the whole selector.
func FuzzAWriteIsRefusedExactlyIfItWouldBeAViolation(f *testing.F) {
	for _, c := range faults {
		for _, other := range faults {
			f.Add(c.require, other.doc)
		}
	}
	f.Add(`{"a":{"$and":[]},"$and":[{}]}`, `{}`)
	f.Fuzz(func(t *testing.T, require, doc string) {
		spec := requiring("", require)
		if Validate("r", spec) != nil || !json.Valid([]byte(doc)) || !gjson.Parse(doc).IsObject() {
			return
		}
		violators, _ := selector.Parse(Violators(spec))
		violates, _ := violators.Matches(new(selector.Meter), []byte(doc))
		set := ParseSet(groupOf(spec))
		if refusal := refusalOf(set, creating("k", doc)); len(set.Rules) != 1 || violates != (refusal.Code != "") {
			t.Fatalf("violates is %t, and of %d rules the refusal is %+v", violates, len(set.Rules), refusal)
		}
	})
}

func TestBadRulesAreExplained(t *testing.T) {
	for want, spec := range map[string]api.RuleSpec{
		"needs a selector":          {Prefix: "m/"},
		"is a JSON object":          requiring("m/", `[1]`),
		"kg: $big: there is no":     requiring("m/", `{"kg":{"$big":1}}`),
		"takes null, boolean":       requiring("m/", `{"kg":{"$type":"integer"}}`),
		"missing closing":           requiring("m/", `{"id":{"$regex":"("}}`),
		"too large for a rule":      requiring("m/", `{"id":{"$regex":"(abc){900}"}}`),
		"nested more than":          requiring("m/", strings.Repeat(`{"a":`, 64)+"1"+strings.Repeat("}", 64)),
		"at most 8192 bytes":        requiring("m/", `{"a":"`+strings.Repeat("x", api.MaxRuleBytes)+`"}`),
		"at most 1024 bytes of UTF": requiring("\xff", `{}`),
	} {
		if err := Validate("r", spec); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %.200v, want %q", err, want)
		}
	}
}

func TestACostlyTestIsCutShort(t *testing.T) {
	set := ParseSet(groupOf(requiring("", `{"text":{"$not":{"$regex":"[ab]{500}c"}}}`)))
	work, err := set.Check(creating("k", `{"text":"`+strings.Repeat("ax", 400_000)+`"}`))
	if api.CodeOf(err) != api.CodeRuleBroken || !strings.Contains(err.Error(), "too large to be tested") || work > 2*maxWork {
		t.Fatalf("after %d steps: %v", work, err)
	}
}

func TestARuleFromALaterReleaseIsNotReported(t *testing.T) {
	set := ParseSet(`{"a":"{\"prefix\":\"\",\"id\":\"1\",\"append_only\":true}","b":"{\"prefix\":\"\",\"id\":\"2\",\"require\":{\"a\":{\"$new\":1}}}"}`)
	if len(set.IDs) > 0 || set.Covers("k") {
		t.Fatalf("the node would report %q", set.IDs)
	}
}

func TestAPartialLeafLearnsOnlyTheIDsOfOtherRules(t *testing.T) {
	told := Within(groupOf(requiring("ship/", `{"kg":1}`), requiring("pay/", `{"salary":1}`)), share.Prefixes{"ship/ada/"})
	set := ParseSet(told)
	if strings.Contains(told, "pay") || strings.Contains(told, "r1") || len(set.Rules) != 1 || !slices.Equal(set.IDs, []string{"id0", "id1"}) {
		t.Fatalf("it is told %s", told)
	}
}
