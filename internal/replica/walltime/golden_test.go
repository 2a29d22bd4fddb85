package walltime

import (
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenTimeFile(t *testing.T) {
	disk, unlock, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer unlock.Close()
	want := record{ranUntil: 1_799_000_000_123, reading: 1_799_000_000_456, doubted: true, sureAt: 1_799_000_000_012, unsure: []unsureChanges{
		{changes{clock.Dot{Writer: 7, Seq: 2}, 40, crdt.Slowness{Known: 3_600_000, Possible: 90_000, EvenIfSure: true}}, true, true},
		{changes: allAfter(clock.Dot{Writer: 7, Seq: 40})},
	}, boot: bootRecord{id: 0xb007, up: 86_400_000, heard: true, ahead: -45_000, writers: []clock.WriterID{7, 9}}}
	want.outvoted = outvotedList{{changes{clock.Dot{Writer: 9, Seq: 3}, 12, crdt.Slowness{Known: 300_000, Possible: 45_000}}, 1_798_000_000_789, 120_000}}
	if err := saveRecord(disk, want.encode()); err != nil {
		t.Fatal(err)
	}
	saved, err := vfs.ReadAll(disk, files[0])
	if err != nil {
		t.Fatal(err)
	}
	if loaded, _ := loadRecord(disk); !reflect.DeepEqual(loaded, want) {
		t.Errorf("it reads back as %+v", loaded)
	}
	var file golden.File
	file.Add("time", saved)
	file.Check(t, "time")
}

func TestAPlainLeapIsSavedAsThePreviousReleaseDid(t *testing.T) {
	const saved = "\x0e\x12\x01" // from 7, by 9, and unconfirmed
	want := []leap{{crdt.Leap{From: 7, By: 9}, true}}
	if got := readLeaps(wire.NewReader(saved)); !reflect.DeepEqual(got, want) || string(appendLeaps(nil, want)) != saved {
		t.Errorf("it reads as %+v, and is written as %q", got, appendLeaps(nil, want))
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(stoodStill().encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := decodeRecord(string(body))
		if err != nil {
			return
		}
		if again, err := decodeRecord(string(r.encode())); err != nil || !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v came back as %+v, %v", r, again, err)
		}
	})
}
