package crdt

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A depot that is cut off may claim and release the same keys all day. Every other depot would have to judge those
// transactions against whoever holds the keys hours later, and would quarantine most of them. So the depot takes back,
// with a sift, the ones that are spent. It is then as if they had never been made. A transaction is spent if:
//
//   - it has a condition, it stands, and it has never left its depot;
//   - every document that it writes was created by a spent claim, released by another, and written by nothing that is not spent;
//   - no other transaction has its turn, or needs any verdict but standing, because of it;
//   - on each of its keys, either nothing stays from before it, or its writer has made nothing since that stays.
//
// The last is because a claim names only the release before it. The spent ones in between would be all that ties it to an older one.

// maxSpentAtOnce bounds a [Spending]'s memory.
const maxSpentAtOnce = 200_000

// Spending finds a writer's spent transactions. The caller must, in this order:
//
//  1. give [Spending.Consider] all of the writer's records beyond those that have been sent;
//  2. give [Spending.Examine] the whole document of each of [Spending.Keys];
//  3. give [Spending.Respect] the [Notices] of whatever the writer makes until the sift is written.
type Spending struct {
	writer     clock.WriterID
	sent, upto clock.Seq
	txns       map[clock.Seq]*candidate
	keys       map[string]*spentKey
	// staying has the candidates that have turned out to stay, until those that they hold back have too.
	staying []*candidate
	decoder recordDecoder
}

// candidate is a transaction that may be spent.
type candidate struct {
	first, last clock.Seq
	keys        []*spentKey
	docs        []*spentDoc
	stays       bool
}

type spentKey struct {
	txns []*candidate // in order
	docs []*spentDoc
	// oldest and newest bound the writer's changes that stay on the key. Another's count as older than all.
	oldest, newest clock.Seq
	// txns[lo:hi] have been found to lie between those.
	lo, hi int
}

// spentDoc is an incarnation that candidates have written.
type spentDoc struct {
	Spent
	txns []*candidate
}

// Spent is a document that was claimed and released unseen.
type Spent struct {
	Created clock.Dot
	Time    int64  // of the claim
	Doc     string // as it last stood, less any values that the transaction of its release wrote
}

// NewSpending considers a writer's transactions that begin after sent, and end by upto.
func NewSpending(sent clock.Dot, upto clock.Seq) *Spending {
	return &Spending{writer: sent.Writer, sent: sent.Seq, upto: upto, txns: map[clock.Seq]*candidate{}, keys: map[string]*spentKey{}}
}

// Consider takes the writer's next record.
func (s *Spending) Consider(e *Entry, outlook Outlook) {
	rec, err := s.decoder.decode(e)
	const ordinary = foundEmpty | leavesEmpty | everReleased | editsNew | listsEdited | hasLifespan | cutsShort | keepsDeadline
	isUnusual := func(p part) bool { return p.flags&^ordinary != 0 || p.key >= SystemPrefix }
	isCandidate := err == nil && s.sent < rec.id.Seq && rec.last <= s.upto && outlook.Verdict(rec.id) == Stands &&
		!slices.ContainsFunc(rec.parts, isUnusual) && len(s.txns) < maxSpentAtOnce
	if !isCandidate {
		for t := range s.neededBy(rec, outlook) {
			s.keep(t)
		}
		return
	}
	t := &candidate{first: rec.id.Seq, last: rec.last}
	for i := range rec.parts {
		k := s.keys[rec.parts[i].key]
		if k == nil {
			k = &spentKey{oldest: math.MaxUint64}
			s.keys[strings.Clone(rec.parts[i].key)] = k
		}
		k.txns, t.keys = append(k.txns, t), append(t.keys, k)
	}
	if needed := slices.Collect(s.neededBy(rec, outlook)); len(needed) > 0 {
		t.docs = append(t.docs, &spentDoc{txns: needed}) // they stay if it does, as if they shared a document
	}
	s.txns[t.first] = t
}

// neededBy yields the candidates without which a transaction could have another turn, or another verdict.
func (s *Spending) neededBy(rec *record, outlook Outlook) iter.Seq[*candidate] {
	return func(yield func(*candidate) bool) {
		hasItsOwnTurn := !outlook.Delayed(rec.id) && outlook.Verdict(rec.id) != Waits
		for _, d := range rec.after {
			t := s.txns[d.first]
			if t != nil && d.Writer == s.writer && (!hasItsOwnTurn || d.needs > mustStand) && !yield(t) {
				return
			}
		}
	}
}

// Keys lists, in order, those that the candidates write.
func (s *Spending) Keys() []string { return slices.Sorted(maps.Keys(s.keys)) }

func (s *Spending) candidateOf(e *Entry) *candidate {
	if !e.Guarded || e.Writer != s.writer {
		return nil
	}
	return s.txns[clock.Seq(e.Tag)]
}

// Examine takes all the entries of one of those keys.
func (s *Spending) Examine(key string, entries []Entry, outlook Outlook) {
	k, docs := s.keys[key], map[clock.Dot]*spentDoc{}
	var state State
	for lo := 0; lo < len(entries); {
		hi := incarnationEnd(entries, lo)
		if life := entries[lo:hi]; s.isClaimedAndReleased(life) {
			held := state.Resolve(slices.Concat(life[:1], life[2:]), outlook)
			doc := &spentDoc{Spent: Spent{life[0].Incarnation, life[0].Time, string(held.JSON())}}
			docs[doc.Created], k.docs = doc, append(k.docs, doc)
		}
		lo = hi
	}
	writers := map[*candidate]bool{}
	for i := range entries {
		e := &entries[i]
		t, doc := s.candidateOf(e), docs[e.Incarnation]
		if e.Kind == Claim {
			doc = docs[holderOf(e).incarnation]
		}
		switch writers[t] = true; {
		case t == nil:
			s.noteStaying(k, e.Dot())
		case doc == nil || e.Kind >= Shard || e.Kind == Lost || e.Kind == Settle:
			s.keep(t)
		}
		if doc == nil {
			continue
		}
		if t == nil {
			t = new(candidate) // stands for the entry's write, which holds back the whole document
			s.keep(t)
		}
		if n := len(t.docs); n == 0 || t.docs[n-1] != doc {
			t.docs, doc.txns = append(t.docs, doc), append(doc.txns, t)
		}
	}
	for _, t := range k.txns {
		if !writers[t] { // it only looked at the key
			s.keep(t)
		}
	}
}

// isClaimedAndReleased reports whether candidates created and ended an incarnation, each with a condition.
func (s *Spending) isClaimedAndReleased(life []Entry) bool {
	if len(life) < 2 || life[0].Kind != Create || life[0].Value != exclusive || life[1].Kind != End {
		return false
	}
	end := endingOf(&life[1])
	return s.candidateOf(&life[0]) != nil && s.candidateOf(&life[1]) != nil && end.claimed && !end.expired && !end.clears
}

// Respect takes a notice of a later write. The outlook must have judged it, or else must not have been shown it.
func (s *Spending) Respect(notice *Entry, outlook Outlook) {
	if notice.Kind != Record {
		if k := s.keys[keyOf(notice)]; k != nil {
			s.noteStaying(k, notice.Dot())
			if i, found := slices.BinarySearchFunc(k.docs, notice.Incarnation, func(d *spentDoc, id clock.Dot) int { return d.Created.Compare(id) }); found {
				s.keepDoc(k.docs[i])
			}
		}
		return
	}
	if extended := s.candidateOf(notice); extended != nil {
		s.keep(extended)
	}
	rec, _ := s.decoder.decode(notice)
	for t := range s.neededBy(rec, outlook) {
		s.keep(t)
	}
	for i := range rec.parts {
		if k := s.keys[rec.parts[i].key]; k != nil {
			s.noteStaying(k, notice.Dot())
		}
	}
}

func (s *Spending) keep(t *candidate) {
	if !t.stays {
		t.stays, s.staying = true, append(s.staying, t)
	}
}

func (s *Spending) keepDoc(doc *spentDoc) {
	for _, t := range doc.txns {
		s.keep(t)
	}
	doc.txns = nil
}

// noteStaying keeps the candidates that lie between a change and the others that stay on its key.
func (s *Spending) noteStaying(k *spentKey, change clock.Dot) {
	if change.Writer != s.writer {
		change.Seq = 0
	}
	k.oldest, k.newest = min(k.oldest, change.Seq), max(k.newest, change.Seq)
	byFirst := func(t *candidate, seq clock.Seq) int { return cmp.Compare(t.first, seq) }
	lo, _ := slices.BinarySearchFunc(k.txns, k.oldest, byFirst)
	hi, _ := slices.BinarySearchFunc(k.txns, k.newest, byFirst)
	if k.lo == k.hi {
		k.lo, k.hi = lo, lo
	}
	for _, t := range slices.Concat(k.txns[lo:k.lo], k.txns[k.hi:hi]) {
		s.keep(t)
	}
	k.lo, k.hi = lo, hi
}

// settle keeps whatever the candidates that stay hold back.
func (s *Spending) settle() {
	for len(s.staying) > 0 {
		t := s.staying[len(s.staying)-1]
		s.staying = s.staying[:len(s.staying)-1]
		for _, doc := range t.docs {
			s.keepDoc(doc)
		}
		for _, k := range t.keys {
			s.noteStaying(k, clock.Dot{Writer: s.writer, Seq: t.first})
			s.noteStaying(k, clock.Dot{Writer: s.writer, Seq: t.last})
		}
	}
}

// Docs yields the spent documents, in order of key.
func (s *Spending) Docs() iter.Seq2[string, Spent] {
	s.settle()
	return func(yield func(string, Spent) bool) {
		for _, key := range s.Keys() {
			for _, doc := range s.keys[key].docs {
				if doc.txns != nil && !yield(key, doc.Spent) {
					return
				}
			}
		}
	}
}

// Txns lists the spent transactions, in order.
func (s *Spending) Txns() (txns []clock.Dot) {
	s.settle()
	for _, t := range s.txns {
		if !t.stays {
			txns = append(txns, clock.Dot{Writer: s.writer, Seq: t.first})
		}
	}
	slices.SortFunc(txns, clock.Dot.Compare)
	return txns
}

// Finish returns the details of the sift that takes them back, for [SiftChange]. They are empty if there are none.
func (s *Spending) Finish() (details string) {
	s.settle()
	var changes []clock.Seq
	for _, t := range s.txns {
		if t.stays {
			continue
		}
		// A batch has all its numbers to itself. Naming them joins its range to the next.
		for seq := t.first; seq == t.first || len(t.keys) > 1 && seq < t.last; seq++ {
			changes = append(changes, seq)
		}
		changes = append(changes, t.last)
	}
	for _, doc := range s.Docs() {
		changes = append(changes, doc.Created.Seq)
	}
	slices.Sort(changes)
	return spentDetails(slices.Compact(changes))
}

// IsRelease reports whether a notice is that of a delete with a condition.
func IsRelease(notice Entry) bool {
	return notice.Kind == End && notice.Guarded && endingOf(&notice).claimed
}
