package lists

import (
	"bytes"
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestARetryInAZoneNeverBringsADeadlineNearer(t *testing.T) {
	for name, c := range map[string]struct {
		doc  api.Doc
		err  error
		want api.Edit
	}{
		"absent":  {err: api.Errorf(api.CodeNotFound, "none"), want: api.Edit{IfAbsent: true, TTL: "1h"}},
		"lasting": {doc: api.Doc{Version: "1"}, want: api.Edit{IfMatch: "1"}},
		"later":   {doc: api.Doc{Version: "1", Expires: new(time.Now().Add(9 * time.Hour))}, want: api.Edit{IfMatch: "1"}},
		"nearer":  {doc: api.Doc{Version: "1", Expires: new(time.Now().Add(time.Minute))}, want: api.Edit{IfMatch: "1", TTL: "1h"}},
	} {
		l := Lists{GetAtHome: func(context.Context, string, time.Duration) (api.Doc, api.View, error) {
			return c.doc, api.View{}, c.err
		}}
		c.want.Op, c.want.Key, c.want.Doc = api.Patch, "@home/a/crane", []byte(`{"ship":"Ada"}`)
		edits, err := l.EditsToRetry(t.Context(), &api.QuarantineEntry{Key: c.want.Key, Doc: c.want.Doc, TTL: "1h"})
		if err != nil || !reflect.DeepEqual(edits, []api.Edit{c.want}) {
			t.Errorf("%s: the edits are %+v: %v", name, edits, err)
		}
	}
}

func TestARetryInAZoneRemovesFieldsBesideItsIncrements(t *testing.T) {
	entry := api.QuarantineEntry{Key: "@home/a/crane", Doc: []byte(`{"by":null,"n":-1}`), Increments: []string{"/n"}}
	edits, err := new(Lists).EditsToRetry(t.Context(), &entry)
	if err != nil || len(edits) != 2 || string(bytes.TrimSpace(edits[0].Doc)) != `{"by":null}` || string(bytes.TrimSpace(edits[1].Doc)) != `{"n":-1}` {
		t.Errorf("the edits are %+v: %v", edits, err)
	}
}
