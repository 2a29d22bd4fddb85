package crdt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A superseded or lapsed value is retried as a quarantine entry is. So two retries of it are twins, and retries in bulk
// end on the latest value. It is made into the entry of a lost claim by a *stand-in*: a writer that never wrote,
// whose id is a hash of the value and its change. The Settle therefore takes nothing from the document, and nothing waits for the original.

// Kept is a value that has been kept aside, or a conflict that is bound to be.
type Kept struct {
	// Doc is a JSON object. That of a superseded value has just its one field.
	Doc    []byte
	Change clock.Dot
	Time   int64
	// IsConflict says that it is still in its document, which then gives its change, time and incarnation.
	IsConflict bool
	// Incarnation is the one that a superseded value lay in, if that is known.
	Incarnation clock.Dot

	// Lapsed says that a deadline took it. The rest is then as in [Lapsed], but with JSON pointers.
	Lapsed           bool
	Counters, Beaten []string
	Deadline, TTL    int64
}

// ErrSettled refuses to retry a value that has been retried already, or a conflict that has gone.
var ErrSettled = errors.New("the value has been settled already")

// RetryKept is [Change.Retry] for such a value, or [Change.RetryInBulk]. Long values must be loaded.
func (c *Change) RetryKept(key string, s *State, k Kept, inBulk bool, by Author) ([]Entry, error) {
	doc, err := parseEdit(Put, k.Doc, false)
	if err != nil {
		return nil, err
	}
	k.Counters, k.Beaten = slices.Sorted(slices.Values(k.Counters)), slices.Sorted(slices.Values(k.Beaten))
	cells := k.cellsOf(nil, "", doc.fields)
	if k.IsConflict && (len(cells) != 1 || !k.findIn(s, cells[0])) {
		return nil, ErrSettled
	}
	h := &Held{Incarnation: txnGroup(clock.Dot{Seq: 1}), Writer: k.sign(cells), Reason: LostClaim}
	if slices.ContainsFunc(s.copies.settles, func(earlier *retried) bool { return earlier.stands && earlier.upto.Writer == h.Writer }) {
		return nil, ErrSettled
	}
	if !k.Lapsed && len(cells) == 1 {
		cells = append(cells, s.beatenSiblings(cells[0].Path)...)
	}
	h.fill(cells)
	if !s.Exists() { // the deadline of any other document stays as it is
		h.TTL = k.TTL
	}
	if !inBulk {
		return c.Retry(key, s, h, by), nil
	}
	if err := s.checkKept(&k, h); err != nil {
		return nil, err
	}
	ed := c.editor(key, s, by)
	ed.inBulk = h
	written, beaten := s.retryInBulk(h)
	return ed.retry(h, written, beaten), nil
}

// cellsOf adds a cell for each of some fields that has no members.
func (k *Kept) cellsOf(dst []cell, parent Path, fields []field) []cell {
	for i := range fields {
		f, p := &fields[i], parent.Member(fields[i].name)
		_, isCounter := slices.BinarySearch(k.Counters, p.Pointer())
		switch n, isInteger := integer(f.text); {
		case len(f.members) > 0:
			dst = k.cellsOf(dst, p, f.members)
		case f.form == formObject:
			dst = append(dst, cell{Entry: &Entry{Path: p, Kind: Object}})
		case isCounter && isInteger:
			added := oneIncrement(n)
			dst = append(dst, cell{&Entry{Path: p, Kind: Shard, Value: string(added.append(nil))}, added})
		default:
			dst = append(dst, cell{Entry: &Entry{Path: p, Kind: Value, Value: f.text}})
		}
	}
	return dst
}

// findIn completes a conflict from its document, and reports whether it is still there.
func (k *Kept) findIn(s *State, value cell) bool {
	for _, c := range s.Conflicts() {
		if c.Path == value.Path && (jsonvalue.Same(c.Value, value.Value) || value.Kind == Object && c.Value == "{}") {
			k.Change, k.Time, k.Incarnation = c.Dot, c.Time, c.Incarnation
			return true
		}
	}
	return false
}

// beatenTime is that of a lapsed value that did not show. So in bulk it gives way to the one that did, whichever is retried first.
const beatenTime = 1

// sign makes the value's cells those of its stand-in, which it returns.
func (k *Kept) sign(cells []cell) clock.WriterID {
	b := k.Change.Append(nil)
	for _, c := range cells {
		b = wire.AppendString(wire.AppendString(b, string(c.Path)), c.Value)
	}
	standIn := clock.WriterID(xxh3.Hash(b) | 1)
	for _, c := range cells {
		c.Incarnation, c.Writer, c.Time = k.lay(), standIn, k.Time
		if _, isBeaten := slices.BinarySearch(k.Beaten, c.Path.Pointer()); isBeaten {
			c.Time = beatenTime
		}
	}
	return standIn
}

// lay stands in for the incarnation. All the values that lapsed with one document have the same, since they share its deadline.
func (k *Kept) lay() clock.Dot { return clock.Dot{Writer: clock.WriterID(k.Deadline<<1 | 1)} }

// fill gives an entry its values.
func (h *Held) fill(cells []cell) {
	sortCells(cells)
	h.cells, h.leaves = cells, baseReader(WholeNumber).layout(nil, cells)
	h.totals = slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return c.Kind != Shard })
}

// beatenSiblings returns the other conflicts within the object that a field was in, if a plain value has beaten that.
// To write the field makes the object anew, and so removes them. They come back with it.
func (s *State) beatenSiblings(p Path) (siblings []cell) {
	winner := s.shownFor(p)
	if winner == nil || winner.path == p {
		return nil
	}
	for _, c := range s.Conflicts() {
		if c.Path == winner.path || !c.Path.within(winner.path) || c.Path.within(p) || p.within(c.Path) {
			continue
		}
		one := cell{Entry: &Entry{Path: c.Path, Kind: Value, Value: c.Value}}
		if c.Value == "{}" {
			one.Kind, one.Value = Object, ""
		}
		(&Kept{Change: c.Dot, Time: c.Time}).sign([]cell{one})
		siblings = append(siblings, one)
	}
	return siblings
}

// checkKept refuses a retry in bulk that would write to any document but the value's own, or over a hold.
func (s *State) checkKept(k *Kept, h *Held) error {
	switch {
	case !k.Lapsed && !s.isDocumentOf(k):
		return fmt.Errorf("%w, since its document has been deleted or has expired", ErrNotInBulk)
	case slices.Contains(k.Beaten, ""):
		return fmt.Errorf("%w, since the removal of its counter had beaten it", ErrNotInBulk)
	case !s.Exists():
		return nil
	case k.Lapsed && !s.hasOnlyCopiesFrom(k.lay()):
		return fmt.Errorf("%w, since its key has a document with other values by now", ErrNotInBulk)
	}
	earlier := s.earlierRetries()
	for _, l := range h.innermost() {
		shown := s.shownFor(l.path)
		isDecided := l.from.Time == beatenTime || earlier.latestOver(&l, 0, func(*copied) bool { return true }) == beatenTime
		if k.Lapsed && shown != nil && !l.leavesAsItIs(shown) && !isDecided {
			return fmt.Errorf("%w, since its document has another value at %s by now", ErrNotInBulk, shown.path.Pointer())
		}
		// The value raced plain writes too, and many documents are created with a condition and then only patched.
		// So a claim does not count for a field that has been written since.
		var written int64
		if shown != nil && shown.form == formValue {
			written = shown.from.Time
		}
		if s.holds(written).overlaps(l.path) {
			return ErrHeld
		}
	}
	return nil
}

// leavesAsItIs reports whether to write a leaf would take nothing from the one that shows in its place.
func (l *leaf) leavesAsItIs(shown *leaf) bool {
	_, isNumber := WholeNumber(l.text)
	_, showsNumber := WholeNumber(shown.text)
	addsUp := isNumber && showsNumber && (l.form == formCount || shown.form == formCount) // as a set and increments in merged creations did
	return l.path == shown.path && (addsUp || l.form == shown.form && (l.form != formValue || jsonvalue.Same(l.text, shown.text)))
}

// isDocumentOf reports whether the document that shows is the one in which a value was superseded.
// If its list does not name the incarnation, that is one which was created before the value was written.
func (s *State) isDocumentOf(k *Kept) bool {
	return s.Exists() && slices.ContainsFunc(s.roots, func(l *incarnation) bool {
		switch {
		case k.Incarnation != clock.Dot{}:
			return l.id == k.Incarnation
		case l.id.Writer == k.Change.Writer:
			return l.id.Seq <= k.Change.Seq
		}
		return l.created.Time <= k.Time
	})
}

// hasOnlyCopiesFrom reports whether retries made the document, and of nothing but the values of one that lapsed.
func (s *State) hasOnlyCopiesFrom(lay clock.Dot) bool {
	isNew := func(l *incarnation) bool { return !s.copies.retries[l.id] }
	isOther := func(c cell) bool {
		copied := s.copies.of(c.Entry)
		if copied != nil && copied.form == formCount {
			return len(copied.increments) != 1 || copied.increments[0].lay != lay
		}
		return copied == nil || copied.lay != lay
	}
	return !slices.ContainsFunc(s.roots, isNew) && !slices.ContainsFunc(s.cells, isOther)
}
