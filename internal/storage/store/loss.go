package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// When damage takes every copy of some of this node's changes, it leaves a hole in their
// writer's numbers. Say that changes 301 to 322 are gone, and 323 to 3,000 are sound. A
// clock cannot have holes, so the sound ones are stranded until this one is closed.
//
// The node does not close it at once, because it may have sent the lost changes to a peer. Nor can it
// write the stranded ones again under new numbers, since a peer's copies of them would count too. So:
//
//  1. The stranded changes stay in the own-writes log, and their documents are withheld
//     from clients. The node takes a new writer, and serves everything else.
//  2. If a peer has the lost changes, they come back like any others, and the stranded
//     ones are then released.
//  3. Otherwise the store's owner asks every member how much of that writer it holds.
//     Once none that is in touch has more than this node, even in a candidate for the next
//     epoch, the lost changes are given up, and a [crdt.Filler] takes their place.
//  4. If they turn up after all, they are listed in the quarantine: see givenup.go.
//
// A loss is the durable record of this, for one writer.
type loss struct {
	writer clock.WriterID
	// round names the question in step 3. The answers are good only while this node holds
	// all that it may have sent since it asked, which is the writer's changes through sent.
	round uint64
	sent  clock.Seq
	found int64 // Unix milliseconds
	// last is the last change that the writer is known to have made. Unsure means that
	// it may have made more.
	last   clock.Seq
	unsure bool
	// filled lists the holes that have been declared empty.
	filled []hole

	// stranded is in order. It is not saved: each start finds it in the own-writes log.
	stranded []crdt.Span
}

// hole is a writer's changes from+1 through to.
type hole struct{ from, to clock.Seq }

func (l *loss) append(b []byte) []byte {
	b = clock.Dot{Writer: l.writer, Seq: l.last}.Append(b)
	b = wire.AppendUint64(b, l.round)
	b = wire.AppendUvarint(b, uint64(l.sent))
	b = wire.AppendVarint(b, l.found)
	b = wire.AppendBool(b, l.unsure)
	b = wire.AppendUvarint(b, uint64(len(l.filled)))
	for _, h := range l.filled {
		b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(h.from)), uint64(h.to))
	}
	return b
}

func readLoss(r *wire.Reader) loss {
	last := clock.ReadDot(r)
	l := loss{writer: last.Writer, last: last.Seq, round: r.Uint64(), sent: clock.Seq(r.Uvarint()), found: r.Varint(), unsure: r.Bool()}
	for range r.Count(2) {
		l.filled = append(l.filled, hole{clock.Seq(r.Uvarint()), clock.Seq(r.Uvarint())})
	}
	return l
}

// Loss says what damage has taken of one of this node's writers. It counts changes, of
// which a write has one, and a batch one for each edit.
type Loss struct {
	Writer clock.WriterID
	// Round changes whenever earlier answers from the members have ceased to count.
	Round uint64
	Found time.Time
	// Lost changes have no copy here. The number falls if peers turn out to have some.
	Lost uint64
	// MaybeMore means that the writer's last changes may be gone without trace.
	MaybeMore bool
	// Stranded changes are sound, but follow a lost one.
	Stranded uint64
	// Held is the writer's last change that the store holds.
	Held clock.Seq
	// Releasable means that the first hole has closed, and [Store.Release] is due.
	Releasable bool
}

// Losses describes the losses that have not been forgotten. It does no I/O.
func (s *Store) Losses() []Loss {
	var all []Loss
	for _, l := range s.superblock().losses {
		held := s.Seq(l.writer)
		out := Loss{Writer: l.writer, Round: l.round, Found: time.UnixMilli(l.found).UTC(), MaybeMore: l.unsure, Held: held}
		for _, span := range l.stranded {
			out.Stranded += s.CountChanges(l.writer, max(span.From, held), span.To)
		}
		// A writer's first change only says what node it belongs to.
		out.Lost = s.CountChanges(l.writer, max(held, 1), l.last) - out.Stranded
		for _, h := range l.filled {
			out.Lost += s.CountChanges(l.writer, max(h.from, 1), min(h.to, held))
		}
		out.Releasable = len(l.stranded) > 0 && l.stranded[0].From <= held
		all = append(all, out)
	}
	return all
}

// finishRecovery returns the superblock's losses, with any that a recovery has found.
// The caller holds checkpointMu.
func (s *Store) finishRecovery(r *recovery) ([]loss, error) {
	// The hole before a span may have been closed by a later file.
	stranded, err := s.replay(inOrder(r.waiting))
	if err != nil {
		return nil, err
	}
	held := s.Clock()
	losses := slices.Clone(s.superblock().losses)
	for _, w := range slices.Sorted(maps.Keys(r.harmed(held))) {
		if w != 0 && !slices.ContainsFunc(losses, func(l loss) bool { return l.writer == w }) {
			losses = append(losses, loss{writer: w})
		}
	}
	for i := range losses {
		l := &losses[i]
		l.stranded = nil
		for _, span := range stranded {
			if span.Writer == l.writer {
				l.stranded = append(l.stranded, span)
			}
		}
		l.last = max(l.last, r.made[l.writer])
		l.unsure = l.unsure || r.unsure[l.writer]
		newRound := l.round == 0 || held[l.writer] < l.sent
		l.sent = held[l.writer]
		if newRound {
			l.round = s.draw()
			l.found = s.cfg.Wall().UnixMilli()
			s.cfg.Log.Error("acknowledged writes may be damaged in every copy on this disk; any that no other depot has are LOST",
				"writer", l.writer, "held", held[l.writer], "made", l.last)
		}
	}
	return losses, nil
}

// harmed returns the writers that may have made changes which are not held.
func (r *recovery) harmed(held clock.Vector) map[clock.WriterID]bool {
	writers := maps.Clone(r.unsure)
	for w := range r.made.Beyond(held) {
		writers[w] = true
	}
	return writers
}

// draw returns a number as random as the writer, and never the same one twice.
// The caller holds checkpointMu.
func (s *Store) draw() uint64 {
	s.draws++
	return xxh3.HashSeed(wire.AppendUint64(nil, uint64(s.cfg.Writer)), s.draws) | 1
}

// showLosses puts losses in force, and withholds the documents of their stranded changes.
func (s *Store) showLosses(losses []loss) {
	var keys view.Withheld
	var entry crdt.Entry
	for _, l := range losses {
		for _, span := range l.stranded {
			for r := wire.NewReader(span.Rows); r.Len() > 0 && r.Err() == nil; {
				if key := crdt.ReadRow(r, &entry); !strings.HasPrefix(key, crdt.SystemPrefix) {
					keys = append(keys, key)
				}
			}
		}
	}
	slices.Sort(keys)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shown.losses = losses
	s.withheld = slices.Compact(keys)
}

// checkWithheld refuses a write that would be judged without the client's earlier ones.
func (w *write) checkWithheld(withheld view.Withheld) error {
	for i := range w.steps {
		if err := withheld.Check(w.steps[i].key); err != nil {
			return err
		}
	}
	return nil
}

// ErrInCandidate means that a vote has yet to decide whether some lost changes come back.
var ErrInCandidate = errors.New("a candidate for the next epoch holds more of the writer's changes")

// CheckCandidates returns [ErrInCandidate] if a snapshot on this disk goes beyond the given change.
// A node may have folded its own changes before it lost them, and others may have fetched the result.
func (s *Store) CheckCandidates(held clock.Dot) error {
	for _, id := range s.shelf.Held() {
		snap, err := s.shelf.Open(id)
		if missingOrDamaged(err) {
			continue
		} else if err != nil {
			return err
		}
		hasMore := snap.Manifest().Cut[held.Writer] > held.Seq
		snap.Close()
		if hasMore {
			return ErrInCandidate
		}
	}
	return nil
}

const releasedAtOnce = 16

var errLossChanged = errors.New("more damage has been found meanwhile")

// Release applies the stranded changes that no longer follow a hole. With fill, it first
// gives up the changes in the writer's holes. The caller should first have asked the other members, in this
// round, whether they hold more of the writer than [Loss.Held].
func (s *Store) Release(of Loss, fill bool) error {
	if fill {
		if err := s.CheckCandidates(clock.Dot{Writer: of.Writer, Seq: s.Seq(of.Writer)}); err != nil {
			return err
		}
	}
	return s.release(of, fill)
}

// GiveUp is [Store.Release] with fill, for a caller that has waited long enough. If a vote
// that is still open brings the lost changes back, its epoch overrules this.
func (s *Store) GiveUp(of Loss) error { return s.release(of, true) }

func (s *Store) release(of Loss, fill bool) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	losses := slices.Clone(s.superblock().losses)
	i := slices.IndexFunc(losses, func(l loss) bool { return l.writer == of.Writer && l.round == of.Round })
	reached := s.Seq(of.Writer)
	if i < 0 || reached < of.Held {
		return errLossChanged
	}
	l := &losses[i]
	var spans []crdt.Span
	released, voided := 0, false
	for _, span := range l.stranded {
		if span.From > reached {
			if !fill {
				break
			}
			spans = append(spans, crdt.Filler(l.writer, reached, span.From))
			s.cfg.Log.Warn("filling a hole that no member can supply", "after", clock.Dot{Writer: l.writer, Seq: reached}, "through", clock.Dot{Writer: l.writer, Seq: span.From})
			l.noteFilled(hole{reached, span.From})
			voided = s.receipts.Void(l.writer, reached, span.From) || voided
		}
		spans = append(spans, span)
		reached = max(reached, span.To)
		released++
	}
	// Once a hole is filled, the clock no longer shows that the writes in it are gone.
	if voided {
		if err := s.checkpointLocked(context.Background()); err != nil {
			return err
		}
	}
	// Peers may get these changes as soon as they show, so that is recorded first.
	l.sent = max(l.sent, reached)
	if err := s.amendSuperblock(func(b *superblock) { b.losses = losses }); err != nil {
		return err
	}
	for some := range slices.Chunk(spans, releasedAtOnce) {
		var err error
		if s.overlay.Full() { // all of them may fit neither in memory, nor in one run
			err = s.checkpointLocked(context.Background())
		}
		if err == nil {
			err = s.Apply(some)
		}
		if err != nil {
			return fmt.Errorf("release stranded changes: %w", err)
		}
	}
	losses = slices.Clone(losses)
	losses[i].stranded = l.stranded[released:]
	s.showLosses(losses)
	return nil
}

// gaveUp reports that a span lies in a hole that has been declared empty.
func (l *loss) gaveUp(span crdt.Span) bool {
	return span.Writer == l.writer && slices.ContainsFunc(l.filled, func(h hole) bool { return h.from < span.To && span.To <= h.to })
}

// noteFilled counts a hole once, though a crash may make the node fill it again.
func (l *loss) noteFilled(h hole) {
	others := slices.DeleteFunc(slices.Clone(l.filled), func(old hole) bool { return h.from <= old.from && old.to <= h.to })
	l.filled = append(others, h)
}

// Forget drops the record of a loss that has no stranded changes left.
func (s *Store) Forget(of Loss) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	losses := slices.Clone(s.superblock().losses)
	i := slices.IndexFunc(losses, func(l loss) bool { return l.writer == of.Writer && l.round == of.Round })
	if i < 0 || len(losses[i].stranded) > 0 {
		return errLossChanged
	}
	s.files.disown(of.Writer, s.Seq(of.Writer))
	return s.amendSuperblock(func(b *superblock) { b.losses = slices.Delete(losses, i, i+1) })
}

// disown stops expecting a writer's changes beyond last, or each start would miss them again.
func (inv *inventory) disown(w clock.WriterID, last clock.Seq) {
	for _, f := range inv.own {
		if f.last[w] > last {
			f.last[w] = last
		}
	}
}
