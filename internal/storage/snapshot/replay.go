package snapshot

import (
	"errors"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Replay judges the transactions that this snapshot left undecided, and those among some
// changes beyond it. The changes start at [crdt.TxnPrefix], and are exactly those that
// known covers; nil means none. Docs has the same changes to other keys.
// It also returns the running totals that they close. The caller must close the replay,
// which goes on [crdt.Replay.Despite] damage.
func (s *Snapshot) Replay(changes iter.Seq2[crdt.Doc, error], docs crdt.Changes, known crdt.Known) (*crdt.Replay, crdt.Closes, error) {
	return s.judge(s.newReplay().Despite(func(err error) bool { return errors.Is(err, vfs.ErrDamaged) }), changes, docs, known)
}

// replayUntil is [Snapshot.Replay] for a fold: see [crdt.Replay.Until].
func (s *Snapshot) replayUntil(latest int64, changes iter.Seq2[crdt.Doc, error], docs crdt.Changes, known crdt.Known) (*crdt.Replay, crdt.Closes, error) {
	return s.judge(s.newReplay().Until(latest), changes, docs, known)
}

func (s *Snapshot) newReplay() *crdt.Replay {
	return crdt.NewReplayIn(s.shelf.replays, s.manifest.Cut).In(s.manifest.Format, s.cuts)
}

func (s *Snapshot) judge(replay *crdt.Replay, changes iter.Seq2[crdt.Doc, error], docs crdt.Changes, known crdt.Known) (_ *crdt.Replay, _ crdt.Closes, err error) {
	defer func() {
		if err != nil {
			replay.Close()
		}
	}()
	closed := crdt.Closes{}
	note := func(key string, entries []crdt.Entry) {
		for i := range entries {
			if e := &entries[i]; e.Kind == crdt.Close {
				closed.Note(e)
			} else if crdt.IsRecord(key, e) {
				replay.Take(e)
			}
		}
	}
	for _, txns := range []iter.Seq2[crdt.Doc, error]{s.Undecided(), changes} {
		if txns == nil {
			break
		}
		for doc, err := range txns {
			if err != nil {
				return nil, nil, err
			}
			if !strings.HasPrefix(doc.Key, crdt.TxnPrefix) {
				break
			}
			note(doc.Key, doc.Entries)
		}
	}
	if err := replay.Fetch(docs); err != nil {
		return nil, nil, err
	}
	err = replay.JudgeAfresh(known, s.Get)
	return replay, closed, err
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
