package lapsed

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestEachDepotListsItsOwnValuesAndOnlyCustodiansPayForMore(t *testing.T) {
	s := newSwarm(t, 100, 50)
	if took := s.propose(disks, s.depots...); took > foldTime+4*oneWay {
		t.Errorf("the first witness took %v", took)
	}
	if repeats := s.finish(); repeats > 0 || s.adds != len(s.depots) {
		t.Errorf("%d values were added twice, in %d calls", repeats, s.adds)
	}
	for rank, d := range s.ranked() {
		stats, wanted := d.Stats(), s.each
		if rank < custodians {
			wanted *= len(s.depots)
		}
		if d.rendered != wanted || stats.Own != uint64(s.each) || stats.Sent > 0 || rank >= custodians && d.sentBytes > 0 {
			t.Errorf("the depot of rank %d rendered %d values and sent %d bytes: %+v", rank, d.rendered, d.sentBytes, stats)
		}
	}
	if s.keep != DefaultKeepFor {
		t.Errorf("a value is kept for %v", s.keep)
	}
}

func TestAFoldInWhichNothingLapsesBearsWitnessAtOnceAndWritesNothing(t *testing.T) {
	s := newSwarm(t, 12, 0)
	if took := s.propose(0, s.depots...); took != foldTime {
		t.Errorf("the first witness took %v", took)
	}
	s.finish()
	for _, d := range s.depots {
		if len(d.disk.Files()) > 0 || d.sentBytes > 0 {
			t.Errorf("%s has %v, and has sent %d bytes", d.machine.Name, d.disk.Files(), d.sentBytes)
		}
	}
}

func TestTheOnlyDepotThatFoldsMayLoseItsDiskAsSoonAsItHasBorneWitness(t *testing.T) {
	for name, rank := range map[string]int{"a custodian": 3, "any other": 19} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 20, 1000)
			folder := s.ranked()[rank]
			s.propose(disks, folder)
			if refolded := folder.Stats().Refolds > 0; refolded != (rank >= custodians) {
				t.Errorf("it has folded again: %t", refolded)
			}
			folder.cutPower()
			if repeats := s.finish(); repeats > 0 {
				t.Errorf("%d values were added twice", repeats)
			}
		})
	}
}

func TestACustodianStandsInForDepotsThatAreAwayOrFetchTheEpoch(t *testing.T) {
	s := newSwarm(t, 30, 20)
	order := s.ranked()
	for _, d := range slices.Concat(order[:2], order[20:25]) {
		d.cutPower()
	}
	s.Run(time.Second)
	s.propose(disks, order[2:20]...)
	if repeats := s.finish(); repeats > 0 {
		t.Errorf("%d values were added twice", repeats)
	}
	if got := order[2].Stats().StoodIn; got != 12*20 {
		t.Errorf("the first custodian has stood in for %d values", got)
	}
}

func TestASmallSwarmWaitsForAllThatAreInTouchAndAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*depot)
		disks int
	}{
		"all are well":    {func(*depot) {}, 3},
		"one is away":     {(*depot).cutPower, 2},
		"one hangs":       {func(d *depot) { d.machine.Pause() }, 2},
		"one has no room": {func(d *depot) { d.disk.SetCapacity(1) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3, 500)
			c.fault(s.depots[2])
			if took := s.propose(c.disks, s.depots[0]); took > 30*time.Second {
				t.Errorf("the first witness took %v", took)
			}
			s.depots[2].machine.Resume()
			s.finish()
		})
	}
}

func TestNothingIsLostWheneverEveryDepotLosesItsPower(t *testing.T) {
	for after := time.Duration(0); after < 10*time.Second; after += 330 * time.Millisecond {
		s := newSwarm(t, 10, 5)
		s.propose(disks, s.depots[:7]...)
		s.commit()
		s.Run(after)
		for _, d := range s.depots {
			d.cutPower()
			d.start()
		}
		s.finish()
	}
}

func TestNothingIsLostWhicheverCallToADiskFails(t *testing.T) {
	for call := 1; ; call++ {
		s := newSwarm(t, 5, 100)
		first := s.ranked()[0]
		first.disk.FailAt(call)
		s.propose(disks, s.depots...)
		s.finish()
		s.Run(5 * time.Second)
		if left := slices.DeleteFunc(first.disk.Files(), func(name string) bool { return strings.HasSuffix(name, "-kept") }); len(left) > 0 {
			t.Errorf("after call %d has failed, the disk keeps %v", call, left)
		}
		if !first.disk.Failed() {
			return
		}
	}
}

func TestAnotherCustodianTakesOverFromOneWhoseSpoolIsDamaged(t *testing.T) {
	for bit := uint64(8); bit < 1<<20; bit = bit*3 + 1 {
		s := newSwarm(t, 6, 100)
		order := s.ranked()
		s.propose(disks, order[:4]...)
		s.Run(5 * time.Second)
		if err := order[0].disk.FlipBit(fileOf(candidate, hasWhole), bit); err != nil {
			t.Fatal(err)
		}
		order[0].cutPower()
		order[0].start()
		s.finish()
	}
}

func TestAnotherCustodianTakesOverFromOneWhoseSpoolVanishesWhileItRuns(t *testing.T) {
	s := newSwarm(t, 6, 100)
	order := s.ranked()
	s.propose(disks, order[:4]...)
	s.Run(5 * time.Second)
	if err := order[0].disk.Remove(fileOf(candidate, hasWhole)); err != nil {
		t.Fatal(err)
	}
	if s.finish(); order[0].Alarm().Code != api.AlarmDamageFound {
		t.Errorf("the alarm is %+v", order[0].Alarm())
	}
}

func TestTheOnlyFolderFoldsAgainIfItsSpoolIsDamagedBeforeItIsSent(t *testing.T) {
	s := newSwarm(t, 5, 500)
	only := s.depots[0]
	only.fold(candidate, false)
	s.Run(foldTime + 100*time.Millisecond)
	if err := only.disk.FlipBit(fileOf(candidate, hasWhole), 800); err != nil {
		t.Fatal(err)
	}
	s.propose(disks)
	if s.finish(); only.Alarm().Code != api.AlarmDamageFound {
		t.Error("there is no alarm")
	}
}

func TestValuesThatTheListLosesBeforeTheyAreCopiedAreAddedAgain(t *testing.T) {
	s := newSwarm(t, 4, 10)
	first, fetcher := s.ranked()[0], s.ranked()[1]
	s.propose(disks, first)
	fetcher.cutPower()
	first.lost = map[string]bool{first.machine.Name: true, fetcher.machine.Name: true}
	if repeats := s.finish(); repeats != 2*s.each {
		t.Errorf("%d values were added again", repeats)
	}
}

func TestACustodianThatReturnsLongAfterwardsAddsNothingForOthers(t *testing.T) {
	s := newSwarm(t, 6, 10)
	first := s.ranked()[0]
	s.propose(disks, s.depots...)
	first.cutPower()
	s.finish()
	for _, d := range s.depots {
		d.cutPower()
		d.start()
	}
	if s.finish(); first.Stats().StoodIn > 0 {
		t.Errorf("it has stood in for %d values", first.Stats().StoodIn)
	}
}

func TestTheValuesOfACandidateThatCameToNothingAreNotListed(t *testing.T) {
	s := newSwarm(t, 4, 10)
	s.propose(disks, s.depots...)
	for _, d := range s.depots {
		d.shown = ID{Number: candidate.Number, Hash: epoch.Hash{3}}
	}
	s.Run(time.Minute)
	if left := s.depots[0].disk.Files(); len(s.listed) > 0 || len(left) > 0 {
		t.Errorf("%d values are listed, and a disk has %v", len(s.listed), left)
	}
}

func TestBallotsThatKeepFailingLeaveFewSpools(t *testing.T) {
	s := newSwarm(t, 1, 10)
	for i := range byte(20) {
		s.depots[0].fold(ID{Number: 2, Hash: epoch.Hash{i}}, false)
		s.Run(2 * foldTime)
	}
	if files := s.depots[0].disk.Files(); len(files) != maxCandidates {
		t.Errorf("the disk has %v", files)
	}
}

func TestAValueStaysUntilItsTimeToLiveHasSurelyRunOut(t *testing.T) {
	const year = 365 * 24 * time.Hour
	s := newSwarm(t, 1, 0)
	d := s.depots[0]
	spool := d.Begin(candidate.Number, false)
	l := crdt.Lapsed{Doc: []byte(`{"n":1}`), Time: 5000, Deadline: 1000, TTL: year.Milliseconds(), Counters: []crdt.Path{"\x00n"}}
	if err := spool.End(candidate, spool.Keep("depot-0", "hold/depot-0", l)); err != nil {
		t.Fatal(err)
	}
	s.commit()
	if s.Run(time.Second); s.keep != year {
		t.Errorf("it is kept for %v", s.keep)
	}
	if got := DetailsOf(new(ValueOf("", l, true))); got.TTL != year || got.Deadline.UnixMilli() != 1000 || !slices.Equal(got.Counters, []string{"/n"}) {
		t.Errorf("its details are %+v", got)
	}
}

func TestAnAbsentSitesValueStaysForAWeekAfterFortyDays(t *testing.T) {
	for _, isAwaited := range []bool{false, true} {
		s := newSwarm(t, 1, 0)
		spool := s.depots[0].Begin(candidate.Number, false)
		if err := spool.End(candidate, spool.Keep("depot-0", "hold/depot-0", crdt.Lapsed{Doc: []byte(`{}`), Awaited: isAwaited})); err != nil {
			t.Fatal(err)
		}
		s.commit()
		if s.Run(time.Second); s.keep < DefaultKeepFor || s.keep >= 40*24*time.Hour+DefaultKeepFor != isAwaited {
			t.Errorf("awaited: %v. It is kept for %v", isAwaited, s.keep)
		}
	}
}

func TestEqualIncrementsOfDifferentChangesAreBothListed(t *testing.T) {
	l := crdt.Lapsed{Doc: []byte(`{"n":1}`), Change: clock.Dot{Writer: 1, Seq: 1}, Counters: []crdt.Path{"\x00n"}}
	first := ValueOf("k", l, true)
	l.Change.Seq++
	if second := ValueOf("k", l, true); first.Place() == second.Place() {
		t.Error("they have one place")
	}
}

func sampleSpool(t *testing.T) []byte {
	s := newSwarm(t, 2, 2)
	s.propose(2, s.depots[0])
	text, err := readAt(s.depots[0].disk, fileOf(candidate, hasWhole), 0, s.depots[0].dutyOf(candidate).index.size)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestGoldenSpoolAndRequests(t *testing.T) {
	var file golden.File
	spool := sampleSpool(t)
	file.Add(fileOf(candidate, hasWhole), spool)
	d := newSwarm(t, 1, 0).depots[0]
	size := int64(len(spool))
	for _, q := range []request{{id: candidate}, {candidate, 7, size, 0, spool[:9]}, {candidate, 7, size, 9, spool[9:]}} {
		file.Add("request", q.encode())
		file.Add("answer", d.Answer(q.encode()))
	}
	file.Check(t, "spool")
}

// Two releases may spell the spool of one fold differently, and an index that has been read fits only one.
func TestAFoldLeavesAloneTheSpoolThatWasSentFirst(t *testing.T) {
	sent, d := sampleSpool(t), newSwarm(t, 1, 0).depots[0]
	d.Answer((&request{candidate, 7, int64(len(sent)), 0, sent}).encode())
	x, err := readIndex(d.folder.disk, fileOf(candidate, hasWhole))
	if err != nil {
		t.Fatal(err)
	}
	own := &Spool{folder: d.folder, whole: true, buffers: map[string]*buffer{}}
	if err := own.End(candidate, own.Keep("a", "hold", crdt.Lapsed{Doc: []byte("{}")})); err != nil {
		t.Fatal(err)
	}
	if err := x.verify(d.folder.disk); err != nil {
		t.Error(err)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add((&request{id: candidate}).encode())
	f.Add((&request{id: candidate, size: 10, chunk: []byte("\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00")}).encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		s := newSwarm(t, 1, 0)
		s.depots[0].Answer(message)
		s.Run(100 * time.Millisecond)
	})
}

func FuzzSpool(f *testing.F) {
	f.Add(append([]byte{version, 0}, encodeIndex([]block{{owner: "a", size: 1}})...))
	f.Fuzz(func(_ *testing.T, text []byte) {
		disk := memfs.New(1)
		disk.Replace("spool", text)
		if x, err := readIndex(disk, "spool"); err == nil {
			for _, k := range x.blocks {
				_, _ = x.valuesIn(disk, k) // it must only not panic
			}
		}
	})
}

// withHarmedSpool has a lone depot commit an epoch, once with a byte of its spool's first block harmed, and once with one of its index.
func withHarmedSpool(t *testing.T, harm func(d *depot, name string, at int) error, then func(*swarm)) {
	for _, inIndex := range []bool{false, true} {
		s := newSwarm(t, 1, 5000)
		d, name := s.depots[0], fileOf(candidate, hasWhole)
		s.propose(1, d)
		at, err := vfs.SizeOf(d.disk, name)
		if !inIndex {
			at = 3
		}
		d.cutPower()
		if err := errors.Join(err, harm(d, name, int(at)-1)); err != nil {
			t.Fatal(err)
		}
		d.start()
		s.commit()
		s.Run(time.Minute)
		then(s)
	}
}

func TestASpoolThatCannotBeReadIsKeptAndReadAgain(t *testing.T) {
	withHarmedSpool(t, func(d *depot, name string, at int) error { return d.disk.SpoilSector(name, at) }, func(s *swarm) {
		s.depots[0].disk.HealSectors()
		if repeats := s.finish(); repeats > 0 {
			t.Errorf("%d values were added twice", repeats)
		}
	})
}

func TestAnotherCustodianSoonTakesOverFromOneThatCannotReadItsSpool(t *testing.T) {
	s := newSwarm(t, 6, 100)
	order := s.ranked()
	s.propose(disks, order[:4]...)
	s.Run(5 * time.Second)
	if err := order[0].disk.SpoilSector(fileOf(candidate, hasWhole), 1); err != nil {
		t.Fatal(err)
	}
	began := s.Now()
	if s.finish(); s.Now().Sub(began) > time.Minute {
		t.Errorf("it took %v", s.Now().Sub(began))
	}
}

func TestNoNodeTakesAListForWholeWhileItsValuesAreOnlyInSpools(t *testing.T) {
	s := newSwarm(t, 30, 20)
	order := s.ranked()
	s.propose(disks, order...)
	s.Run(5 * time.Second)
	silent := order[25].machine.Name
	order[25].machine.Pause()
	s.commit()
	isListed := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(s.listed)), func(key string) bool { return strings.HasSuffix(key, "/"+silent) })
	}
	s.await("every list is known to be whole", func() bool {
		whole := true
		for _, d := range []*depot{order[0], order[3], order[20]} { // the leader, another custodian, and neither
			for _, owner := range []string{silent, anybody} {
				owners, sure := d.Unlisted(owner, candidate.Number)
				if sure && !slices.Contains(owners, silent) && !isListed() {
					t.Fatalf("asked about %q, %s finds only %q unlisted", owner, d.machine.Name, owners)
				}
				whole = whole && sure && len(owners) == 0
			}
		}
		return whole
	})
}

func TestALoneDepotWhoseSpoolIsDamagedSaysThatItsListIsShort(t *testing.T) {
	withHarmedSpool(t, func(d *depot, name string, at int) error { return d.disk.FlipBit(name, 8*uint64(at)) }, func(s *swarm) {
		if len(s.shortLists) != 1 {
			t.Errorf("%d values are listed, and the lists of %q are said to be short", len(s.listed), s.shortLists)
		}
	})
}
