package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

func TestBugARemovedFieldsNameIsInNoNewBackup(t *testing.T) {
	for name, write := range map[string]api.Edit{
		"a plain field, which passes": {Op: api.Patch},
		"a counter":                   {Op: api.Increment},
		"a claimed field":             {Op: api.Patch, IfMatch: "*"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newSwarm(t, 1)[0]
			write.Key, write.Doc = "crew", []byte(`{"ada-lovelace":1}`)
			d.edit(api.Edit{Op: api.Put, Key: "crew", Doc: []byte(`{"ship":"Bea"}`)})
			d.edit(write)
			compact(d)
			d.write(api.Patch, "crew", `{"ada-lovelace":null}`)
			for range 4 {
				d.write(api.Increment, "other", `{"n":1}`)
				compact(d)
			}
			d.has("crew", `{"ship":"Bea"}`)
			b, err := node.OpenBackup(t.Context(), d.backup())
			must(t, err)
			defer b.Close()
			if at := b.Snapshot.Cursor(); !at.Seek("crew") || at.Key() != "crew" {
				t.Fatal("the backup lacks the document")
			} else if kept := fmt.Sprintf("%+v", at.Entries()); strings.Contains(kept, "ada-lovelace") {
				t.Errorf("four epochs after the field was removed, a new backup still has its name: %q", kept)
			}
		})
	}
}
