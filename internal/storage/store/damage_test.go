package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

const blockBytes = 4096

func noteKey(i int) string { return fmt.Sprintf("note/%04d", i) }

// noteText does not compress, so a test can find it in a file.
func noteText(i int) string {
	dice := rand.NewPCG(uint64(i), 1)
	return fmt.Sprintf("%x%x%x%x", dice.Uint64(), dice.Uint64(), dice.Uint64(), dice.Uint64())
}

func notePut(i int) []api.Edit {
	return []api.Edit{{Op: api.Put, Key: noteKey(i), Doc: fmt.Appendf(nil, `{"text":%q}`, noteText(i))}}
}

func (d *depot) putNote(i int) error {
	_, err := d.Write(notePut(i), noteKey(i))
	return err
}

func (d *depot) putNotes(from, to int) {
	d.t.Helper()
	for i := from; i < to; i++ {
		noError(d.t, d.putNote(i))
	}
}

// notes sorts the first n by what a read makes of them.
func (d *depot) notes(n int) (shown, withheld, absent []int) {
	d.t.Helper()
	v, err := d.RawView()
	noError(d.t, err)
	defer v.Close()
	for i := range n {
		switch doc, err := v.Get(noteKey(i)); {
		case errors.Is(err, vfs.ErrDamaged):
			withheld = append(withheld, i)
		case err != nil:
			d.t.Fatal(err)
		case strings.Contains(string(doc.Doc), noteText(i)):
			shown = append(shown, i)
		default:
			absent = append(absent, i)
		}
	}
	return shown, withheld, absent
}

func (d *depot) wantAllNotes(n int) {
	d.t.Helper()
	if shown, _, _ := d.notes(n); len(shown) != n {
		d.t.Fatalf("%d of %d writes show; losses %+v", len(shown), n, d.Repairs.Losses())
	}
}

func (d *depot) contents(name string) []byte {
	d.t.Helper()
	b, err := vfs.ReadAll(d.disk, name)
	noError(d.t, err)
	return b
}

// blockOf returns where the block starts that holds a note in a file.
func (d *depot) blockOf(name string, note int) int {
	d.t.Helper()
	at := bytes.Index(d.contents(name), []byte(noteText(note)))
	if at < 0 {
		d.t.Fatalf("%s does not hold note %d", name, note)
	}
	return at / blockBytes * blockBytes
}

func (d *depot) zeroBlockOf(name string, note int) {
	at := d.blockOf(name, note)
	noError(d.t, d.disk.Zero(name, at, at+blockBytes))
}

func (d *depot) onlyLoss() store.Loss {
	d.t.Helper()
	if len(d.Repairs.Losses()) != 1 {
		d.t.Fatalf("the losses are %+v", d.Repairs.Losses())
	}
	return d.Repairs.Losses()[0]
}

// busyDepot has made 60 writes, and has something in every kind of file. It has been killed.
func busyDepot(t *testing.T, writer clock.WriterID) *depot {
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.Writer = writer })
	noError(t, vfs.Save(d.disk, "vote", 1, []byte("a promise")))
	for round := range 3 {
		noError(t, d.Checkpoint(t.Context()))
		d.putNotes(20*round, 20*round+20)
		noError(t, d.hear(round+1))
	}
	noError(t, d.Sync())
	return d
}

func TestAnyHarmToOneFileIsNoticedAndCostsNoWrite(t *testing.T) {
	sound, stranger := busyDepot(t, 1000), busyDepot(t, 2000)
	files := sound.disk.Files()
	harms := map[string]func(disk *memfs.FS, file string, size int){
		"missing":    func(disk *memfs.FS, file string, _ int) { disk.Lose(file) },
		"emptied":    func(disk *memfs.FS, file string, _ int) { _ = disk.Truncate(file, 0) },
		"halved":     func(disk *memfs.FS, file string, size int) { _ = disk.Truncate(file, size/2) },
		"zeroed":     func(disk *memfs.FS, file string, size int) { _ = disk.Zero(file, size/3, size/3+blockBytes) },
		"unreadable": func(disk *memfs.FS, file string, size int) { _ = disk.SpoilSector(file, size/2) },
		"from another folder": func(disk *memfs.FS, file string, _ int) {
			// Nothing tells an overlay or a vote from another's that reaches as far, and neither need it.
			if b, err := vfs.ReadAll(stranger.disk, file); err == nil && partOf(file) != "overlay" && partOf(file) != "snapshot" && file != "vote" {
				disk.Replace(file, b)
			} else {
				disk.Lose(file)
			}
		},
	}
	for _, other := range files {
		harms["swapped with "+other] = func(disk *memfs.FS, file string, _ int) {
			a, b := sound.contents(file), sound.contents(other)
			if bytes.Equal(a, b) {
				disk.Lose(file)
				return
			}
			disk.Replace(file, b)
			disk.Replace(other, a)
		}
	}
	for how, harm := range harms {
		for _, file := range files {
			d := &depot{t: t, disk: sound.disk.Clone(), cfg: sound.cfg}
			d.cfg.FS, d.cfg.Name = d.disk, "oslo"
			harm(d.disk, file, len(sound.contents(file)))
			if _, err := inspect(t, d.disk); !errors.Is(err, vfs.ErrDamaged) {
				t.Errorf("%s %s: inspecting found %v", file, how, err)
			}
			d.open()
			_ = d.Repairs.Verify(t.Context()) // as its owner does soon after a start
			badSnapshot, badOverlay := d.Repairs.Damage()
			if file != "vote" && len(d.Health().Alarms) == 0 && !badOverlay {
				t.Errorf("%s %s: the node noticed nothing", file, how) // package compact tells of a bad vote
			}
			if badOverlay {
				noError(t, d.Repairs.DropDamage())
			}
			if badSnapshot {
				continue // only a peer can mend that
			}
			// With neither file of the log in its place, the node rightly doubts that it has seen their ends.
			mayDoubt := partOf(file) == "log" && partOf(strings.TrimPrefix(how, "swapped with ")) == "log"
			if shown, _, _ := d.notes(60); len(shown) != 60 || len(d.Repairs.Losses()) > 0 && !mayDoubt {
				t.Errorf("%s %s: %d writes show, and the losses are %+v", file, how, len(shown), d.Repairs.Losses())
			}
			noError(t, errors.Join(d.Resume(), d.Checkpoint(t.Context())))
			before := d.Clock()
			if d.putNotes(0, 60); !before.Includes(d.Clock()) {
				t.Errorf("%s %s: writes that were sent again took effect again", file, how)
			}
			if failed, err := inspect(t, d.disk); err != nil && !slices.Equal(failed, []string{"vote"}) {
				t.Errorf("%s %s: still damaged after the repair: %v", file, how, err)
			}
		}
	}
}

func TestTheScrubRenewsAFileThatGoesWhileTheNodeRuns(t *testing.T) {
	for _, part := range []string{"log/", ".mirror", "ledger/0000000000000002.a", "receipts/", "superblock.copy", "overlay/tables"} {
		d := busyDepot(t, 1000)
		d.disk.Lose(d.lastFile(part))
		noError(t, d.Repairs.Verify(t.Context()))
		if len(d.Health().Alarms) != 1 || !d.CheckpointDue() && part != "overlay/tables" { // which is renewed at once
			t.Fatalf("without %s the alarms are %q", part, d.Health().Alarms)
		}
		noError(t, d.Checkpoint(t.Context()))
		if _, err := inspect(t, d.disk); err != nil || d.CheckpointDue() {
			t.Errorf("after %s was renewed: %v", part, err)
		}
	}
}

func TestDamageThatCostsNothingIsNoticedToo(t *testing.T) {
	for how, harm := range map[string]func(*depot){
		"an empty list of tables is gone": func(d *depot) { d.disk.Lose("overlay/tables") },
		"a bit flips among the mirror's last witnesses": func(d *depot) {
			for n := range 20 {
				noError(t, errors.Join(d.hear(n+1), d.Sync()))
			}
			d.rot(".mirror", 8*uint64(len(d.contents(d.lastFile(".mirror")))-100))
		},
	} {
		d := newDepot(t, 1)
		noError(t, d.Checkpoint(t.Context()))
		harm(d)
		if d.open(); len(d.Health().Alarms) != 1 || len(d.Repairs.Losses()) > 0 {
			t.Errorf("%s: the alarms are %q, and the losses %+v", how, d.Health().Alarms, d.Repairs.Losses())
		}
		if d.open(); len(d.Health().Alarms) > 0 {
			t.Errorf("%s: the next start raises %q", how, d.Health().Alarms)
		}
	}
}

// Without the mirror, this loss would pass for a write that never finished.
func TestTheLastWriteSurvivesAPowerCutAndTheLossOfTheLogsEnd(t *testing.T) {
	for seed := range uint64(8) {
		d := newDepot(t, seed)
		d.putNotes(0, 3)
		d.disk.Crash()
		log := d.lastFile("log/")
		noError(t, d.disk.Truncate(log, bytes.Index(d.contents(log), []byte(noteText(2)))))
		d.open()
		if d.wantAllNotes(3); len(d.Health().Alarms) != 1 {
			t.Errorf("the alarms are %q", d.Health().Alarms)
		}
	}
}

func TestWritesAreSalvagedFromCopiesThatAreAllDamaged(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 400)
	noError(t, d.Checkpoint(t.Context()))
	d.putNotes(400, 600)
	for _, name := range []string{"ledger/0000000000000001.a", "ledger/0000000000000001.b", d.lastFile(".table")} {
		noError(t, d.disk.Zero(name, blockBytes, 2*blockBytes))
	}
	d.zeroBlockOf(d.lastFile("log/"), 450)
	d.zeroBlockOf(d.lastFile(".mirror"), 550)
	d.crash()
	if d.Repairs.Verify(t.Context()) == nil {
		t.Fatal("the table is sound")
	}
	noError(t, d.Repairs.DropDamage())
	if d.wantAllNotes(600); len(d.Repairs.Losses()) > 0 {
		t.Errorf("the losses are %+v", d.Repairs.Losses())
	}
}

// holedDepot has made 200 writes, and lost the block with note 100 from both files of the log.
// The peer has a copy of its folder from before that.
func holedDepot(t *testing.T) (d, peer *depot) {
	d = newDepot(t, 1)
	d.putNotes(0, 200)
	peer = &depot{t: t, disk: d.disk.Clone(), cfg: d.cfg}
	peer.cfg.FS, peer.cfg.Writer = peer.disk, 500
	peer.open()
	d.zeroBlockOf(d.lastFile("log/"), 100)
	d.zeroBlockOf(d.lastFile(".mirror"), 100)
	d.crash()
	noError(t, d.Resume())
	return d, peer
}

func TestAHoleCostsOnlyTheWritesThatLayInIt(t *testing.T) {
	d, _ := holedDepot(t)
	first := d.onlyLoss()
	d.crash()
	loss := d.onlyLoss()
	shown, withheld, absent := d.notes(200)
	const mostInABlock = 10
	if loss != first || loss.MaybeMore || loss.Releasable || !slices.Contains(absent, 100) || len(absent) > mostInABlock ||
		int(loss.Lost) != len(absent) || int(loss.Stranded) != len(withheld) || len(shown) != absent[0] {
		t.Fatalf("%d show, %d are withheld and %v are absent; the loss was %+v, and is %+v", len(shown), len(withheld), absent, first, loss)
	}
	v, err := d.View()
	noError(t, err)
	_, across := v.Scan(t.Context(), api.Query{Prefix: "note/", Limit: 1000})
	_, before := v.Scan(t.Context(), api.Query{Prefix: "note/00", Limit: 10})
	v.Close()
	if !errors.Is(across, vfs.ErrDamaged) || before != nil || !errors.Is(d.putNote(199), vfs.ErrDamaged) {
		t.Errorf("a scan of withheld documents got %v, and one of others %v", across, before)
	}
	// The hole took some idempotency keys too, so a write that has one could be a repeat.
	if err := d.putNote(200); api.CodeOf(err) != api.CodeKeysLost {
		t.Errorf("a write with an unknown key got %v", err)
	}
	_, err = d.Write(notePut(200), "")
	noError(t, err)

	noError(t, d.Repairs.Release(loss, true))
	noError(t, d.Sync())
	d.crash()
	if _, withheld, stillAbsent := d.notes(201); len(withheld) > 0 || !slices.Equal(stillAbsent, absent) {
		t.Fatalf("%v are withheld, and %v absent", withheld, stillAbsent)
	}
	if after := d.onlyLoss(); after.Lost != loss.Lost || after.Stranded > 0 || after.Round != loss.Round {
		t.Fatalf("the loss is now %+v", after)
	}
	noError(t, d.Repairs.Forget(d.onlyLoss()))
	if d.crash(); len(d.Repairs.Losses()) > 0 {
		t.Errorf("it came back as %+v", d.Repairs.Losses())
	}
}

func TestAPeerClosesAHoleAndNothingIsLost(t *testing.T) {
	d, peer := holedDepot(t)
	loss := d.onlyLoss()
	noError(t, d.Repairs.Release(loss, false)) // which must not fill it
	if d.onlyLoss() != loss {
		t.Fatalf("%+v became %+v", loss, d.onlyLoss())
	}
	runs, err := peer.Runs(t.Context(), []clock.Dot{{Writer: loss.Writer, Seq: loss.Held}})
	noError(t, errors.Join(err, d.Apply(runs)))
	if !d.onlyLoss().Releasable {
		t.Fatalf("the loss is %+v", d.onlyLoss())
	}
	noError(t, d.Repairs.Release(d.onlyLoss(), false))
	if d.wantAllNotes(200); d.onlyLoss().Lost+d.onlyLoss().Stranded > 0 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

// What members said of the first hole tells nothing of changes that have been sent since.
func TestNewDamageStartsANewRound(t *testing.T) {
	d, _ := holedDepot(t)
	first := d.onlyLoss()
	noError(t, errors.Join(d.Repairs.Release(first, true), d.Checkpoint(t.Context())))
	d.disk.Lose("overlay/tables")
	d.crash()
	if again := d.onlyLoss(); again.Round == first.Round || again.Lost != first.Lost || d.Repairs.Release(first, true) == nil {
		t.Errorf("%+v became %+v", first, again)
	}
}

func TestLosingBothFilesOfTheLogIsCountedIfTheNodeHadStoppedCleanly(t *testing.T) {
	for _, clean := range []bool{true, false} {
		d := newDepot(t, 1)
		d.putNotes(0, 5)
		noError(t, d.Checkpoint(t.Context()))
		d.putNotes(5, 12)
		want := store.Loss{MaybeMore: true}
		if clean {
			noError(t, d.Close())
			want = store.Loss{Lost: 7}
		}
		d.disk.Lose(d.lastFile("log/"))
		d.disk.Lose(d.lastFile(".mirror"))
		for range 2 {
			d.crash()
			if loss := d.onlyLoss(); loss.Lost != want.Lost || loss.MaybeMore != want.MaybeMore {
				t.Fatalf("stopped cleanly: %t; the loss is %+v", clean, loss)
			}
		}
	}
}

// No write follows the last one, to show by a gap that it is gone.
func TestTheLastWritesAreCountedIfAnythingSoundFollowsThem(t *testing.T) {
	followers := map[string]func(*depot){
		"a sync":              func(d *depot) { noError(t, d.Sync()) },
		"the end of a repair": func(d *depot) { noError(t, d.Resume()) },
	}
	for name, follow := range followers {
		d := newDepot(t, 1)
		d.putNotes(0, 3)
		noError(t, d.Sync())
		files := []string{d.lastFile("log/"), d.lastFile(".mirror")}
		written := func(name string) int { return len(bytes.TrimRight(d.contents(name), "\xff")) }
		from := []int{written(files[0]), written(files[1])}
		d.putNotes(3, 5)
		to := []int{written(files[0]), written(files[1])}
		follow(d)
		for i, file := range files {
			noError(t, d.disk.Zero(file, from[i], to[i]))
		}
		d.crash()
		if loss := d.onlyLoss(); loss.Lost != 2 || loss.MaybeMore {
			t.Errorf("after %s the loss is %+v", name, loss)
		}
	}
}

func TestAWritersIntroductionIsNoLostWrite(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 3)
	noError(t, d.Close())
	d.disk.Lose(d.lastFile("log/"))
	d.disk.Lose(d.lastFile(".mirror"))
	if d.open(); d.onlyLoss().Lost != 3 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

func TestTheFirstSaveOfTheSuperblockMayBeCutShortTwice(t *testing.T) {
	sound := newDepot(t, 1)
	joiner := &depot{t: t, disk: sound.disk.Clone(), cfg: sound.cfg}
	first := joiner.disk
	for _, name := range first.Files() {
		if partOf(name) != "snapshot" { // which it would fetch
			first.Lose(name)
		}
	}
	joiner.cfg.FS = first
	joiner.open()
	id, _ := sound.Epoch()
	snap, err := joiner.Shelf().Open(id)
	noError(t, err)
	noError(t, joiner.Adopt(snap))
	first.Lose("superblock.copy")
	for n, reached := 1, true; reached; n++ {
		d := &depot{t: t, disk: first.Clone(), cfg: sound.cfg}
		d.cfg.FS = d.disk
		d.disk.FailFrom(n)
		_, _ = store.Open(t.Context(), d.cfg)
		reached = d.disk.Failed()
		if d.crash(); len(d.Health().Alarms) > 0 {
			t.Fatalf("after a start that failed at step %d: %q", n, d.Health().Alarms)
		}
	}
}

func TestAWriteWhoseReceiptIsLostDoesNotLandAgain(t *testing.T) {
	now := time.Unix(1, 0)
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.Now = func() time.Time { return now } })
	sent := map[string][]api.Edit{
		"put":       {{Op: api.Put, Key: "a", Doc: []byte(`{"v":1}`)}},
		"patch":     {{Op: api.Patch, Key: "b", Doc: []byte(`{"v":1}`)}},
		"increment": {{Op: api.Increment, Key: "c", Doc: []byte(`{"n":1}`)}},
		"delete":    {{Op: api.Delete, Key: "d"}},
	}
	for key, edits := range sent {
		_, err := d.Write(edits, key)
		noError(t, err)
	}
	noError(t, d.Checkpoint(t.Context()))
	d.disk.Lose(d.lastFile("receipts/"))
	d.disk.Lose(d.lastFile("receipts/"))
	for range 2 { // the second start finds no damage
		d.crash()
		before := d.Clock()
		now = now.Add(receipt.Lifetime)
		for key, edits := range sent {
			if _, err := d.Write(edits, key); api.CodeOf(err) != api.CodeKeysLost || !before.Includes(d.Clock()) {
				t.Errorf("a %s that was sent again got %v", key, err)
			}
		}
		_, err := d.Write(notePut(0), "")
		noError(t, err)
	}
	now = now.Add(time.Second)
	d.putNotes(1, 2)
}

func TestARunningNodeThatLosesItsOwnWritesTakesANewWriter(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 5)
	noError(t, d.Checkpoint(t.Context()))
	d.putNotes(5, 8)
	d.disk.Lose("ledger/0000000000000001.a")
	d.disk.Lose("ledger/0000000000000001.b")
	d.rot(".table", 20)
	old := d.Writer()
	if d.Repairs.Verify(t.Context()) == nil {
		t.Fatal("the table is sound")
	}
	noError(t, errors.Join(d.Repairs.DropDamage(), d.Resume()))
	d.putNotes(8, 9)
	if shown, withheld, _ := d.notes(9); d.Writer() == old || !slices.Equal(shown, []int{8}) || !slices.Equal(withheld, []int{5, 6, 7}) {
		t.Fatalf("%v show and %v are withheld", shown, withheld)
	}
	d.crash()
	noError(t, d.Repairs.Release(d.onlyLoss(), true))
	if shown, _, _ := d.notes(9); !slices.Equal(shown, []int{5, 6, 7, 8}) {
		t.Errorf("%v show", shown)
	}
}

func TestALostWriteIsNotAcknowledgedAgain(t *testing.T) {
	d := newDepot(t, 1)
	errand := store.Errand{IdempotencyKey: "errand", Verb: "retry", ID: "value"}
	recall := func() error {
		_, err := d.RecallErrand(t.Context(), errand)
		return err
	}
	_, err := d.RetryKept(t.Context(), store.KeptRetry{Errand: errand, Key: noteKey(100), Value: crdt.Kept{Doc: notePut(100)[0].Doc}})
	noError(t, errors.Join(err, recall()))
	d.putNotes(0, 5)
	noError(t, d.Checkpoint(t.Context()))
	d.putNotes(5, 8)
	for _, name := range []string{"ledger/0000000000000001.a", "ledger/0000000000000001.b", d.lastFile(".table")} {
		d.disk.Lose(name)
	}
	for _, step := range []func() error{
		func() error { return d.Resume() },
		func() error { return d.Repairs.Release(d.onlyLoss(), true) },
		func() error { return d.Repairs.Forget(d.onlyLoss()) },
		func() error { return nil },
	} {
		d.crash()
		noError(t, step())
		if api.CodeOf(d.putNote(4)) != api.CodeKeysLost {
			t.Fatalf("with the losses %+v, a repeat got %v", d.Repairs.Losses(), d.putNote(4))
		}
		if err := recall(); api.CodeOf(err) != api.CodeKeysLost {
			t.Fatalf("with the losses %+v, an errand is recalled with %v", d.Repairs.Losses(), err)
		}
		noError(t, d.Sync())
	}
	d.putNotes(5, 9)
}

// A checkpoint that is cut short leaves the last writes in the overlay, and the log as their only other copy.
func TestWritesThatOnlyTheOverlayStillHasAreCountedIfThatGoesToo(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 3)
	files := []string{d.lastFile("log/"), d.lastFile(".mirror")}
	written := func(name string) int { return len(bytes.TrimRight(d.contents(name), "\xff")) }
	from := []int{written(files[0]), written(files[1])}
	d.putNotes(3, 5)
	to := []int{written(files[0]), written(files[1])}
	noError(t, d.Sync())
	before := d.disk.Clone()
	noError(t, d.Checkpoint(t.Context()))
	for _, name := range d.disk.Files() {
		if partOf(name) == "overlay" {
			before.Replace(name, d.contents(name))
		}
	}
	d.disk, d.cfg.FS = before, before
	for i, file := range files {
		noError(t, d.disk.Zero(file, from[i], to[i]))
	}
	d.open()
	d.wantAllNotes(5)
	d.disk.Lose("overlay/tables")
	if d.crash(); d.onlyLoss().Lost != 2 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

func TestALentSuperblockKeepsEveryWrite(t *testing.T) {
	d, lender := busyDepot(t, 1000), newDepot(t, 2, func(cfg *store.Config) { cfg.Name = "bergen" })
	d.disk.Lose("superblock.copy")
	d.disk.Replace("superblock", lender.contents("superblock"))
	d.disk.Lose("overlay/tables")
	for _, name := range lender.disk.Files() {
		if partOf(name) == "snapshot" { // which it would fetch
			d.disk.Replace(name, lender.contents(name))
		}
	}
	for n := 1; ; n++ {
		trial := &depot{t: t, disk: d.disk.Clone(), cfg: d.cfg}
		trial.cfg.FS = trial.disk
		trial.disk.FailFrom(n)
		_, _ = store.Open(t.Context(), trial.cfg)
		reached := trial.disk.Failed()
		trial.crash()
		if trial.wantAllNotes(60); !reached {
			return
		}
	}
}

func TestOneLargeSpanMayNotTakeTheClientsShareOfADisk(t *testing.T) {
	d := newDepot(t, 1)
	d.disk.SetCapacity(d.disk.Used() + 1<<20)
	noError(t, errors.Join(d.RoomFor(1<<10), d.RoomForPeers()))
	if err := d.RoomFor(1 << 19); !errors.Is(err, store.ErrBusy) || d.RoomForPeers() == nil {
		t.Errorf("a span that would fill the disk got %v, and the alarm is %v", err, d.RoomForPeers())
	}
}
