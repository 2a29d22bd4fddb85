package commitlog

import (
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func FuzzRecord(f *testing.F) {
	seed := Record{true, []crdt.Span{{Writer: 7, From: 1, To: 3, Rows: "rows"}}, []receipt.Receipt{{Key: receipt.KeyOf("k")}}, nil}
	f.Add(seed.Encode())
	seed.History = []record.Batch{{Writes: record.Writes{Writer: 7, First: 3, Last: 3}, Count: 1, Entries: "entries"}}
	f.Add(seed.Encode())
	packed, _ := codec.Pack(codectest.NewDepot(0, 1).Edit(0))
	f.Add((&Record{Spans: []crdt.Span{{Outline: &crdt.Outline{Packed: string(packed)}}}}).Encode())
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, b []byte) {
		rec, err := decodeRecord(string(b))
		if err != nil {
			return
		}
		if again, err := decodeRecord(string(rec.Encode())); err != nil || !reflect.DeepEqual(again, rec) {
			t.Fatalf("%v became %v: %v", rec, again, err)
		}
	})
}

func FuzzSuperblock(f *testing.F) {
	shelf, err := snapshot.OpenShelf(memfs.New(1), SnapshotDir, snapshot.Options{})
	if err != nil {
		f.Fatal(err)
	}
	defer shelf.Close()
	plan := epoch.Plan{Cut: clock.Vector{1: 1}, Voters: []epoch.Voter{{Name: "oslo", Writer: 1}}, Time: 1, Format: snapshot.NewestFormat}
	snap, err := shelf.Import(f.Context(), epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, plan)
	if err != nil {
		f.Fatal(err)
	}
	defer snap.Close()
	seed := SavedSuperblock{Superblock: Superblock{Name: "oslo"}.On(snap.ID(), snap.Manifest()), inventory: inventory{saves: 2}}
	seed.Waived, seed.Behind, seed.Floor = true, Repairing, clock.Vector{2: 3}
	seed.Losses = []Loss{{Writer: 7, Round: 1, Last: 9, Filled: []Hole{{2, 4}}}}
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
		again, err := readSuperblock(disk, name)
		if err == nil && again.Manifest.Cuts.Len() == 0 && first.Manifest.Cuts.Len() == 0 {
			again.Manifest.Cuts = first.Manifest.Cuts // they hold a function, which equals no other
		}
		if err != nil || !reflect.DeepEqual(again, first) {
			t.Fatalf("%v became %v: %v", first, again, err)
		}
	})
}
