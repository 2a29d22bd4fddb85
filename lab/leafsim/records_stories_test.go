package leafsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	records "github.com/tidewater-freight/tideline/internal/replica/history"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func withHistory(t *testing.T, depots int, keep string) *swarm {
	t.Parallel()
	s := found(t, depots)
	s.must(s.hubs[0].r.History().Put(ctx, "all", api.HistorySpec{Prefix: "m/", Keep: keep}))
	s.Run(2 * time.Second)
	return s
}

func (d *depot) recordsOf(key string) records.Page {
	d.s.t.Helper()
	page, err := result(d.s, func(done func(records.Page, error)) {
		d.r.History().Search(records.Query{Key: key, Limit: api.MaxPageLimit}, 10*time.Second, done)
	})
	d.s.must(err)
	return page
}

func (d *depot) segments() []blob.ID { return d.r.Files().Folder.Named() }

func (d *depot) tryIncrement(key string) error {
	_, err := d.r.Front().Write(ctx, []api.Edit{{Op: api.Increment, Key: key, Doc: []byte(`{"n":1}`)}}, "")
	return err
}

// wantOneRecordForEach compares a counter with its history.
func (d *depot) wantOneRecordForEach(key string) {
	d.s.t.Helper()
	var last []byte
	for i, r := range d.recordsOf(key).Records {
		if last = r.After; string(last) != fmt.Sprintf(`{"n":%d}`, i+1) {
			d.s.fatalf("record %d has %s", i+1, last)
		}
	}
	if doc := d.get(key).Doc; string(doc) != string(last) {
		d.s.fatalf("the counter is %s, and its last record has %s", doc, last)
	}
}

func TestAWriteAndItsRecordStandOrFallTogetherWhereverTheDiskFails(t *testing.T) {
	s := withHistory(t, 1, "")
	d := s.hubs[0]
	for step, hasFailed := 0, true; hasFailed; step++ {
		for _, end := range []func(){func() { d.stop(true) }, func() { d.stop(false) }, d.disk.Heal} {
			key := fmt.Sprint("m/", s.Elapsed())
			s.must(d.tryIncrement(key))
			d.disk.FailFrom(step)
			_ = d.tryIncrement(key) // it may take effect whatever it answers
			_ = d.r.Store().Checkpoint(ctx)
			s.Run(1200 * time.Millisecond)
			hasFailed = d.disk.Failed()
			end()
			d.start()
			s.await("it writes again", time.Minute, func() bool { return d.tryIncrement(key) == nil })
			d.wantOneRecordForEach(key)
		}
	}
}

func TestAFullDiskRefusesWritesAndKeepsTheirRecords(t *testing.T) {
	s := withHistory(t, 1, "")
	d := s.hubs[0]
	d.disk.SetCapacity(8 << 30)
	d.r.Files().Folder.Headroom = func() int64 { return 8 << 30 } // so that only segments have no room
	s.must(d.tryIncrement("m/1"))
	s.Run(3 * time.Second)
	if err := d.tryIncrement("m/1"); api.CodeOf(err) != api.CodeDiskFull || d.status().Unshared.Records != 1 {
		t.Fatalf("a write gets %v, beside %+v", err, d.status().Unshared)
	}
	s.must(d.tryIncrement("other"))
	d.stop(true)
	d.start()
	s.await("it has stored the record", time.Minute, func() bool { return d.status().Unshared.Records == 0 })
	s.must(d.tryIncrement("m/1"))
	d.wantOneRecordForEach("m/1")
}

func TestRecordsAtSeaOutlastDamageToEitherFile(t *testing.T) {
	s := withHistory(t, 2, "")
	ship := s.addLeaf("ship", simnet.LEO, 0)
	s.converge()
	s.Isolate(ship.Node)
	s.Run(time.Minute)
	for _, names := range [][]string{{"records"}, {"records.copy"}, {"records", "records.copy"}} {
		s.must(ship.tryIncrement("m/1"))
		s.must(ship.r.Store().Checkpoint(ctx))
		ship.stop(true)
		for _, name := range names {
			s.must(ship.disk.FlipBit(name, 99))
		}
		if ship.start(); len(names) == 1 {
			ship.wantOneRecordForEach("m/1")
		}
	}
	lost := s.Now().UnixMilli()
	s.Heal()
	s.Run(time.Minute)
	if times := s.hubs[0].recordsOf("m/1").Complete["ship"]; times[0] < lost || times[1] < times[0] || !ship.hasAlarm(api.AlarmDamageFound) {
		t.Errorf("a ship that lost records at %d is complete in %v, with the alarms %q", lost, times, ship.status().Alarms)
	}
}

func TestAShipThatWasAtSeaIsCompleteOnlyFromItsReturn(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	shore, ship := s.hubs[0], s.addLeaf("ship", vsat, 0).enroll([]string{"m/"}, []string{"m/"})
	s.converge()
	s.Isolate(ship.Node)
	s.must(shore.r.History().Put(ctx, "all", api.HistorySpec{Prefix: "m/"}))
	s.Run(time.Minute)
	ship.write(api.Put, "m/1", `{}`)
	if page := shore.recordsOf("m/1"); !slices.Equal(page.Silent, []string{"ship"}) || len(page.Complete) != 3 {
		t.Errorf("the shore says %+v", page)
	}
	returned := s.Now().UnixMilli()
	s.Heal()
	s.await("it reports", time.Minute, func() bool { return len(shore.recordsOf("m/1").Silent) == 0 })
	if page := ship.recordsOf("m/1"); len(page.Records) > 0 || page.Complete["ship"][0] < returned {
		t.Errorf("the ship says %+v", page)
	}
}

func TestASiteIsNotCompleteAcrossWritesThatItsSpoolDidNotSee(t *testing.T) {
	s := withHistory(t, 3, "")
	d := s.hubs[1]
	d.stop(false)
	before := d.disk.Clone()
	d.start()
	s.converge()
	d.write(api.Put, "m/1", `{}`)
	s.await("it spreads", time.Minute, func() bool { return s.hubs[0].has("m/1") })
	written := s.Now().UnixMilli()
	d.stop(false)
	d.disk = before // and it cannot tell
	s.converge()
	if times := s.hubs[0].recordsOf("m/1").Complete[d.Name]; times[0] < written {
		t.Errorf("it wrote at %d on another disk, and is complete in %v", written, times)
	}
}

func TestARestartLeavesASiteComplete(t *testing.T) {
	s := withHistory(t, 3, "")
	d := s.hubs[1]
	from := d.recordsOf("m/1").Complete[d.Name][0]
	for i := range 6 {
		s.must(d.tryIncrement("m/1"))
		if s.Run(time.Duration(i) * 300 * time.Millisecond); i%3 == 0 {
			s.compact()
		}
		d.stop(i%2 == 0)
		s.converge()
	}
	d.wantOneRecordForEach("m/1")
	if times := s.hubs[0].recordsOf("m/1").Complete[d.Name]; times[0] != from || times[1] < s.Now().Add(-10*time.Second).UnixMilli() {
		t.Errorf("it was complete from %d, and now is in %v", from, times)
	}
}

func TestRecordsExpireAndOnlyAnEpochTakesThemFromTheDisks(t *testing.T) {
	s := withHistory(t, 2, "1m")
	d := s.hubs[0]
	d.write(api.Put, "m/1", `{}`)
	s.Run(50 * time.Second)
	if len(d.recordsOf("m/1").Records) != 1 {
		t.Error("a record has gone early")
	}
	s.Run(time.Minute)
	if page := d.recordsOf("m/1"); len(page.Records) > 0 || page.Complete[d.Name][0] < s.Now().Add(-61*time.Second).UnixMilli() || len(d.segments()) != 1 {
		t.Errorf("after its time there are %+v, in %v", page, d.segments())
	}
	s.compact()
	s.await("it leaves both disks", time.Minute, func() bool { return len(d.segments())+len(s.hubs[1].segments()) == 0 })
}

func TestAnErasureGoesByWhatWasSeenWhereClocksDiffer(t *testing.T) {
	s := withHistory(t, 3, "")
	eraser, slow, fast := s.hubs[0], s.hubs[1], s.hubs[2]
	slow.skew, fast.skew = -800*time.Millisecond, 800*time.Millisecond
	fast.write(api.Put, "m/1", `{"secret":1}`)
	ahead := fast.recordsOf("m/1").Records[0].Edit
	erased, err := eraser.r.History().Erase(ctx, "m/1", clock.Vector{ahead.Writer: ahead.Seq})
	s.must(err)
	s.Run(300 * time.Millisecond)
	slow.write(api.Delete, "m/1", "")
	s.Run(5 * time.Second)
	if page := fast.recordsOf("m/1"); len(page.Records) != 1 || page.Records[0].Node != slow.Name || page.Records[0].Time > page.Erasures[0].Time {
		t.Errorf("after the erasure %s there are %+v", erased.Change, page)
	}
}

func TestSegmentsStayFewAndOutlastAKeeper(t *testing.T) {
	s := withHistory(t, 4, "")
	for range 300 {
		s.must(s.hubs[0].tryIncrement("m/1"))
		s.Run(time.Second)
	}
	s.Run(time.Minute)
	for _, d := range s.hubs {
		if n := len(d.segments()); n > 21 {
			t.Errorf("%s has %d segments", d.Name, n)
		}
		d.stop(false)
		for _, other := range s.hubs {
			if other != d {
				other.wantOneRecordForEach("m/1")
			}
		}
		s.converge()
	}
}

func TestIdleSitesReportSeldomUntilSomebodyReads(t *testing.T) {
	s := withHistory(t, 2, "")
	shore, ship := s.hubs[0], s.addLeaf("ship", vsat, 0).enroll([]string{"m/"}, []string{"m/"})
	s.converge()
	s.Run(20 * time.Minute)
	made := func() (changes clock.Seq) {
		for _, seq := range shore.r.Store().Clock() {
			changes += seq
		}
		return changes
	}
	before := made()
	if s.Run(10 * time.Minute); made()-before > 3 {
		t.Errorf("three idle sites made %d changes in ten minutes", made()-before)
	}
	asked := s.Now().UnixMilli()
	ship.recordsOf("m/1")
	s.Run(5 * time.Second)
	if complete := ship.recordsOf("m/1").Complete; min(complete["a"][1], complete["b"][1], complete["ship"][1]) < asked {
		t.Errorf("5 s after a search at %d the sites are complete in %v", asked, complete)
	}
}

func TestALostSegmentIsAGapUntilItIsGivenUpAndAfter(t *testing.T) {
	s := withHistory(t, 2, "")
	ship := s.addLeaf("ship", vsat, 0)
	s.converge()
	ship.write(api.Put, "m/1", fmt.Sprintf(`{"text":%q}`, s.noise(500_000)))
	written := s.Now().UnixMilli()
	s.await("it is described", time.Minute, func() bool { return s.hubs[0].blobBytes()+s.hubs[1].blobBytes() > 0 })
	s.Run(3 * time.Second)
	ship.stop(true)
	s.must(s.hubs[0].r.Front().RemoveMember(ctx, "ship", false))
	s.await("the alarm comes", 10*time.Minute, func() bool { return s.hubs[0].hasAlarm(api.AlarmFilesLost) })
	for range 2 {
		if times := s.hubs[1].recordsOf("m/1").Complete["ship"]; times[0] <= written && written <= times[1] {
			t.Fatalf("its record of %d is lost, and it is complete in %v", written, times)
		}
		_ = s.hubs[0].r.History().GiveUp(ctx, s.hubs[0].r.Keep().Lost()) // the second time there is none
		s.await("the alarm goes", time.Minute, func() bool { return !s.hubs[0].hasAlarm(api.AlarmFilesLost) && !s.hubs[1].hasAlarm(api.AlarmFilesLost) })
	}
}

func TestAMergeThatGoesWithItsKeepersDiskLeavesNoGap(t *testing.T) {
	s := withHistory(t, 3, "")
	d := s.hubs[0]
	d.write(api.Put, "m/erased", `{}`)
	s.must(d.tryIncrement("m/1"))
	s.converge()
	s.await("all are shared", time.Minute, func() bool { return d.status().Unshared.Files == 0 })
	before, from := len(d.segments()), d.recordsOf("m/1").Complete["b"][0]
	_, err := d.r.History().Erase(ctx, "m/erased", nil)
	s.must(err)
	for len(d.segments()) == before {
		s.Run(time.Millisecond)
	}
	for _, id := range d.segments() { // so that the new one's description leaves, and its bytes do not
		if d.r.Files().Folder.Get(id).Has(blob.Mirror) {
			s.must(d.r.Files().Folder.Remove(id, blob.All))
		}
	}
	s.Run(time.Second)
	d.wipe()
	s.converge()
	if page := s.hubs[1].recordsOf("m/1"); page.Complete["b"][0] != from || page.Complete["b"][1] < s.Now().Add(-time.Minute).UnixMilli() {
		t.Errorf("b was complete from %d, and now is in %v", from, page.Complete["b"])
	}
	s.Run(5 * time.Minute)
	for _, d := range s.hubs {
		if d.wantOneRecordForEach("m/1"); d.hasAlarm(api.AlarmFilesLost) {
			t.Errorf("%s says %q", d.Name, d.status().Alarms)
		}
	}
}
