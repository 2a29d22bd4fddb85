package store

import (
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func FuzzRecord(f *testing.F) {
	seed := record{true, []crdt.Span{{Writer: 7, From: 1, To: 3, Rows: "rows"}}, []receipt.Receipt{{Key: receipt.KeyOf("k")}}}
	f.Add(seed.encode())
	packed, _ := codec.Pack(codectest.NewDepot(0, 1).Edit(0))
	f.Add((&record{spans: []crdt.Span{{Outline: &crdt.Outline{Packed: string(packed)}}}}).encode())
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, b []byte) {
		rec, err := decodeRecord(string(b))
		if err != nil {
			return
		}
		if again, err := decodeRecord(string(rec.encode())); err != nil || !reflect.DeepEqual(again, rec) {
			t.Fatalf("%v became %v: %v", rec, again, err)
		}
	})
}

func FuzzSuperblock(f *testing.F) {
	disk := memfs.New(1)
	if _, err := Init(f.Context(), Config{FS: disk, Name: "oslo", Wall: time.Now}, epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, clock.Dot{Writer: 1, Seq: 1}); err != nil {
		f.Fatal(err)
	}
	seed, _, _ := loadSuperblock(disk, "")
	seed.waived, seed.behind, seed.floor = true, behindRepairing, clock.Vector{2: 3}
	seed.losses = []loss{{writer: 7, round: 1, last: 9, filled: []hole{{2, 4}}}}
	seed.segments, seed.own = []listedSegment{{number: 3}}, []ownFile{{number: 1, last: clock.Vector{7: 9}}}
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		disk, name := memfs.New(1), superblockFiles[0]
		_ = vfs.Save(disk, name, superblockVersion, body)
		first, err := readSuperblock(disk, name)
		if err != nil {
			return
		}
		_ = vfs.Save(disk, name, superblockVersion, first.encode())
		if again, err := readSuperblock(disk, name); err != nil || !reflect.DeepEqual(again, first) {
			t.Fatalf("%v became %v: %v", first, again, err)
		}
	})
}
