package selector

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
)

func randomNumber(rng *rand.Rand) string {
	text := []string{"", "-"}[rng.IntN(2)] + fmt.Sprint(rng.Uint64()>>rng.IntN(64))
	text += []string{"", "", ".0", ".5", ".001", ".12345678901234567890123"}[rng.IntN(6)]
	return text + []string{"", "", "", "e2", "E-3", "e+120", "e-120"}[rng.IntN(7)]
}

func randomValue(rng *rand.Rand, depth int) string {
	switch dice := rng.IntN(8); {
	case dice < 2:
		return randomNumber(rng)
	case dice == 2 && depth > 0:
		return "[" + randomValue(rng, depth-1) + strings.Repeat(","+randomValue(rng, depth-1), rng.IntN(2)) + "]"
	case dice == 3 && depth > 0:
		return `{"b":` + randomValue(rng, depth-1) + strings.Repeat(`,"a":`+randomValue(rng, depth-1), rng.IntN(2)) + "}"
	}
	plain := strings.Fields(`null true false 0 -0.0 1 1.0 [] {} "" "a" "a\u0000" "a\u0001" "a\u0002" "ab" "é"`)
	return plain[rng.IntN(len(plain))]
}

func TestSortKeysAreInTheOrderOfValuesAndCanBeJoined(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		a, b := gjson.Parse(randomValue(rng, 2)), gjson.Parse(randomValue(rng, 2))
		x, y := sortKey(a), sortKey(b)
		if strings.Compare(x, y) != compare(a, b) || x != y && strings.HasPrefix(x, y) {
			t.Fatalf("%s has the sort key %q, and %s has %q", a.Raw, x, b.Raw, y)
		}
	}
}

func TestSumsAreExact(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		var got sum
		var want big.Rat
		for range rng.IntN(6) {
			text := randomNumber(rng)
			n, _ := new(big.Rat).SetString(text)
			if err := got.add(text, new(big.Int)); err != nil {
				t.Fatal(text, err)
			}
			want.Add(&want, n)
		}
		if n, ok := new(big.Rat).SetString(got.String()); !ok || n.Cmp(&want) != 0 || !json.Valid([]byte(got.String())) {
			t.Fatalf("got %s, want %s", &got, want.FloatString(150))
		}
	}
}

func tallyOf(groupBy string, summed []string, docs ...string) (string, error) {
	tally, err := NewTally(groupBy, summed)
	for i := 0; i < len(docs) && err == nil; i++ {
		err = tally.Add(fmt.Sprint("k", i), []byte(docs[i]))
	}
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(tally.Groups())
	return string(text), err
}

func TestTally(t *testing.T) {
	got, err := tallyOf("c", []string{"t", "t"},
		`{"c":"b","t":0.1}`, `{"c":"\u0062","t":0.2}`, `{"c":1.0,"t":9007199254740993}`, `{"c":1,"t":1e2}`,
		`{"c":null,"t":"5"}`, `{"t":[1]}`, `{}`, `{"c":[1],"t":-2.50}`)
	const want = `[{"value":null,"count":3,"sum":{"t":0},"not_numbers":{"t":2},"missing":{"t":1}},` +
		`{"value":1.0,"count":2,"sum":{"t":9007199254741093}},{"value":"b","count":2,"sum":{"t":0.3}},{"value":[1],"count":1,"sum":{"t":-2.5}}]`
	if got != want || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
	if got, _ := tallyOf("", nil); got != `[{"value":null,"count":0,"sum":{}}]` {
		t.Errorf("no documents give %s", got)
	}
}

func TestATallyRefusesWhatItCannotHold(t *testing.T) {
	many := strings.Fields(numbered(api.MaxGroups+1, `{"c":%d}`, " "))
	if _, err := tallyOf("c", nil, many[1:]...); err != nil {
		t.Error(err)
	}
	for want, docs := range map[string][]string{
		"over 10000 groups": many,
		"over 8 MiB":        strings.Fields(numbered(20, `{"c":"%d`+strings.Repeat("x", 500_000)+`"}`, " ")),
		`document "k1"`:     {`{"t":1e300}`, `{"t":1e999999999}`},
		`document "k0"`:     {`{"t":1e-999999999}`},
	} {
		if _, err := tallyOf("c", []string{"t"}, docs...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %s, got %v", want, err)
		}
	}
}

func TestASelectorNamesAllThatItReads(t *testing.T) {
	for text := range verdicts {
		s, _ := Parse([]byte(text))
		fields, ok := s.Reads()
		names := []string{"none"}
		for _, field := range fields {
			names = append(names, field[:1].String())
		}
		only, _ := ParseProjection(names)
		if ok && matches(s, string(only.Of([]byte(manifest)))) != matches(s, manifest) {
			t.Errorf("%s reads more than %q", text, names)
		}
	}
	for text, want := range map[string][]string{
		`{"$not":{"$or":[{"a.b":1},{"c":{"$elemMatch":{"d":1}}}]}}`: {"a.b", "c"}, `{"$keyMapMatch":{"$eq":"a"}}`: nil, `{"$not":{"$eq":{}}}`: nil,
	} {
		s, _ := Parse([]byte(text))
		fields, ok := s.Reads()
		if ok != (want != nil) || !slices.EqualFunc(fields, want, func(p Path, name string) bool { return p.String() == name }) {
			t.Errorf("%s reads %q, %t", text, fields, ok)
		}
	}
}
