package selector

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/lab/steps"
)

func regexSelector(pattern string, copies int) []byte {
	one := fmt.Sprintf(`{"a":{"$regex":%q}}`, pattern)
	return []byte(`{"$or":[` + strings.Repeat(one+",", copies-1) + one + `]}`)
}

// numbered joins so many copies of a format, each with its number.
func numbered(count int, format, separator string) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(parts, separator)
}

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestNoSelectorTakesMuchMemory(t *testing.T) {
	for name, text := range map[string][]byte{
		"repeats":          regexSelector("("+strings.Repeat("ab", 400)+"){1000}", 3),
		"many repeats":     regexSelector("(abcdefgh){1000}", 200),
		"repeated classes": regexSelector(`^\pL{900}$`, 15),
		"a long name":      []byte(`{"` + strings.Repeat("n", 30_000) + `":{` + numbered(3000, `"%d":1`, ",") + `}}`),
	} {
		before := liveBytes()
		s, err := Parse(text)
		if took := liveBytes() - before; err == nil && took > maxRegexBytes {
			t.Errorf("%s: a selector of %d bytes holds %d MiB", name, len(text), took>>20)
		}
		runtime.KeepAlive(s)
	}
}

func TestOrdinaryExpressionsWork(t *testing.T) {
	long := strings.Repeat("x", 300_000)
	for pattern, value := range map[string]string{
		`^.{1,1000}$`:                   long[:1000],
		`^[\pL\pN ]{1,1000}$`:           "Tromsø 7",
		numbered(2000, "%07dMSCU", "|"): "0001999MSCU",
		`(?i)NEEDLE$`:                   long + "needle",
		`^y|\Qa.b`:                      long + "a.b",
	} {
		s, err := Parse(regexSelector(pattern, 1))
		if err != nil || !matches(s, `{"a":"`+value+`"}`) || matches(s, `{"a":"`+long+`"}`) {
			t.Errorf("%.40s: wrong, or refused: %v", pattern, err)
		}
	}
}

func TestAMeterStopsAMatchWithinOneDocument(t *testing.T) {
	doc := `{"a":"` + strings.Repeat("x", 100_000) + `","list":[` + numbered(10_000, "%d", ",") + `]}`
	gone := errors.New("the client has gone")
	for _, text := range []string{
		`{"a":{"$regex":"(.?.?.?){1000}#"}}`,
		`{"$not":{"$or":[` + numbered(1000, `{"n%d":1}`, ",") + `]}}`,
		`{"list":{"$elemMatch":{"$or":[` + numbered(1000, `{"$lt":-%d}`, ",") + `]}}}`,
	} {
		s, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		m := Meter{Check: func() error { return gone }}
		if matched, err := s.Matches(&m, []byte(doc)); matched || !errors.Is(err, gone) || m.Work() > 2*checkEvery {
			t.Errorf("%.40s: gave %v and %v, after %d units of work", text, matched, err, m.Work())
		}
	}
}

func TestListsAndProjectionsCostTheSumOfTheirLengths(t *testing.T) {
	steps.Linear(t, 200, func(n int) {
		doc := `{"list":[` + numbered(n, "%d", ",") + `],` + numbered(n, `"f%d":1`, ",") + `}`
		for operator, format := range map[string]string{"$in": "%d.5", "$nin": "%d.5", "$all": "%d.0"} {
			s, err := Parse([]byte(`{"list":{"` + operator + `":[` + numbered(n, format, ",") + `]}}`))
			if err != nil || matches(s, doc) == (operator == "$in") {
				t.Errorf("%s: wrong, or refused: %v", operator, err)
			}
		}
		fields, _ := ParseProjection(strings.Fields(numbered(n, "f%d", " ")))
		if got := len(gjson.ParseBytes(fields.Of([]byte(doc))).Map()); got != n {
			t.Errorf("%d fields of %d were kept", got, n)
		}
	})
}

func TestIdentityAgreesWithCompare(t *testing.T) {
	values := gjson.Parse(`[null,false,true,0,-0.0,1,1.0,10e-1,-1,10,1e999,2e999,9007199254740992,9007199254740993,"","1","a","\u0061",` +
		`[],[[]],[[],[]],[[[]]],[1],[1.0],[1,1],[11],["a","b"],["ab"],{},{"a":{}},{"a":{},"b":1},{"a":{"b":1}},{"b":1.0,"a":{}}]`).Array()
	for _, a := range values {
		for _, b := range values {
			if (identity(a) == identity(b)) != (compare(a, b) == 0) {
				t.Errorf("%s and %s", a.Raw, b.Raw)
			}
		}
	}
}
