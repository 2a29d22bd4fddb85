package httpapi

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
)

func FuzzEncodeAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add("crane/7", "/status", true)
	f.Add("\"\\\x00\n\x1f\x7f<é\u2028>", "", false)
	f.Fuzz(func(t *testing.T, a, b string, flag bool) {
		if !utf8.ValidString(a) || !utf8.ValidString(b) {
			t.Skip()
		}
		conflict := api.Conflict{Value: json.RawMessage(`[1.50]`), Node: a, Time: time.UnixMilli(1e12 + int64(len(a))).UTC()}
		type answer struct {
			api.Doc
			api.View
		}
		want := answer{
			api.Doc{
				Key: a, Doc: json.RawMessage(`{"n":1e3}`), Version: b, Final: flag, MoreConflicts: len(a) % 3, Quarantined: []string{a, b},
				Conflicts: map[string][]api.Conflict{a: {conflict}, b: {conflict, conflict}},
			},
			api.View{Epoch: api.Epoch{Number: uint64(len(b)), Hash: a}, Stale: !flag},
		}
		text := append(appendView(appendDoc([]byte("{"), &want.Doc), want.View), '}')
		var got answer
		if err := strictDecoder(text).Decode(&got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%s decodes to %+v, %v", text, got, err)
		}
	})
}

func FuzzParseBatch(f *testing.F) {
	f.Add([]byte(`{"edits":[{"op":"put","key":"a","doc":{},"if_match":"W/\"1\", 2"}, {"op":"delete","key":"\ufffd"}]}`))
	f.Add([]byte(`{"edits":[null,{"op":"put","key":"\ud800"}]}`))
	f.Add([]byte(`{"edits":null}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		edits, err := parseBatch(body)
		if err != nil && api.CodeOf(err).Status()/100 != 4 {
			t.Fatalf("bad input is not a 4xx: %v", err)
		}
		if err == nil && (!json.Valid(body) || len(edits) == 0 || len(edits) > api.MaxBatchEdits) {
			t.Fatalf("took %d edits from %q", len(edits), body)
		}
	})
}
