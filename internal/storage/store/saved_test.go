//go:build unix

package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// saver is a store whose replay has little memory, beside one that has plenty and so never saves it.
type saver struct {
	*booker
	disk  *memfs.FS
	plain *booker
	// rest is the racing claims that neither has had yet, and late those of a region that was away.
	rest, late []crdt.Span
}

func newSaver(t *testing.T, claims int) *saver {
	const bays, leftMs = 40, 1.7e12
	all, now := newRacers(t, 1, 60, bays, leftMs+60_000, dayMs).race(200+claims), time.UnixMilli(leftMs+3.6e6)
	s := &saver{disk: memfs.New(1), plain: newBooker(t, 1, &now), rest: asHeard(all[200:], 30), late: newRacers(t, 2, 20, bays, leftMs, dayMs).race(300)}
	s.booker = bookerOn(t, s.disk, 1, &now)
	s.cfg.Snapshot.ReplayBytes = 64 << 10
	s.restart()
	s.take(all[:200])
	s.compact()
	s.plain.compact()
	t.Cleanup(func() { noError(t, errors.Join(s.Close(), s.plain.Close())) })
	return s
}

func (s *saver) take(spans []crdt.Span) {
	s.stream(spans)
	s.plain.stream(spans)
}

func (s *saver) goOn(claims int) {
	s.take(s.rest[:claims])
	s.rest = s.rest[claims:]
}

// crashed returns another store, on the disk as a power cut would leave it.
func (s *saver) crashed(harm func(*memfs.FS)) *booker {
	disk, other := s.disk.Clone(), *s.booker
	disk.Crash()
	harm(disk)
	other.cfg.FS, other.cfg.Writer = disk, s.cfg.Writer+100
	var err error
	other.Store, err = store.Open(s.b.Context(), other.cfg)
	s.check(err)
	return &other
}

func savedFiles(disk *memfs.FS) []string {
	return slices.DeleteFunc(disk.Files(), func(name string) bool { return !strings.HasPrefix(name, "claims/") })
}

func TestARestartJudgesOnlyWhatCameSinceTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	const claims, since = 3000, 100
	s := newSaver(t, 2*claims)
	for round, restart := range []func(){s.restart, func() { s.booker, s.disk = s.crashed(func(*memfs.FS) {}), nil }} {
		s.goOn(claims - since)
		s.settle()
		s.goOn(since)
		noError(t, s.Sync())
		if restart(); s.digest() != s.plain.digest() || s.Undecided() != s.plain.Undecided() || s.Plays() > claims/2 {
			t.Errorf("restart %d made %d verdicts for %d claims, or other documents", round, s.Plays(), s.Undecided())
		}
	}
	s.take(s.late)
	if s.digest() != s.plain.digest() {
		t.Error("late rivals left other documents")
	}
}

func TestAFoldGoesOnFromASaveThatItsCutIncludes(t *testing.T) {
	t.Parallel()
	s := newSaver(t, 4000)
	defer s.Pin()()
	defer s.plain.Pin()()
	s.goOn(2000)
	var operations []int
	for _, step := range []func(){func() {}, func() { noError(t, s.Checkpoint(t.Context())) }} {
		step()
		s.goOn(100)
		cut := s.Clock()
		s.goOn(700)
		step() // which the cut lacks
		before := s.disk.Ops()
		if got, want := s.fold(cut, 0), s.plain.fold(cut, 0); got != want {
			t.Errorf("it folded %s; want %s", got, want)
		}
		operations = append(operations, s.disk.Ops()-before)
	}
	if 2*operations[1] > operations[0] {
		t.Errorf("the fold took %d operations of the disk afresh, and %d from a save", operations[0], operations[1])
	}
	s.goOn(len(s.rest))
	s.compact()
	if noError(t, s.Checkpoint(t.Context())); len(savedFiles(s.disk)) > 0 {
		t.Errorf("an epoch has decided everything, and %v are left", savedFiles(s.disk))
	}
}

// agrees lets the store fail once, if it finds a scratch file bad in the midst of a judgement.
func (s *saver) agrees(t *testing.T, d *booker, when string) {
	defer d.Close()
	d.stream(s.late)
	v, err := d.View()
	if err == nil {
		v.Close()
	} else if !errors.Is(err, spill.ErrLost) {
		t.Fatalf("%s: %v", when, err)
	}
	if d.digest() != s.plain.digest() {
		t.Errorf("%s, it has other documents", when)
	}
}

func TestDamageToASaveCostsOnlyTime(t *testing.T) {
	t.Parallel()
	s := newSaver(t, 600)
	s.goOn(600)
	s.settle()
	s.plain.stream(s.late)
	names := savedFiles(s.disk)
	if !slices.Contains(names, "claims/saved") {
		t.Fatalf("it has only %v", names)
	}
	for _, name := range []string{names[0], names[len(names)/2], names[len(names)-2], "claims/saved"} {
		for how, harm := range map[string]func(*memfs.FS){
			"lost":    func(disk *memfs.FS) { disk.Lose(name) },
			"cut":     func(disk *memfs.FS) { _ = disk.Truncate(name, 600) },
			"zeroed":  func(disk *memfs.FS) { _ = disk.Zero(name, 100, 4000) },
			"flipped": func(disk *memfs.FS) { _ = disk.FlipBit(name, 801) },
			"refused": func(disk *memfs.FS) { _ = disk.SpoilSector(name, 0) },
		} {
			s.agrees(t, s.crashed(harm), "with "+name+" "+how)
		}
	}
}

func TestAPowerCutAtAnyStepOfASaveCostsOnlyTime(t *testing.T) {
	t.Parallel()
	s := newSaver(t, 500)
	s.goOn(400)
	s.settle()
	s.goOn(100)
	noError(t, s.Sync())
	s.plain.stream(s.late)
	for step, wasCut := 1, true; wasCut; step += 1 + step/20 {
		var disk *memfs.FS
		d := s.crashed(func(copied *memfs.FS) { disk = copied })
		d.digest()
		disk.FailFrom(step)
		_ = d.Checkpoint(t.Context()) // it fails
		wasCut = disk.Failed()
		s.agrees(t, (&saver{booker: d, disk: disk}).crashed((*memfs.FS).Heal), "after a cut")
	}
}

// The clock may pass over a change that damage has taken, so it does not show that a save has no more than the overlay.
func TestASaveDoesNotOutlastTheChangesThatItJudged(t *testing.T) {
	t.Parallel()
	s := newSaver(t, 500)
	s.goOn(500)
	s.settle()
	d := s.crashed(func(disk *memfs.FS) {
		for _, name := range disk.Files() {
			if strings.HasSuffix(name, ".table") {
				disk.Lose(name)
			}
		}
	})
	defer d.Close()
	if noError(t, s.Repairs.DropOthers(t.Context())); slices.Contains(savedFiles(s.disk), "claims/saved") {
		t.Error("it outlasted a repair")
	}
	if left := savedFiles(d.cfg.FS.(*memfs.FS)); len(left) > 0 {
		t.Errorf("%v outlasted a start that found damage", left)
	}
}

// A node that takes its fold for slow fetches the epoch as well.
func TestAFoldOfClaimsAmongFewKeysMakesSteadyHeadway(t *testing.T) {
	t.Parallel()
	s := newSaver(t, 4000)
	s.goOn(4000)
	var h *snapshot.Headway
	var shares []float64
	s.cfg.Sleep = func(time.Duration) { shares = append(shares, h.Share()); h.Hold(false) }
	s.cfg.FS = watchedDisk{s.disk, func() {
		if h != nil {
			shares = append(shares, h.Share())
		}
	}}
	s.restart()
	parent, m := s.Epoch()
	f := s.NewFolding(parent, epoch.Plan{Cut: s.Clock(), Voters: m.Voters})
	defer f.Close()
	h = f.Follow()
	h.Hold(true)
	_, err := f.Fold(t.Context(), nil)
	noError(t, err)
	if tenths := slices.CompactFunc(slices.Clone(shares), func(a, b float64) bool { return int(10*a) == int(10*b) }); !slices.IsSorted(shares) || len(tenths) < 6 || tenths[0] > 0.1 {
		t.Errorf("its headway was %.2f", tenths)
	}
}

// watchedDisk tells of each file that is made.
type watchedDisk struct {
	vfs.FS
	tell func()
}

func (d watchedDisk) Create(name string) (vfs.File, error) {
	d.tell()
	return d.FS.Create(name)
}
