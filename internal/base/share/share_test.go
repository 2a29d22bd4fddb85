package share

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestPrefixesAgreeWithTheObviousWay(t *testing.T) {
	words := []string{"", "a", "a/", "a/b", "ab", "b", "b/a", "b0", "é"}
	for subset := range 1 << len(words) {
		var given []string
		for i, word := range words {
			if subset>>i&1 == 1 {
				given = append(given, word)
			}
		}
		for _, key := range words {
			has := slices.ContainsFunc(given, func(p string) bool { return strings.HasPrefix(key, p) })
			meets := has || slices.ContainsFunc(given, func(p string) bool { return strings.HasPrefix(p, key) })
			if p := PrefixesOf(given...); p.Has(key) != has || p.Meets(key) != meets {
				t.Fatalf("%q and %q: has %v, meets %v", given, key, p.Has(key), p.Meets(key))
			}
		}
	}
}

func TestBadPrefixesAreRefused(t *testing.T) {
	var long []string
	for c := 'a'; c <= 'z'; c++ {
		long = append(long, strings.Repeat(string(c)+"/", api.MaxKeyBytes/2))
	}
	for name, lists := range map[string][2][]string{
		"empty, as an unset variable gives": {{""}, nil},
		"the swarm's own":                   {{"\xff"}, nil},
		"written and not read":              {{"a/b"}, {"a/"}},
		"nothing read":                      {nil, {"a/"}},
		"too many":                          {slices.Repeat([]string{"a"}, MaxPrefixes+1), nil},
		"too long together":                 {long, nil},
	} {
		if s, err := New(lists[0], lists[1]); err == nil {
			t.Errorf("%s: got %v", name, s)
		}
	}
}

func TestChecks(t *testing.T) {
	s, _ := New([]string{"ship/ada/", "port/"}, []string{"ship/ada/"})
	for i, err := range []error{s.CheckRead("port/1"), s.CheckWrite("ship/ada/1"), s.CheckScan(""), s.CheckScan("ship/"), s.CheckScan("port/1"), Share{}.CheckWrite("x")} {
		if err != nil {
			t.Errorf("case %d: %v", i, err)
		}
	}
	for i, err := range []error{s.CheckRead("ship/"), s.CheckWrite("port/1"), s.CheckScan("ship/bo")} {
		if api.CodeOf(err) != api.CodeOutsideShare {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"", "read=a%2F&read=b&write=a%2Fx", "until=2030", "read=a&until=2030", "read=%zz", "write=a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(s.Encode()); err != nil || !reflect.DeepEqual(again, s) || s.IsPartial() != (text != "") {
			t.Errorf("%q gives %v, and then %v, %v", text, s, again, err)
		}
	})
}

func TestAPartGrantsNoMoreThanTheWhole(t *testing.T) {
	whole, _ := New([]string{"port/", "ship/"}, []string{"port/oslo/", "ship/ada/"})
	part, err := whole.Part([]string{"port/", "ship/ada/hold/", "ship/bo/"})
	if want := (Share{Read: Prefixes{"port/", "ship/ada/hold/", "ship/bo/"}, Write: Prefixes{"port/oslo/", "ship/ada/hold/"}}); err != nil || !reflect.DeepEqual(part, want) {
		t.Errorf("got %v, %v", part, err)
	}
	if part, err := whole.Part([]string{"ship"}); err == nil {
		t.Errorf("got %v", part)
	}
}
