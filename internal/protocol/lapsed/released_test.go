package lapsed

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func TestACustodianListsTheReleasedClaimsForWhichItGetsNoReceipt(t *testing.T) {
	s, id := newSwarm(t, 5, 0), ShardID(candidate.Number, epoch.Plan{}, "a", "m")
	folder, collects, misses, loses, dies := s.depots[0], s.depots[1], s.depots[2], s.depots[3], s.depots[4]
	keyOf := func(d *depot) string { return "berth/" + ReleasedOf(d.name) }
	spool := folder.BeginShard()
	var err error
	for _, d := range s.depots[1:] {
		err = errors.Join(err, spool.KeepReleased(d.name, keyOf(d), crdt.Released{Doc: "{}"}))
	}
	err = spool.End(id, err)
	for _, d := range []*depot{collects, loses, dies} {
		answer, failed := spool.Released(id, d.name)
		if d.Collect(string(answer)); errors.Join(err, failed) != nil {
			t.Fatal(err, failed)
		}
	}
	for _, d := range []*depot{collects, misses, loses} {
		d.shown = candidate
		_, m := d.Epoch()
		d.ListCollected(m)
	}
	loses.lost = map[string]bool{ReleasedOf(loses.name): true}
	dies.cutPower()
	listed := func() [4]int {
		return [...]int{s.listed[keyOf(collects)], s.listed[keyOf(misses)], s.listed[keyOf(loses)], s.listed[keyOf(dies)]}
	}
	s.commit()
	if s.Run(awayWait - time.Second); listed() != [...]int{1, 1, 2, 0} {
		t.Errorf("at first the four depots' claims have been listed %v times", listed())
	}
	if s.Run(time.Minute); listed() != [...]int{1, 1, 2, 1} || folder.Stats().Waiting > 0 {
		t.Errorf("in the end they have been listed %v times, and the folder has %d spools", listed(), folder.Stats().Waiting)
	}
}
