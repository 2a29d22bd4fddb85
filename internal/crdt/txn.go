package crdt

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// Three kinds of write are transactions:
//
//   - A write with a condition. It stands only if no rival came first.
//   - A retry or discard of a quarantine entry. It stands only if the entry's write does not land after all.
//   - A plain write that would mislead if it were shown before another writer's
//     creation or delete had arrived: a batch, or the re-creation of a deleted key.
//     It has no condition, so it never falls. It only waits.
//
// Besides its guarded entries, each leaves one Record in a key of its own. The
// verdicts follow from those records and the snapshot alone.

// TxnPrefix starts the keys that hold Record and Close entries.
const TxnPrefix = SystemPrefix + "txn/"

// TxnKey is the key of a transaction's Record. With Seq zero, it is that of the writer's Close.
// A writer's keys are in the order of its transactions.
func TxnKey(txn clock.Dot) string { return string(AppendTxnKey(make([]byte, 0, 32), txn)) }

// AppendTxnKey adds a [TxnKey] to b.
func AppendTxnKey(b []byte, txn clock.Dot) []byte {
	var seq [8]byte
	binary.BigEndian.PutUint64(seq[:], uint64(txn.Seq))
	digits := seq[bits.LeadingZeros64(uint64(txn.Seq))/8:]
	b = binary.BigEndian.AppendUint64(append(b, TxnPrefix...), uint64(txn.Writer))
	return append(append(b, byte(len(digits))), digits...)
}

func isTxnKey(key string, txn clock.Dot) bool {
	var room [32]byte
	return key == string(AppendTxnKey(room[:0], txn))
}

// Verdict is what has become of a transaction so far.
type Verdict = docket.Verdict

const (
	// Stands means that all of its entries count, for now. A rival may yet oust it.
	Stands = docket.Stands
	// Waits means that something that it builds on has not arrived. None of it shows.
	Waits = docket.Waits
	// Falls means that it lost, and is quarantined whole.
	Falls = docket.Falls
	// Landed means that it stands and, having no condition, always will.
	Landed = docket.Landed
)

// record describes one transaction.
type record struct {
	id   clock.Dot // its first change
	last clock.Seq
	time int64
	// after lists the changes that it builds on, other than those of its writer's epoch.
	after []dependency
	parts []part // one for each key that it writes
}

func (r *record) dot() clock.Dot { return clock.Dot{Writer: r.id.Writer, Seq: r.last} }

// owns reports whether a change is one of the transaction's own.
func (r *record) owns(d clock.Dot) bool {
	return d.Writer == r.id.Writer && r.id.Seq <= d.Seq && d.Seq <= r.last
}

// dependency is a change that a transaction waits for.
type dependency struct {
	clock.Dot
	first clock.Seq // of that change's transaction; zero if it is plain
	needs need
}

func (d dependency) txn() clock.Dot { return clock.Dot{Writer: d.Writer, Seq: d.first} }

// need is the verdict that a transaction needs a dependency to have.
type need uint8

const (
	anyVerdict need = iota
	mustStand
	mustFall
	// mustHold is mustStand, for a claim on a field of the document that the writer saw. A snapshot
	// keeps such a claim until another displaces it, so its absence shows that it fell.
	mustHold
	// wasHeld asks for no verdict, and makes the transaction a rebuttal: see deadline_rebuttal.go.
	wasHeld
)

// part is what a transaction does to one key, and what it takes for granted there.
type part struct {
	key  string
	base *baseline // of the key, while a [Replay] judges it
	seat seating   // likewise
	// paths is what it claims, in order, with none inside another. The empty path
	// is the whole key. An edit without a condition claims nothing.
	paths []Path
	// follows lists the claims on those paths that its writer saw standing.
	follows []clock.Dot
	// incarnations is those that made up the document that the writer found.
	incarnations []clock.Dot
	// dead has, for each writer, the last of its incarnations that an unconditional
	// delete was seen to end. Claims on those, and on earlier ones, no longer hold anything.
	dead []clock.Dot
	// deleted repeats, in a claim on the key, those deletes that its epoch lacked: see txn_ends_lost.go.
	deleted []repeatedEnd
	// doubtful is the plain creations that were seen to lose to a claim rather than be deleted,
	// and so are exceptions to that. An epoch that lacks that claim lets them stand.
	doubtful []clock.Dot
	// edited is, in a batch with a condition, the incarnations that it writes to or claims, and does not end: see txn_ends.go.
	edited []clock.Dot
	// lifespan is, in such a batch, that of the document which it leaves: see deadline_lifespan.go.
	lifespan lifespan
	// incarnation is the one that its claims belong to.
	incarnation clock.Dot
	// In a retry or discard, group is the quarantine entry's Incarnation, and oldest its first change.
	group, oldest clock.Dot
	settling      settleFlags
	// copied is what a retry has made copies of, or those that created the document which a batch edits. That and the next three are for retry_twins.go.
	copied provenance
	// ending and ended are, in a claim on the whole key, the retries whose copies it takes, and those that it saw plain deletes take.
	ending, ended []clock.Dot
	// harmless is, in a batch that edits a document which a retry created, the retries whose deletes cannot end that one.
	harmless witness
	// lapses is the incarnations that it takes over, having found them expired.
	lapses []lapse
	// sealed is, if it cuts its document short, how far its writer's epoch had sealed the key's incarnations.
	sealed []sealRound
	// barred is, in a write with no condition, the takeovers that its writer saw overturned: see deadline_yield.go.
	barred []clock.Dot
	// series is the fields where it adds to one, and sections is those of others' that it falls with: see counter_series_claim.go.
	series   []fieldID
	sections sections
	// deadlineSetBy is the change that gave its document the deadline which it keeps to: see deadline_epitaph.go.
	deadlineSetBy clock.Dot
	// retaken is, in a chain of claims, the last change that took the key again after a release.
	retaken clock.Seq
	flags   partFlags
}

type partFlags uint32

const (
	foundEmpty    partFlags = 1 << iota // the claim was made on an absent document
	leavesEmpty                         // the claim leaves it absent: a release
	everReleased                        // it is a chain of claims that let go and took the key again
	createsPlain                        // an edit without a condition created the document
	settles                             // it retries or discards a quarantine entry
	doubts                              // it has a list of doubtful incarnations
	editsNew                            // an edit without a condition wrote to its incarnations, which no epoch held
	defends                             // and they are plain creations: see [editor.restOnCreation]
	listsEdited                         // it has a list of edited incarnations
	hasLapses                           // it has a list of lapses
	hasLifespan                         // it has a lifespan
	cutsShort                           // an edit with a condition deletes its document, or gives it a deadline: see txn_seal.go
	recovers                            // it always falls: see [Change.Recover]
	endsRetries                         // it has lists of the retries that are ending and ended
	clockChecked                        // its lapses go by a clock that others had borne out: see deadline_rebuttal.go
	bars                                // it has a list of barred takeovers
	repeatsEnds                         // it has a list of deleted incarnations
	hasCopied                           // it says what it has copied
	listsHarmless                       // it says which retries are harmless
	addsToSeries                        // it has a list of series
	restsOnSeries                       // it has a list of sections
	keepsDeadline                       // it says which deadline it keeps to
)

func (p *part) is(f partFlags) bool { return p.flags&f != 0 }
func (p *part) claimsKey() bool     { return len(p.paths) > 0 && p.paths[0] == "" }

// IsRecord reports whether an entry of this key describes a transaction.
func IsRecord(key string, e *Entry) bool {
	return e.Kind == Record && e.Guarded && isTxnKey(key, e.txn())
}

// Records yields the Record entries among a span's rows. It decodes only a span that may have some.
func Records(span Span) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		first := strings.Index(span.Rows, TxnPrefix)
		if first < 0 {
			return
		}
		rows := span.Rows
		if span.Outline != nil { // a run is in key order, so its records come after nearly all else
			if before, _ := slices.BinarySearch(span.Outline.Ends, uint32(first)); before > 0 {
				rows = rows[span.Outline.Ends[before-1]:]
			}
		}
		var e Entry
		for r := wire.NewReader(rows); r.Len() > 0; {
			key := ReadRow(r, &e)
			if r.Err() == nil && IsRecord(key, &e) && !yield(e) {
				return
			}
		}
	}
}

// Notices yields what a [Replay] must take of a span: its Record entries, and a notice of each entry that [Entry.BearsOnBatches].
func Notices(span Span) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var e Entry
		for r := wire.NewReader(span.Rows); !span.Ordinary && r.Len() > 0 && r.Err() == nil; {
			key := r.Text()
			ahead := *r
			if kind := Kind(ahead.Byte() & kindMask); kind != Record && kind != End && kind != Lost && kind != Expiry {
				SkipEntry(r)
				continue
			}
			if ReadEntry(r, &e); r.Err() != nil {
				return
			}
			if notice, ok := NoticeOf(key, &e); ok && !yield(notice) {
				return
			}
		}
	}
}

// NoticeOf returns what a [Replay] must take of one of a key's entries, if anything.
func NoticeOf(key string, e *Entry) (notice Entry, ok bool) {
	if e.BearsOnBatches() {
		return *noticeAt(key, e), true
	}
	return *e, IsRecord(key, e)
}

// holder is a standing claim on one path.
type holder struct {
	dot         clock.Dot // the last change of its transaction
	incarnation clock.Dot
	path        Path
	released    bool
	// shared marks a plain creation. It is a rival only of claims on the whole key.
	shared bool
	final  bool // it is a plain creation, and stands in the snapshot
	// defended marks a plain creation that holds the key only because a batch with a condition edits it.
	defended bool
	// found is the incarnations that its writer saw standing, and the other two are as in [part].
	// They are valid until the next holder.
	found, dead, doubtful []clock.Dot
}

// rivals yields those of the holders, given newest first, that a claim on the paths
// must have seen. A claim displaces all earlier ones on its path and beneath it,
// since it has been checked against those itself. Each path is looked at by itself, so the order of claims
// that have nothing in common makes no difference. The writer and the replay may not agree on that order.
func rivals(holders iter.Seq[holder], paths []Path) iter.Seq[holder] {
	return func(yield func(holder) bool) {
		var taken map[Path]bool
		uncovered := len(paths)
		for h := range holders {
			if h.shared {
				if paths[0] == "" && !yield(h) {
					return
				}
				continue
			}
			if h.path.claimedByAny(taken) {
				continue
			}
			beneath, above := relate(paths, h.path)
			overlaps := above
			for _, p := range beneath {
				if !p.claimedByAny(taken) {
					overlaps = true
					uncovered--
				}
			}
			if !overlaps {
				continue
			}
			if !yield(h) || uncovered == 0 {
				return
			}
			if taken == nil {
				taken = map[Path]bool{}
			}
			taken[h.path] = true
		}
	}
}

// relate compares the path of one claim with those of another, which are as in [part.paths]. It returns
// those of them that the one includes, and whether any of the others includes the one.
func relate(paths []Path, one Path) (beneath []Path, above bool) {
	if one == everyField && paths[0].isField() {
		return paths, false
	}
	lo, _ := slices.BinarySearch(paths, one)
	hi := lo
	for hi < len(paths) && paths[hi].within(one) {
		hi++
	}
	return paths[lo:hi], lo > 0 && one.within(paths[lo-1]) || paths[0] == everyField && one.isField()
}

// allows reports whether a part may stand although h came before it.
func (p *part) allows(h holder) bool {
	switch sawStanding := slices.Contains(p.incarnations, h.incarnation); {
	case slices.Contains(p.follows, h.dot) || p.outlives(h):
		return true
	case h.shared && sawStanding:
		return true
	case (h.final || h.defended) && slices.Contains(p.doubtful, h.incarnation):
		return !h.final
	case covers(p.dead, h.incarnation) && !sawStanding:
		return true // an unconditional delete has made that claim moot
	}
	return h.released && (p.is(foundEmpty|createsPlain) || p.is(defends) && len(p.paths) == 0)
}

// lostItsDocument reports whether one of the holders, given newest first, has deleted or
// cleared away the document that a claim was made on. [rivals] may stop short of that one,
// since a later claim on the empty key displaces it without having seen it.
func (p *part) lostItsDocument(holders iter.Seq[holder]) bool {
	if p.is(foundEmpty) || len(p.incarnations) == 0 {
		return false
	}
	for h := range holders {
		endsIt := slices.ContainsFunc(p.incarnations, func(incarnation clock.Dot) bool { return slices.Contains(h.found, incarnation) })
		if h.path == "" && endsIt {
			return true
		}
		createdIt := len(p.incarnations) == 1 && h.incarnation == p.incarnations[0]
		if createdIt || slices.Equal(h.found, p.incarnations) { // it has been through this check itself
			return false
		}
	}
	return false
}

// claimEntry is how a holder is kept in its document.
func claimEntry(h holder) Entry {
	return Entry{Kind: Claim, Path: h.path, Value: string(AppendClaim(nil, h.incarnation, h.released))}
}

// AppendClaim adds the value of a Claim entry to b.
func AppendClaim(b []byte, incarnation clock.Dot, released bool) []byte {
	return wire.AppendBool(incarnation.Append(b), released)
}

// ParseClaim is the inverse of [AppendClaim], for a value that it made.
func ParseClaim(value string) (incarnation clock.Dot, released bool) {
	r := wire.NewReader(value)
	return clock.ReadDot(r), r.Bool()
}

// holderOf reads a Claim entry.
func holderOf(e *Entry) holder {
	incarnation, released := ParseClaim(e.Value)
	return holder{dot: e.Dot(), path: e.Path, incarnation: incarnation, released: released}
}

// claims lists some of the document's Claim entries, newest first.
// A claim's Time passes that of every claim that its writer held, so of two that overlap
// and both stand, the later one comes first.
func (s *State) claims(wanted func(i int) bool) []int {
	var found []int
	for i := range s.entries {
		if s.entries[i].Kind == Claim && wanted(i) {
			found = append(found, i)
		}
	}
	slices.SortFunc(found, func(a, b int) int {
		if later(&s.entries[a], &s.entries[b]) {
			return -1
		}
		if later(&s.entries[b], &s.entries[a]) {
			return 1
		}
		return a - b
	})
	return found
}

// newestClaim is the latest Claim entry, whatever its verdict, or nil.
func (s *State) newestClaim() (newest *Entry) {
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Claim && later(e, newest) {
			newest = e
		}
	}
	return newest
}

// holders yields those of the claims that stand.
func (s *State) holders(claims []int) iter.Seq[holder] {
	return func(yield func(holder) bool) {
		for _, i := range claims {
			if e := &s.entries[i]; s.inForce(i) && !yield(holderOf(e)) {
				return
			}
		}
	}
}
