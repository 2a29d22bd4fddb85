package node

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenTimeFile(t *testing.T) {
	disk, unlock, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer unlock.Close()
	record := timeRecord{ranUntil: 1_799_000_000_123, reading: 1_799_000_000_456, sureAt: 1_799_000_000_012, unsure: []unsureChanges{
		{clock.Dot{Writer: 7, Seq: 2}, 40, crdt.Slowness{Known: 3_600_000, Possible: 90_000, Lone: true}, true, true}, {after: clock.Dot{Writer: 7, Seq: 40}, upto: stillWriting},
	}, boot: bootRecord{id: 0xb007, up: 86_400_000, heard: true, ahead: -45_000, loneWriters: []clock.WriterID{7, 9}}}
	record.outvoted = outvotedList{{clock.Dot{Writer: 9, Seq: 3}, 12, crdt.Slowness{Known: 300_000, Possible: 45_000}, 1_798_000_000_789, 120_000}}
	if err := record.save(disk); err != nil {
		t.Fatal(err)
	}
	saved, err := vfs.ReadAll(disk, timeFiles[0])
	if err != nil {
		t.Fatal(err)
	}
	if loaded, _ := loadTimeRecord(disk); !reflect.DeepEqual(loaded, record) {
		t.Errorf("it reads back as %+v", loaded)
	}
	var file golden.File
	file.Add("time", saved)
	file.Check(t, "time")
}

func TestGoldenOriginFile(t *testing.T) {
	var file golden.File
	for _, o := range []catchup.Origin{catchup.Original, catchup.Copied} {
		file.AddLine("%q", fmt.Sprintf(originFormat, uint64(1_799_000_000_123_456_789), o))
	}
	file.Check(t, "origin")
}
