package derived

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/lab/golden"
)

// TestGoldenTables pins every key and value of an index and a feed, its cursors, and the two files beside LevelDB's own.
func TestGoldenTables(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cfg := &Config{Dir: filepath.Join(t.TempDir(), "derived"), HasRoom: func() error { return nil }, calls: new(fileCalls)}
	spare := localdb.OpenSpare(cfg.Dir)
	ts, err := openTables(cfg, spare, true)
	must(err)
	ts.session = "SESSIONAAAAA"
	must(ts.grow(t.Context(), 300))

	spec := api.IndexSpec{Prefix: "m/", Fields: []string{"ship", "at.tons"}}
	x := new(index)
	x.init(ts, "INDEXAAAAAAA", spec.Prefix)
	x.fields, err = selector.ParsePaths(spec.Fields)
	must(err)
	x.derive = x.deriveRow
	f := newFeed(ts, "FEEDAAAAAAAA", feedState{Prefix: "m/", Built: true})
	var b leveldb.Batch
	putAbout(&b, x.id, about{Index: &spec})
	putAbout(&b, "DROPPEDAAAAA", about{})
	for i, doc := range []string{
		`{"ship":"Ada","at":{"tons":2.5}}`, `{"ship":-1,"at":{"tons":null}}`, `{"ship":true,"at":{"tons":false}}`, `{"ship":[],"at":{"tons":{}}}`, `{"ship":""}`, `{}`,
	} {
		key := "m/" + string(rune('a'+i))
		x.update(&b, key, row{}, []byte(doc), 7)
		f.update(&b, key, row{}, []byte(doc), 7)
	}
	f.update(&b, "m/gone", row{data: feedRow{serial: 99, hash: 1}.encode()}, nil, 0)

	var file golden.File
	file.AddLine("cursor %s", f.issue(&b, cursor{feed: f.id, after: 3, began: 2}))
	f.state.Bypass = "BYPASSAAAAAA"
	file.AddLine("cursor %s", f.issue(&b, cursor{feed: f.id, after: 3, began: 2, walked: "m/c"}))
	must(f.commit(&b))
	addFile := func(name string) {
		content, err := os.ReadFile(filepath.Join(cfg.Dir, name))
		must(err)
		file.Add(name, content)
	}
	addFile("SPARE")
	ts.close()

	db, err := openDatabase(cfg, localdb.OpenSpare(cfg.Dir), false)
	must(err)
	defer db.close()
	b.Delete([]byte("nothing"))
	must(db.Commit(&b))
	addFile("COMMITS")
	must(db.Each(db, localdb.WithPrefix(""), func(key, value []byte) bool {
		file.AddLine("%+q %+q", key, value)
		return true
	}))
	file.Check(t, "tables")
}
