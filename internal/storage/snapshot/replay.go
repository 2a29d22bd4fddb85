package snapshot

import (
	"errors"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Beyond is some changes beyond a snapshot, as a replay needs them. Each sequence is in key order.
type Beyond struct {
	// Txns starts at [crdt.TxnPrefix]. Nil means none.
	Txns iter.Seq2[crdt.Doc, error]
	// Endings has at least those for which [crdt.Entry.BearsOnBatches]. ByKey, unless it is nil, gives the same for some keys, if those are few.
	Endings iter.Seq2[crdt.Doc, error]
	ByKey   crdt.Changes
	// Known covers exactly those changes, and the snapshot's.
	Known crdt.Known
}

// Start is a replay that was saved on a snapshot. Its caller must keep it open.
type Start struct {
	Saved *spill.Saved
	Note  wire.Reader  // for [crdt.Replay.Resume]
	Clock clock.Vector // of what it had judged
	// Txns and Endings are as in [Beyond], but need have only what that lacks.
	Txns, Endings iter.Seq2[crdt.Doc, error]
}

// Replay judges the transactions that this snapshot left undecided, and those among some changes.
// The caller must close the replay, which goes on [crdt.Replay.Despite] damage.
func (s *Snapshot) Replay(changes Beyond) (*crdt.Replay, error) {
	return s.judge(s.newReplay().Despite(isDamage), changes, crdt.Closes{})
}

// Resume is [Snapshot.Replay] for changes that include all of a saved replay's. After an error, that may still succeed.
func (s *Snapshot) Resume(from *Start, changes Beyond) (*crdt.Replay, error) {
	changes.Txns = from.Txns
	return s.resume(s.newReplay().Despite(isDamage), from, changes, crdt.Closes{})
}

func isDamage(err error) bool { return errors.Is(err, vfs.ErrDamaged) }

func (s *Snapshot) newReplay() *crdt.Replay {
	return crdt.NewReplayIn(s.shelf.replays, s.manifest.Cut).In(s.manifest.Format, s.cuts)
}

// judge also notes the running totals that the changes close.
func (s *Snapshot) judge(replay *crdt.Replay, changes Beyond, closed crdt.Closes) (*crdt.Replay, error) {
	err := s.takeAll(replay, changes.Txns, nil, closed)
	if err == nil && (replay.WatchesAny() || changes.ByKey != nil) { // a fold's replay goes no further
		err = hearOrFetch(replay, changes)
	}
	return s.finishJudging(replay, changes.Known, err)
}

var errCannotResume = errors.New("the saved replay is of no use")

func (s *Snapshot) resume(replay *crdt.Replay, from *Start, changes Beyond, closed crdt.Closes) (*crdt.Replay, error) {
	err := errCannotResume
	if note := from.Note; replay.Resume(from.Saved, &note) {
		err = s.takeAll(replay, changes.Txns, from.Clock, closed)
	}
	if changes.ByKey == nil {
		changes.ByKey = func(iter.Seq[string]) iter.Seq2[crdt.Doc, error] { return changes.Endings }
	}
	if err == nil {
		err = replay.Fetch(changes.ByKey)
	}
	if err == nil {
		err = replay.HearBeyond(from.Clock, from.Endings)
	}
	return s.finishJudging(replay, changes.Known, err)
}

func (s *Snapshot) finishJudging(replay *crdt.Replay, known crdt.Known, err error) (*crdt.Replay, error) {
	if err == nil {
		err = replay.JudgeAfresh(known, s.Get)
	}
	if err != nil {
		replay.Close()
		return nil, err
	}
	return replay, nil
}

// takeAll takes the snapshot's records and then some others, but for those that the replay has had.
func (s *Snapshot) takeAll(replay *crdt.Replay, txns iter.Seq2[crdt.Doc, error], had clock.Vector, closed crdt.Closes) error {
	if err := takeRecords(replay, s.Undecided(), had, closed); err != nil || txns == nil {
		return err
	}
	return takeRecords(replay, txns, had, closed)
}

func takeRecords(replay *crdt.Replay, txns iter.Seq2[crdt.Doc, error], had clock.Vector, closed crdt.Closes) error {
	records := make([]crdt.Entry, 0, 64)
	for doc, err := range txns {
		if err == nil && len(records) == cap(records) {
			records, err = records[:0], replay.TakeAll(records)
		}
		if err != nil {
			return err
		}
		if !strings.HasPrefix(doc.Key, crdt.TxnPrefix) {
			break
		}
		for i := range doc.Entries {
			if e := &doc.Entries[i]; e.Kind == crdt.Close {
				closed.Note(e)
			} else if crdt.IsRecord(doc.Key, e) && !had.Covers(e.Dot()) {
				records = append(records, *e)
			}
		}
	}
	return replay.TakeAll(records)
}

var errMostlyPlain = errors.New("few of the changes are transactions")

// hearOrFetch reads all the changes, unless they prove to be many beside the transactions, or damaged.
func hearOrFetch(replay *crdt.Replay, changes Beyond) error {
	if changes.ByKey == nil {
		return replay.Hear(changes.Endings)
	}
	const entriesPerTxn, fewEntries = 100, 5000
	left := fewEntries + entriesPerTxn*replay.Len()
	some := func(yield func(crdt.Doc, error) bool) {
		for doc, err := range changes.Endings {
			if left -= 1 + len(doc.Entries); left < 0 {
				err = errMostlyPlain
			}
			if !yield(doc, err) {
				return
			}
		}
	}
	if replay.Hear(some) == nil {
		return nil
	}
	return replay.Fetch(changes.ByKey)
}

// Undecided yields the records of the transactions that wait in the snapshot.
func (s *Snapshot) Undecided() iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		c := s.Cursor() // such a record is unsettled, so there is seldom a block to read, or to find damaged
		for more := c.NextUnsettled(crdt.TxnPrefix); more && strings.HasPrefix(c.Key(), crdt.TxnPrefix); more = c.NextUnsettled(c.Key() + "\x00") {
			if !yield(crdt.Doc{Key: c.Key(), Entries: c.Entries()}, nil) {
				return
			}
		}
		if err := c.Err(); err != nil {
			yield(crdt.Doc{}, err)
		}
	}
}

// Scratch is the memory and the disk that replays share, for whatever else grows with undecided transactions.
func (s *Snapshot) Scratch() *spill.Pool { return s.shelf.replays }

// Scratch is that of all its snapshots.
func (s *Shelf) Scratch() *spill.Pool { return s.replays }
