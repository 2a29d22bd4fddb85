package store

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A disk that refuses to read a page may have lost it, or may only be waking up. So a file of
// records that could not be read whole is never deleted while it may hold a last copy, and is
// read again until it can be. One of the own-writes log simply stays listed. Any other is renamed.
// So is a main file whose peers' changes cannot be applied yet, because damage took earlier ones.
const unreadSuffix = ".unread"

// noteUnread has the next checkpoint keep those files of which the disk refused a part.
func (s *Store) noteUnread(found [2]reading) {
	for _, f := range found {
		if f.Refused {
			s.toKeep = append(s.toKeep, f.name)
			s.refusing.Store(true)
		}
	}
}

// keepUnread moves those files out of the sweep's way. The caller holds checkpointMu.
func (s *Store) keepUnread() error {
	for ; len(s.toKeep) > 0; s.toKeep = s.toKeep[1:] {
		name := s.toKeep[0]
		if err := s.cfg.FS.Rename(name, name+unreadSuffix); err != nil && !missingOrDamaged(err) && !vfs.Stuck(s.cfg.FS, name) {
			return err
		}
		if err := s.cfg.FS.SyncDir(path.Dir(name)); err != nil {
			return err
		}
		s.hasUnread.Store(true)
	}
	return nil
}

// HasUnread reports that [Store.Reread] has something to try.
func (s *Store) HasUnread() bool { return s.hasUnread.Load() || s.overlay.HasRefused() }

// Refusing reports that the disk would not read some of that, when it was last tried.
func (s *Store) Refusing() bool { return s.refusing.Load() }

// rereading is what the kept files have yielded this time.
type rereading struct {
	own   []record    // this node's writes, of which the store lacks some
	peers []crdt.Span // those of the files in whole
	whole []string    // the files that have at last been read to their ends
	spent []string    // those that have only this node's writes, of which none is missed
	late  []crdt.Span // those of the files in whole that may have been given up
	left  bool        // there are others
}

// readKept reads the renamed files. The caller holds checkpointMu.
func (s *Store) readKept(givenUp func(crdt.Span) bool) (got rereading, err error) {
	held := s.Clock()
	for _, dir := range []string{logDir, ownDir} {
		names, err := s.cfg.FS.List(dir)
		if err != nil {
			return got, err
		}
		for _, name := range names {
			if !strings.HasSuffix(name, unreadSuffix) {
				continue
			}
			var peers, late []crdt.Span
			found, err := readRecords(readOnly{s.cfg.FS}, &s.files.folder, path.Join(dir, name), func(rec record) error {
				for _, span := range rec.spans {
					if givenUp(span) {
						late = append(late, span)
					}
				}
				switch rec.spans = s.stillWanted(rec.spans, held); {
				case len(rec.spans) == 0:
				case rec.own:
					got.own = append(got.own, rec)
				default:
					peers = append(peers, rec.spans...)
				}
				return nil
			})
			if err != nil {
				return got, err
			}
			switch {
			case found.Refused && dir == ownDir && len(s.superblock().losses) == 0:
				got.spent = append(got.spent, found.name)
			case found.Refused:
				got.left = true
			default:
				got.whole, got.peers = append(got.whole, found.name), append(got.peers, peers...)
				got.late = append(got.late, late...)
			}
		}
	}
	return got, nil
}

// stillWanted drops the spans that are held, and those whose numbers have gone to fill a hole.
func (s *Store) stillWanted(spans []crdt.Span, held clock.Vector) []crdt.Span {
	return slices.DeleteFunc(spans, func(span crdt.Span) bool { return held.Covers(lastDot(span)) || s.gaveUp(span) })
}

func (s *Store) gaveUp(span crdt.Span) bool {
	return slices.ContainsFunc(s.superblock().losses, func(l loss) bool { return l.gaveUp(span) })
}

// keepIfHoled has the next checkpoint keep a file that is leaving the own-writes log, if it may have
// writes that were given up. The caller holds checkpointMu.
func (s *Store) keepIfHoled(f *ownFile) {
	if slices.ContainsFunc(s.superblock().losses, func(l loss) bool { return len(l.filled) > 0 && f.last[l.writer] > l.filled[0].from }) {
		names := ownFileNames(f.number)
		s.toKeep = append(s.toKeep, names[:]...)
	}
}

// replayKept is the part of a start that tries the renamed files again.
func (s *Store) replayKept(r *recovery) error {
	got, err := s.readKept(s.gaveUp)
	if err != nil {
		return err
	}
	if got.left {
		s.refusing.Store(true)
	}
	if got.left || len(got.whole)+len(got.spent) > 0 {
		s.hasUnread.Store(true)
	}
	if _, err := s.replay(got.peers); err != nil {
		return err
	}
	return s.replayOwn(r, s.takeBack(got.own))
}

// takeBack has the next checkpoint save writes that have turned up, and returns their spans.
// The caller holds commitMu, if the store is open.
func (s *Store) takeBack(records []record) (spans []crdt.Span) {
	for _, rec := range records {
		spans = append(spans, rec.spans...)
		s.receipts.Add(rec.receipts)
	}
	spans = inOrder(spans)
	s.own = append(s.own, spans...)
	return spans
}

// Reread tries again the files that could not be read whole, and reports whether they had anything
// new. This node's own writes are added to the stranded ones of their [Loss], for [Store.Release].
func (s *Store) Reread(ctx context.Context) (found bool, err error) {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	s.overlay.RetryRefused()
	got, err := s.readKept(s.givenUpTest(ctx))
	if err != nil {
		return false, err
	}
	own, ownLeft, err := s.rereadOwnLog()
	if err != nil {
		return false, err
	}
	s.refusing.Store(got.left || ownLeft)
	for _, span := range got.peers {
		if span.From > s.Seq(span.Writer) {
			got.whole, got.left = nil, true
		} else if err := s.Apply([]crdt.Span{span}); err != nil {
			return true, err
		} else {
			found = true
		}
	}
	got.own = slices.DeleteFunc(got.own, func(rec record) bool { return s.isStranded(rec.spans) })
	s.commitMu.Lock()
	own = append(own, s.takeBack(got.own)...)
	s.commitMu.Unlock()
	found = found || len(own) > 0
	s.strand(own)
	if found || len(got.whole) > 0 {
		if err := s.checkpointLocked(ctx); err != nil {
			return found, err
		}
	}
	if len(got.whole) > 0 {
		if err := s.saveGivenUp(inOrder(got.late)); err != nil {
			return found, err
		}
	}
	for _, name := range got.whole {
		s.cfg.Log.Warn("a file that was kept has now been read whole", "file", name)
		if err := s.cfg.FS.Remove(name); err != nil {
			return found, err
		}
	}
	for i := 0; i < len(got.spent) && err == nil && !found; i++ {
		err = vfs.Discard(s.cfg.FS, got.spent[i])
	}
	s.hasUnread.Store(got.left || ownLeft || found || err != nil)
	return found, err
}

// rereadOwnLog returns what the store lacks of the listed files that were not read whole.
func (s *Store) rereadOwnLog() (wanted []crdt.Span, left bool, err error) {
	for i := range s.files.own {
		f := &s.files.own[i]
		if !f.unread {
			continue
		}
		spans, found, err := f.read(s.cfg.FS, &s.files.folder)
		if err := errors.Join(err, s.reportOwnFile(f, found)); err != nil {
			return nil, true, err
		}
		if spans = s.stillWanted(spans, s.Clock()); !s.isStranded(spans) {
			wanted = append(wanted, spans...)
		}
		left = left || f.unread
	}
	return wanted, left, nil
}

// isStranded reports that all of these spans are known already, and wait behind a hole.
func (s *Store) isStranded(spans []crdt.Span) bool {
	losses := s.superblock().losses
	return !slices.ContainsFunc(spans, func(span crdt.Span) bool {
		return !slices.ContainsFunc(losses, func(l loss) bool {
			_, known := slices.BinarySearchFunc(l.stranded, lastDot(span), func(other crdt.Span, dot clock.Dot) int { return lastDot(other).Compare(dot) })
			return known
		})
	})
}

// strand adds spans to their writers' losses. The caller holds checkpointMu.
func (s *Store) strand(spans []crdt.Span) {
	s.skips.note(spans)
	losses := slices.Clone(s.superblock().losses)
	for i := range losses {
		losses[i].stranded = slices.Clone(losses[i].stranded)
	}
	for _, span := range spans {
		i := slices.IndexFunc(losses, func(l loss) bool { return l.writer == span.Writer })
		if i < 0 { // an operator has cleared it meanwhile
			i = len(losses)
			losses = append(losses, loss{writer: span.Writer, round: s.draw(), sent: s.Seq(span.Writer), found: s.cfg.Wall().UnixMilli()})
		}
		losses[i].stranded = append(losses[i].stranded, span)
		losses[i].last = max(losses[i].last, span.To)
	}
	for i := range losses {
		losses[i].stranded = inOrder(losses[i].stranded)
	}
	s.showLosses(losses)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.ownChanges = s.ownChanges.Clone()
	for _, span := range spans {
		s.ownChanges.Raise(lastDot(span))
	}
}
