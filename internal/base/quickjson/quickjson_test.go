package quickjson

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

var samples = []string{
	``, ` `, `{`, `{} {}`, `{"a":01}`, `{"a":-0.0E+1 , "a" : [ ]}`, `"\ud800\/\u00f8` + "\u2028\xff<" + `"`, "\"\t\"", `"\x"`, `nul`, "\xef\xbb\xbf{}",
	strings.Repeat("[", 10_001) + strings.Repeat("]", 10_001),
	`{"docs":[{"key":"a\u0000","doc":{"n": 1.50,"s":"\ud800\u00f8"},"conflicts":{},"quarantined":[],"expires":"2027-01-10T10:00:00.5Z"}],"next":null,"stale":true}`,
	`{"changes":[{"key":"<a>","deleted":true,"created":"2027-01-10T10:00:00Z"},{"KEY":"b","doc":null}],"next":"c","epoch":{"number":7}}`,
	`{"docs":[{"key":7}],"next":"a"}`, `{"edits":[{"op":"put","key":"a","doc":{ "a" : "<" },"ttl":"1s"}]}`,
}

func FuzzItAgreesWithTheStandardLibrary(f *testing.F) {
	for _, text := range samples {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var want bytes.Buffer
		wantErr := json.Compact(&want, text)
		if got, err := Compact(text); fmt.Sprint(err) != fmt.Sprint(wantErr) || !bytes.Equal(got, want.Bytes()) {
			t.Errorf("Compact gives %q, %v, and not %q, %v", got, err, &want, wantErr)
		}
		roundTrip[api.Page](t, text)
		roundTrip[api.Changes](t, text)
		roundTrip[api.Batch](t, text)
	})
}

func roundTrip[T any](t *testing.T, text []byte) {
	var got, want T
	err, wantErr := Unmarshal(text, &got), json.Unmarshal(text, &want)
	if fmt.Sprint(err) != fmt.Sprint(wantErr) || !reflect.DeepEqual(got, want) {
		t.Fatalf("Unmarshal gives %+v, %v, and not %+v, %v", got, err, want, wantErr)
	}
	var wantText bytes.Buffer
	encoder := json.NewEncoder(&wantText)
	encoder.SetEscapeHTML(false)
	wantErr = encoder.Encode(want)
	gotText, err := Marshal(got)
	// Both libraries may spell these either way in a string of their own.
	plain := strings.NewReplacer(`\u2028`, "\u2028", `\u2029`, "\u2029", `\ufffd`, "\ufffd", "\n", "").Replace
	if fmt.Sprint(err) != fmt.Sprint(wantErr) || plain(string(gotText)) != plain(wantText.String()) {
		t.Errorf("Marshal gives %s, %v, and not %s, %v", gotText, err, &wantText, wantErr)
	}
}
