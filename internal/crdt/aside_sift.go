package crdt

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// When all depots write the same keys, most of a returning depot's values have been beaten.
// A Removal for each would leave its backlog with as many rows as before. So it writes one
// sift instead, which says: "I withdraw every plain value of my changes 101 to 900, except
// these". A run that holds the sift leaves the withdrawn values out, and nothing takes their place.
//
// A sift means just what those Removals would. It is like a range tombstone in an LSM tree,
// but over change numbers instead of keys. The rest of this package never meets one, because
// storage takes the withdrawn values out of whatever it reads: see [Sifts].

// SiftPrefix starts the keys that hold sifts. Each has one Close entry, which no fold keeps.
const SiftPrefix = SystemPrefix + "sift/"

// Sift is a change that withdraws some of its writer's earlier values.
type Sift struct {
	clock.Dot
	// It is about the writer's changes From+1 through To.
	From, To clock.Seq
	// kept has, for each path, the changes whose values there stay. They count from From, in order.
	// It lists transactions' values too, since a fold makes those plain.
	kept map[Path][]uint32
	// exempt is the keys, in order, on which it withdraws nothing: see [Sifter.isExempt].
	exempt []string
	// spent is nil, but in the sort of aside_sift_spent.go. It has ranges of changes, as the one before each and its last.
	spent []clock.Seq
}

// spans reports whether an entry is a value of one of the sift's changes.
func (s *Sift) spans(e *Entry) bool {
	return e.Writer == s.Writer && s.From < e.Seq && e.Seq <= s.To && e.Kind.class() == Value
}

func (s *Sift) withdraws(key string, e *Entry) bool {
	if !s.spans(e) || e.Guarded || s.TakesTransactions() {
		return false
	}
	if _, exempt := slices.BinarySearch(s.exempt, key); exempt {
		return false
	}
	_, kept := slices.BinarySearch(s.kept[e.Path], uint32(e.Seq-s.From))
	return !kept
}

// ReadSift decodes an entry whose key starts with [SiftPrefix]. It returns nil for
// one that is malformed, which then withdraws nothing on any replica.
func ReadSift(e *Entry) *Sift {
	r := wire.NewReader(e.Value)
	s := &Sift{Dot: e.Dot(), From: clock.Seq(r.Uvarint()), To: clock.Seq(r.Uvarint()), kept: map[Path][]uint32{}}
	if s.From == 0 && s.To == 0 && e.Kind == Close {
		return s.readSpent(r)
	}
	for range r.Count(1) {
		s.exempt = append(s.exempt, strings.Clone(r.Text()))
	}
	for r.Len() > 0 {
		path := Path(strings.Clone(r.Text()))
		changes, at := make([]uint32, r.Count(1)), uint32(0)
		for i := range changes {
			at += uint32(r.Uvarint())
			changes[i] = at
		}
		s.kept[path] = changes
	}
	if r.Err() != nil || e.Kind != Close || s.From >= s.To || s.To >= s.Seq || !slices.IsSorted(s.exempt) {
		return nil
	}
	return s
}

// Sifts is some sifts, by writer. Nobody may change one that has been shared.
type Sifts map[clock.WriterID][]*Sift

// With returns these sifts and one more.
func (all Sifts) With(s *Sift) Sifts {
	out := Sifts{}
	maps.Copy(out, all)
	out[s.Writer] = append(slices.Clip(all[s.Writer]), s)
	return out
}

// Where returns the sifts that pass a test. It is nil if none does.
func (all Sifts) Where(passes func(*Sift) bool) (out Sifts) {
	for writer, sifts := range all {
		for _, s := range sifts {
			if !passes(s) {
				continue
			}
			if out == nil {
				out = Sifts{}
			}
			out[writer] = append(out[writer], s)
		}
	}
	return out
}

func (all Sifts) withdraw(key string, e *Entry) bool {
	if e.Guarded {
		return all.TakeBack(e)
	}
	if e.Kind.class() == Value && key < SystemPrefix {
		for _, s := range all[e.Writer] {
			if s.withdraws(key, e) {
				return true
			}
		}
	}
	return false
}

// Filter takes the withdrawn values and spent transactions out of some of a key's entries, in place. It
// gives the same whether it comes before they are joined with the others, or after.
func (all Sifts) Filter(key string, entries []Entry) []Entry {
	if len(all) == 0 {
		return entries
	}
	n := 0
	for i := range entries {
		if all.withdraw(key, &entries[i]) {
			continue
		}
		if n < i {
			entries[n] = entries[i]
		}
		n++
	}
	return entries[:n]
}

// Remove returns a key's changes, with a Removal for each withdrawn value that a snapshot
// holds. There are such values only if an epoch took part of a backlog without its sift.
func (all Sifts) Remove(key string, folded, changes []Entry) []Entry {
	for i := 0; i < len(folded) && len(all) > 0 && key < SystemPrefix; i++ {
		e := &folded[i]
		for _, s := range all[e.Writer] {
			if s.withdraws(key, e) {
				removal := Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Removal, Writer: s.Writer, Seq: s.Seq, CausalContext: []clock.Dot{e.Dot()}}
				changes = Join(nil, changes, []Entry{removal})
			}
		}
	}
	return all.release(folded, changes)
}

// Sifter makes a sift. It must be given every document that its writer has changed beyond the cut, in key order.
type Sifter struct {
	sift Sift
	// sent is the last change that another depot may hold. The values up to it stay, unless they have been written over.
	sent clock.Seq
	kept map[Path]*[]uint32
	// savedBytes is about what the withdrawn values would take in a packed run.
	savedBytes int
	// Withdrawn and Left count the writer's rows. LeftBytes is about the size of those left, before they are packed.
	Withdrawn, Left, LeftBytes int
}

// These are what a row takes besides its strings: plainly encoded, and in a packed run.
const plainRowBytes, packedRowBytes = 40, 3

// NewSifter begins a sift of a writer's changes from the epoch's cut up to last. It withdraws only values that came after sent.
//
// The sift spans the sent changes all the same. A withdrawn value may be all that replaces
// an earlier one in its slot, and a depot that holds the earlier one would show it again.
func NewSifter(cut, sent clock.Seq, last clock.Dot) *Sifter {
	to := min(last.Seq, cut+math.MaxUint32)
	return &Sifter{sift: Sift{Dot: clock.Dot{Writer: last.Writer}, From: cut, To: to}, sent: max(cut, sent), kept: map[Path]*[]uint32{}}
}

// MayWithdraw reports whether the sift will withdraw an entry if that is beaten.
func (f *Sifter) MayWithdraw(e *Entry) bool { return f.sift.spans(e) && e.Seq > f.sent }

// Keep leaves all of a document's changes as they are.
func (f *Sifter) Keep(key string, changes []Entry) { f.keepAllBut(key, changes, nil) }

// Sift withdraws a document's values as [State.Withdraw] would, and appends those that must
// be listed first. The state is that of folded and changes together.
func (f *Sifter) Sift(listed []Conflict, key string, s *State, folded, changes []Entry) []Conflict {
	if f.isExempt(changes) {
		f.Keep(key, changes)
		return listed
	}
	withdrawn := make([]*Entry, 0, 8)
	for l := range s.hopeless(func(w clock.WriterID) bool { return w == f.sift.Writer }) {
		// A value that hides or replaces another needs a Removal to go on doing so, and so does a Reset to go.
		_, hides := findSlot(folded, l.from)
		if hides || !f.MayWithdraw(l.from) || s.hasOwnRival(l.from) || len(s.stillReplaced(l.from)) > 0 || s.setsACounter(l.from) {
			continue
		}
		withdrawn = append(withdrawn, l.from)
		f.Withdrawn++
		f.savedBytes += packedRowBytes + len(l.from.Value)
		listed = append(listed, s.conflict(l))
	}
	f.keepAllBut(key, changes, withdrawn)
	return listed
}

// isExempt reports whether the writer may have extended a claim on a key. The extension has then written
// over values of the first part, so the sift cannot list those. Yet an epoch may make just that part
// final, and its values plain. They must stay, since the rest may fall.
func (f *Sifter) isExempt(changes []Entry) bool {
	return slices.ContainsFunc(changes, func(e Entry) bool {
		return e.Kind == Claim && e.Writer == f.sift.Writer && e.Seq > clock.Seq(e.Tag)
	})
}

// hasOwnRival reports whether a value's writer has something else in its field that a Removal would take.
func (s *State) hasOwnRival(e *Entry) bool {
	return slices.ContainsFunc(s.fieldOf(e), func(t Entry) bool {
		return t.Writer == e.Writer && (t.Kind == Reset || t.Kind.class() == Value && t.Seq != e.Seq)
	})
}

func (f *Sifter) keepAllBut(key string, changes []Entry, withdrawn []*Entry) {
	exempt := f.isExempt(changes)
	if exempt {
		f.sift.exempt = append(f.sift.exempt, strings.Clone(key))
	}
	slices.SortFunc(withdrawn, CompareSlot)
	for i := range changes {
		e := &changes[i]
		if _, gone := slices.BinarySearchFunc(withdrawn, e, CompareSlot); gone || e.Writer != f.sift.Writer {
			continue
		}
		f.Left++
		f.LeftBytes += plainRowBytes + len(key) + len(e.Path) + len(e.Value)
		if exempt || !f.sift.spans(e) {
			continue
		}
		kept := f.kept[e.Path]
		if kept == nil {
			kept = new([]uint32)
			f.kept[Path(strings.Clone(string(e.Path)))] = kept
		}
		*kept = append(*kept, uint32(e.Seq-f.sift.From))
	}
}

// Finish returns the sift's details, for [SiftChange]. They are empty if they would be too long, or could withdraw nothing.
// Saves reports that they are shorter than the values that they withdraw.
func (f *Sifter) Finish() (details string, saves bool) {
	b := wire.AppendUvarint(wire.AppendUvarint(nil, uint64(f.sift.From)), uint64(f.sift.To))
	b = wire.AppendUvarint(b, uint64(len(f.sift.exempt)))
	for _, key := range f.sift.exempt {
		b = wire.AppendString(b, key)
	}
	for _, path := range slices.Sorted(maps.Keys(f.kept)) {
		changes, at := *f.kept[path], uint32(0)
		slices.Sort(changes)
		b = wire.AppendUvarint(wire.AppendString(b, string(path)), uint64(len(changes)))
		for _, change := range changes {
			b, at = wire.AppendUvarint(b, uint64(change-at)), change
		}
	}
	if len(b) > maxSiftBytes || f.sent >= f.sift.To {
		return "", false
	}
	return string(b), len(b) <= f.savedBytes
}

// maxSiftBytes keeps a sift's row well within what a link and a run can carry.
const maxSiftBytes = 4 << 20

// SiftChange returns the change that makes a sift take effect.
func SiftChange(details string, by Author) Doc {
	key := wire.AppendUvarint(binary.BigEndian.AppendUint64([]byte(SiftPrefix), uint64(by.Writer)), uint64(by.Seq))
	e := Entry{Incarnation: clock.Dot{Writer: by.Writer}, Kind: Close, Writer: by.Writer, Seq: by.Seq, Value: details}
	return Doc{Key: string(key), Entries: []Entry{e}}
}
