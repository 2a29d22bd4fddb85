package sim

import (
	"context"
	"errors"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// This file damages one disk, and works out what that may cost. It goes by the faults
// that it injected and by where it saw the depot put each write. What the depot says
// excuses nothing: an alarm is something that it owes, on top of keeping the data.

// damage is a disk's record of those things.
type damage struct {
	// wounds are the damaged parts of each file, until the depot deletes or replaces it.
	wounds map[string][]wound
	// written and synced are the lengths of each file that the depot has made, and
	// lastSyncFrom is where the bytes of its latest fsync began.
	written, synced, lastSyncFrom map[string]int
	// writes is every write that has reached the disk, and storing the one that is on its way.
	writes  []*storedWrite
	storing *storedWrite
	// applied covers the writes that have been seen in the overlay since the log was last read.
	applied clock.Vector
	// gaveUp says, of each disputed write that the disk has held, whether that was as a hole.
	gaveUp map[*write]bool

	// listing is the writes that were acknowledged when the save of a superblock began.
	listing []*storedWrite

	overlayWounded, logWounded bool
	// changesWounded means that damage has reached a file whose documents or changes no other file here has.
	changesWounded bool
	// receiptsGone means that both copies of some file of receipts are damaged.
	receiptsGone bool
	// holed means that both copies of some file of the depot's own writes are damaged.
	holed bool
	// alarmed means that the depot has spoken of damage. endWounded means that it need not
	// have: a log's last fsync is damaged, which can look like a torn tail.
	alarmed, endWounded bool
}

// wound is a file's bytes from one offset up to another.
type wound struct{ from, to int }

var wholeFile = wound{0, math.MaxInt}

func (w wound) overlaps(o wound) bool { return w.from < o.to && o.from < w.to }

// storedWrite is what damage has to do with one write.
type storedWrite struct {
	*write
	acked bool
	// listed means that a superblock has been saved since then, which must tell of it.
	listed bool
	// places has, for each file of the log, the bytes that the write's fsync covered.
	places map[string]wound
	// goneFromLog means that a start found all those places damaged, and passesForTorn that
	// nothing is left to show it: see [damage.leavesNoTrace]. goneFromOwnLog means that both copies
	// of a file of the own-writes log were damaged while it may have held the write.
	goneFromLog, passesForTorn, goneFromOwnLog bool
	// uncountable means that no sound fsync follows it in either file of the log.
	uncountable bool
	// followsHole means that the log had lost an earlier write by then, and this one had yet to reach the overlay.
	followsHole bool
}

func newDamage() damage {
	return damage{wounds: map[string][]wound{}, written: map[string]int{}, synced: map[string]int{}, lastSyncFrom: map[string]int{}, gaveUp: map[*write]bool{}}
}

// mayBeLost reports that damage has reached every copy that the write should have had.
func (k *damage) mayBeLost(w *storedWrite) bool {
	return w.goneFromLog || w.goneFromOwnLog && (k.overlayWounded || w.followsHole)
}

func (k *damage) noteCreate(name string) {
	k.noteRemove(name)
	k.written[name] = 0
	if inLog(name) { // a write that was being logged again has failed
		k.storing = nil
	}
}

// noteSuperblockBegun hears that the depot has made up a superblock. That cannot
// tell of a write which a start has already found to be gone.
func (k *damage) noteSuperblockBegun() {
	k.listing = slices.DeleteFunc(slices.Clone(k.writes), func(w *storedWrite) bool { return !w.acked || w.listed || w.goneFromLog })
}

// noteSuperblockSaved hears that both copies are durable.
func (k *damage) noteSuperblockSaved() {
	for _, w := range k.listing {
		w.listed = true
	}
}

// leavesNoTrace reports that the loss of a write with the ends of the log's files may go unnoticed. Nothing can vouch for
// the very last write, until a superblock does.
func (k *damage) leavesNoTrace(w *storedWrite) bool {
	isLast := true
	for name, place := range w.places {
		isLast = isLast && !slices.ContainsFunc(k.writes, func(later *storedWrite) bool { return later.acked && later.places[name].from > place.from })
	}
	return !w.listed && isLast
}

// noteLoggedAgain hears that a refused write is on its way to a new segment.
func (k *damage) noteLoggedAgain(last clock.Dot) {
	if i := slices.IndexFunc(k.writes, func(w *storedWrite) bool { return w.last() == last }); i >= 0 {
		k.storing = k.writes[i]
		k.storing.places = map[string]wound{}
	}
}

func (k *damage) noteWrite(name string, bytes int) {
	k.written[name] += bytes
	// Bytes after the write's own fsync are no part of it.
	if w := k.storing; w != nil && inLog(name) {
		if place, seen := w.places[name]; !seen || place.from == k.synced[name] {
			w.places[name] = wound{k.synced[name], k.written[name]}
		}
	}
}

func (k *damage) noteSync(name string) {
	const markerBytes = 23 // an fsync of just a sync marker still needs the one before it
	if k.written[name] > k.synced[name]+markerBytes {
		k.lastSyncFrom[name] = k.synced[name]
	}
	k.synced[name] = k.written[name]
}

// noteRemove forgets a file that the depot no longer needs.
func (k *damage) noteRemove(name string) {
	delete(k.wounds, name)
	delete(k.written, name)
	delete(k.synced, name)
	delete(k.lastSyncFrom, name)
	if !inLog(name) {
		return
	}
	for _, w := range k.writes {
		if _, there := w.places[name]; there {
			w.places = nil
		}
	}
}

func inLog(name string) bool { return strings.HasPrefix(name, "log/") || path.Ext(name) == ".mirror" }

// otherCopy names the file that holds the same writes or receipts, if there is one.
func otherCopy(name string) string {
	stem := strings.TrimSuffix(name, path.Ext(name))
	switch {
	case strings.HasPrefix(name, "aside") && path.Ext(name) == "":
		return name + ".mirror"
	case strings.HasPrefix(name, "aside"):
		return stem
	case path.Ext(name) == ".a":
		return stem + ".b"
	case path.Ext(name) == ".b":
		return stem + ".a"
	case path.Ext(name) == ".mirror":
		return "log/" + path.Base(stem)
	case inLog(name):
		return "ledger/" + path.Base(name) + ".mirror"
	}
	return ""
}

// wound records damage that has just been done.
func (s *swarm) wound(d *depot, name string, w wound, how string) {
	k := d.disk
	s.tracef("%s: %s %s", d.Name, name, how)
	s.marks[damageMark(how)]++
	s.harm.rotting, k.rotten = k, true
	k.wounds[name] = append(k.wounds[name], w)
	s.harm.superblockWounded = s.harm.superblockWounded || strings.HasPrefix(name, "superblock")
	k.overlayWounded = k.overlayWounded || strings.HasPrefix(name, "overlay")
	k.logWounded = k.logWounded || inLog(name)
	k.changesWounded = k.changesWounded || k.overlayWounded || strings.HasPrefix(name, "snapshots") || strings.HasPrefix(name, "log/")
	if strings.HasPrefix(name, "aside") || strings.HasPrefix(name, "lapsed") {
		k.asideWounded = true
		s.noteForfeits()
		return
	}
	if len(k.wounds[otherCopy(name)]) == 0 {
		return
	}
	if strings.HasPrefix(name, "receipts") {
		k.receiptsGone = true
		return
	}
	k.holed = true
	if inLog(name) {
		return
	}
	for _, stored := range k.writes {
		stored.goneFromOwnLog = true
		released := k.applied.Covers(stored.last())
		stored.followsHole = stored.followsHole || !released && slices.ContainsFunc(k.writes, func(earlier *storedWrite) bool {
			return earlier.goneFromLog && earlier.writer == stored.writer && earlier.to < stored.to
		})
	}
}

// assessLog runs before each start, which is when the log is read.
func (k *damage) assessLog() {
	k.applied = nil
	maps.Copy(k.written, k.synced) // a start syncs the old files, but that adds no record to them
	endWounded := func(name string) bool {
		return slices.ContainsFunc(k.wounds[name], func(w wound) bool { return w != wholeFile && w.to > k.lastSyncFrom[name] })
	}
	for name := range k.wounds {
		k.endWounded = k.endWounded || inLog(name) && endWounded(name)
	}
	for _, w := range k.writes {
		wounded, atEnd, whole := 0, 0, 0
		for name, place := range w.places {
			if !slices.ContainsFunc(k.wounds[name], place.overlaps) {
				continue
			}
			wounded++
			if endWounded(name) {
				atEnd++
			} else if slices.Contains(k.wounds[name], wholeFile) {
				whole++
			}
		}
		// An acknowledged write is owed two copies. One that was refused may have just the first.
		if wounded >= 2 || wounded == 1 && !w.acked {
			w.goneFromLog = true
			w.passesForTorn = atEnd > 0 && atEnd+whole == wounded && k.leavesNoTrace(w)
			w.mayRepeat = w.mayRepeat || w.passesForTorn
			w.uncountable = atEnd+whole == wounded && !w.listed
		}
	}
}

// The ways in which a file is damaged.
const (
	flipped    = "has a bit flipped"
	zeroed     = "has a block of zeros"
	unreadable = "has an unreadable sector"
	truncated  = "is cut short"
	vanished   = "vanishes"
	swapped    = "changes places with another"
	foreign    = "is replaced by another depot's"
)

var damageKinds = []string{flipped, zeroed, unreadable, truncated, vanished, swapped, foreign}

func damageMark(how string) string { return "fault: a file " + how }

// damageDisk harms a file, and often the other copy of it too.
func (s *swarm) damageDisk(d *depot) {
	d = s.victim(d)
	files := d.disk.filesIn(pick(s, append(areas, "overlay", "snapshots", "log", "ledger")...))
	if len(files) == 0 || !s.spareCopy(d) {
		return
	}
	name := pick(s, files...)
	s.damageFile(d, name, pick(s, append(damageKinds, flipped, flipped, zeroed)...))
	if other := otherCopy(name); other != "" && s.oneIn(2) {
		s.damageFile(d, other, pick(s, damageKinds...))
		if tables := d.disk.filesIn("overlay"); !inLog(name) && len(tables) > 0 {
			s.damageFile(d, pick(s, tables...), flipped)
		}
	}
	if s.oneIn(3) {
		s.crash(d)
	}
}

// victim returns the depot whose disk is to be damaged. A history has only one.
func (s *swarm) victim(d *depot) *depot {
	if s.harm.rotting == nil {
		return d
	}
	return s.depots[slices.IndexFunc(s.depots, func(d *depot) bool { return d.disk == s.harm.rotting })]
}

// burstApart cuts a depot off, perhaps with one other, and has it make some writes. Then it calls strike with those.
func (s *swarm) burstApart(d *depot, strike func(apart []*depot)) {
	apart := []*depot{d, pick(s, s.others(d)...)}[:1+s.rng.IntN(2)]
	s.partitionFor(time.Second+s.spell(), apart...)
	for range 3 {
		s.after(s.between(0, 300*time.Millisecond), func() { d.serve(d.edit) })
	}
	s.after(400*time.Millisecond, func() {
		d.serve(d.edit)
		if s.victim(d) == d && s.spareCopy(d) {
			strike(apart)
		}
	})
}

// punchHole takes a recent write from both files of the log, which chance seldom would.
func (s *swarm) punchHole(d *depot) {
	d = s.victim(d)
	s.burstApart(d, func(apart []*depot) {
		if writes := d.disk.writes; len(writes) > 0 {
			s.crash(d)
			s.erase(d, pick(s, writes[max(0, len(writes)-5):]...), true)
			if len(apart) > 1 && s.harm.absent == nil && s.oneIn(2) { // it may have the only copy
				s.harm.absent = apart[1]
				apart[1].stop(false, time.Hour)
			}
		}
	})
}

// erase zeroes all that a write's fsync covered in the log's main file, and perhaps in its mirror.
func (s *swarm) erase(d *depot, w *storedWrite, mirrorToo bool) {
	for _, name := range d.disk.Files() {
		place, there := w.places[name]
		if there && (mirrorToo || strings.HasPrefix(name, "log/")) && s.mayWound(d, name) {
			_ = d.disk.Zero(name, place.from, place.to) // it has just been listed
			s.wound(d, name, place, zeroed)
		}
	}
}

// spoilOwnLog damages the own-writes log and the overlay together, under a running depot.
func (s *swarm) spoilOwnLog(d *depot) {
	d = s.victim(d)
	s.burstApart(d, func([]*depot) {
		for _, name := range slices.Concat(d.disk.filesIn("ledger"), d.disk.filesIn("overlay/0")) {
			if !inLog(name) {
				s.damageFile(d, name, pick(s, zeroed, unreadable))
			}
		}
	})
}

// mayWound keeps to the documented bounds. Nothing can make up for the loss of both
// superblocks. And a hole can be filled safely only if all who may hold it are on the roster.
func (s *swarm) mayWound(d *depot, name string) bool {
	if strings.HasPrefix(name, "superblock") {
		return !s.harm.superblockWounded
	}
	stranger := func(o *depot) bool {
		return !slices.ContainsFunc(o.disk.writers, func(w clock.WriterID) bool { return s.model.newest().Cut[w] > 1 })
	}
	return len(d.disk.wounds[otherCopy(name)]) == 0 || !slices.ContainsFunc(s.depots, stranger)
}

func (s *swarm) damageFile(d *depot, name, how string) {
	k := d.disk
	if how == truncated || how == swapped || how == foreign {
		s.crash(d) // somebody is at work in the folder
	}
	contents, err := vfs.ReadAll(k.FS, name)
	contents = contents[:min(k.Written(name), len(contents))] // or most damage to a log would hit only padding
	if err != nil || len(contents) == 0 || !s.mayWound(d, name) {
		return
	}
	s.checkSomeDiskHasEach()
	at := s.rng.IntN(len(contents))
	switch how {
	case flipped:
		s.flip(d, name, uint64(8*at+s.rng.IntN(8)))
		for range 3 { // the log mends one bad sector, so it gets a scatter of them too
			if inLog(name) && !s.oneIn(3) {
				s.flip(d, name, uint64(8*at)+1+s.rng.Uint64N(8<<10))
			}
		}
	case zeroed:
		to := at + pick(s, 64, 512, 4096)
		_ = k.Zero(name, at, to) // it has just been read
		s.wound(d, name, wound{at, min(to, len(contents))}, how)
	case unreadable:
		const pageBytes = 4096
		_ = k.SpoilSector(name, at)
		s.wound(d, name, wound{at / pageBytes * pageBytes, (at/pageBytes + 1) * pageBytes}, how)
	case truncated:
		_ = k.Truncate(name, at)
		s.wound(d, name, wound{at, len(contents)}, how)
	case vanished:
		k.Lose(name)
		s.wound(d, name, wholeFile, how)
	case swapped:
		s.swapFiles(d, name, pick(s, k.Files()...))
	case foreign:
		s.borrowFile(d, name)
	}
}

func (s *swarm) flip(d *depot, name string, bit uint64) {
	if at, err := d.disk.FlipBitAt(name, bit); err == nil {
		s.wound(d, name, wound{at, at + 1}, flipped)
	}
}

func (s *swarm) swapFiles(d *depot, a, b string) {
	k := d.disk
	bothSuperblocks := strings.HasPrefix(a, "superblock") && strings.HasPrefix(b, "superblock")
	if a == b || bothSuperblocks || b == otherCopy(a) || !s.mayWound(d, b) {
		return
	}
	contentsA, _ := vfs.ReadAll(k.FS, a) // both exist
	contentsB, _ := vfs.ReadAll(k.FS, b)
	k.Replace(a, contentsB)
	k.Replace(b, contentsA)
	s.wound(d, a, wholeFile, swapped)
	s.wound(d, b, wholeFile, swapped)
}

// borrowFile leaves alone the vote, which is then just an old one, and takes nothing from a
// clone, whose files bear the same folder's label.
func (s *swarm) borrowFile(d *depot, name string) {
	lender := pick(s, s.others(d)...).disk
	contents, err := vfs.ReadAll(lender.FS, name)
	if err == nil && name != "vote" && s.marks[markCloned] == 0 {
		d.disk.Replace(name, contents)
		s.wound(d, name, wholeFile, foreign)
	}
}

// checkOwnWrites holds an answer about some keys to promise 4. The depot may lack a write
// that is lost. It may lack one that follows a hole too, but must not then answer for it.
func (d *depot) checkOwnWrites(answeredFor func(key string) bool) {
	k := d.disk
	if d.clock.Includes(k.acked) {
		return
	}
	for _, w := range k.writes {
		if !w.acked || d.clock.Covers(w.last()) || k.mayBeLost(w) {
			continue
		}
		if !k.holed || slices.ContainsFunc(w.changes, func(c *change) bool { return c.key < crdt.SystemPrefix && answeredFor(c.key) }) {
			d.s.failf("promise 4: %s serves without its own write %s", d.Name, w.last())
		}
	}
}

// kept covers the acknowledged writes that damage cannot have taken.
func (k *damage) kept() clock.Vector {
	kept := clock.Vector{}
	for _, w := range k.writes {
		if w.acked && !k.mayBeLost(w) {
			kept.Raise(w.last())
		}
	}
	return kept
}

// mayBeRepairing reports that the depot may refuse a request for damage. That must have reached
// something which it cannot make up by itself, and the repair must still be under way.
func (d *depot) mayBeRepairing() bool {
	if k := d.disk; !k.changesWounded && !k.holed {
		return false
	}
	st := d.replica.Store()
	_, behind := st.Behind()
	badSnapshot, badOverlay := st.Repairs.Damage()
	if behind != nil || badSnapshot || badOverlay || d.holdsStranded() {
		return true
	}
	owes, err := d.replica.Front().OwesAny(context.Background())
	badSnapshot, badOverlay = st.Repairs.Damage() // looking may have met some before it came to the write
	return owes || badSnapshot || badOverlay || errors.Is(err, memfs.ErrInjected)
}

// checkAlarm requires an alarm of a depot that has started without changes that were durable.
func (d *depot) checkAlarm() {
	k := d.disk
	if held := d.replica.Store().Clock(); !held.Includes(k.durable) && !k.alarmed && !k.endWounded {
		d.s.failf("%s has started without %v, and raised no alarm", d.Name, k.durable.Beyond(held).Dots())
	}
}

// holdsStranded reports that the depot has yet to release some writes that follow a hole.
func (d *depot) holdsStranded() bool {
	return d.disk.holed && slices.ContainsFunc(d.replica.Status(false).Losses, func(l api.Loss) bool { return l.Stranded > 0 })
}

// accountDamage holds a converged swarm to the promise about damage: it costs only writes
// that lay in damaged bytes, every depot says how many, and an operator can clear the alarm.
func (s *swarm) accountDamage(final clock.Vector) {
	k := s.harm.rotting
	if k == nil {
		return
	}
	var lost, uncountable uint64
	for _, w := range k.writes {
		if !w.acked || w.landedIn(final) {
			continue
		}
		if !k.mayBeLost(w) {
			s.failf("promise 1: the swarm converged without %s, which damage has not reached in every copy", w.last())
		}
		if w.passesForTorn {
			s.marks[markPassedForTorn]++
		} else {
			s.marks[markLost]++
			lost += uint64(w.to - w.from)
			if w.uncountable {
				uncountable += uint64(w.to - w.from)
			}
		}
	}
	s.awaitEach(settleWithin, "a depot miscounts the lost writes", func(d *depot) bool {
		var told uint64
		maybeMore := false
		for _, loss := range d.replica.Status(false).Losses {
			told += loss.Lost
			maybeMore = maybeMore || loss.MaybeMore
		}
		return (told >= lost || maybeMore && told >= lost-uncountable) && (told == 0 || k.holed)
	})

	operator := pick(s, s.depots...)
	s.await("an alarm about a loss was not cleared everywhere", func() bool {
		for _, loss := range operator.replica.Status(false).Losses {
			_ = operator.replica.Front().ClearLoss(context.Background(), loss.ID) // it is tried until it works
		}
		return s.converged() && !slices.ContainsFunc(s.depots, func(d *depot) bool {
			return len(d.replica.Store().Repairs.Losses())+len(d.replica.Status(false).Losses) > 0
		})
	})
}
