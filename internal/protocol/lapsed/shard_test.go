package lapsed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestAShardsBeatenValuesStayOnFourDisksUntilTheyAreListed(t *testing.T) {
	for _, folders := range []int{1, 5} {
		s, id := newSwarm(t, 30, 0), ShardID(candidate.Number, epoch.Plan{}, "a", "m")
		var names []string
		for _, d := range s.depots[:folders] {
			names = append(names, d.machine.Name)
		}
		var isSafe []func() bool
		for _, d := range s.depots[:folders] {
			spool := d.BeginShard()
			for i := range 3000 {
				owner := fmt.Sprint("depot-", 20+i%3)
				if err := spool.KeepBeaten(owner, store.Superseded{Key: fmt.Sprintf("%04d/%s", i, BeatenOf(owner)), Value: fmt.Sprint(i * i * i)}); err != nil {
					t.Fatal(err)
				}
			}
			if err := spool.End(id, nil); err != nil {
				t.Fatal(err)
			}
			isSafe = append(isSafe, d.ShardFolded(spool, id, names, nil, foldTime))
		}
		disks := func() int {
			return len(slices.DeleteFunc(slices.Clone(s.depots), func(d *depot) bool { return d.folder.of(id)&hasWhole == 0 }))
		}
		s.await("a folder bears witness", func() bool { return slices.ContainsFunc(isSafe, func(f func() bool) bool { return f() }) })
		if sent := s.depots[0].Stats().Sent; disks() < 4 || folders == 5 && sent > 0 {
			t.Fatalf("one of %d folders bears witness when %d disks have the spool, and has sent %d bytes of it", folders, disks(), sent)
		}
		s.commit()
		s.depots[20].word = store.AllListed
		s.depots[22].cutPower()
		if s.Run(time.Minute); len(s.listed) != 1000 {
			t.Fatalf("a minute after a depot went away, %d of its 1000 values are listed", len(s.listed))
		}
		adds := s.adds
		if s.Run(defaultStandInAfter - 2*time.Minute); disks() < 4 || s.adds > adds {
			t.Fatalf("while a depot may yet list its values, %d disks have them, and %d lists have been added to", disks(), s.adds-adds)
		}
		s.await("the spools have gone", func() bool { return disks() == 0 })
		if len(s.listed) != 2000 || s.stoodIn < 2000 {
			t.Errorf("custodians listed %d values; want just the 2000 of the depots that did not", len(s.listed))
		}
	}
}

func TestAFolderThatSkipsAnEpochKnowsWhetherItsShardWasInIt(t *testing.T) {
	chosen, outbid := epoch.Plan{Time: 1}, epoch.Plan{Time: 2}
	m := &snapshot.Manifest{Number: 4, Ancestors: make([]epoch.Hash, 3), Drops: []snapshot.Drop{{Epoch: 2, Plan: chosen.ID()}}}
	for id, want := range map[ID]bool{ShardID(2, chosen, "a", "m"): true, ShardID(2, outbid, "a", "m"): false, ShardID(3, chosen, "a", "m"): false} {
		if wasCommitted(id, m.ID(), m) != want {
			t.Errorf("%s is taken as committed: %v", id, !want)
		}
	}
}
