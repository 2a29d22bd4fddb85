package keep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/window"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

const (
	// A peer has at most maxFetches, of which maxActive have begun.
	maxFetches, maxActive = 1024, 32
	// maxPaused parts stay open for their next fetch. Any other must then be copied.
	maxPaused = 64
	// These bound what has been asked for and has yet to be written: for one blob, and for all.
	maxAheadBytes, maxAllAheadBytes = 16 << 20, 64 << 20
	// sharedPieceBytes bounds a piece on the links of live changes, which may have to wait for all of it.
	sharedPieceBytes = 32 << 10
	// The window's own pieces are halved, unless they would fall under leastSplitBytes. It may be exceeded by one.
	leastSplitBytes = 4 << 10
	// Such a link's queue must also stay well under a second. Live changes pass that of any other, which may have what it takes to hide losses.
	sharedExtra, ownExtra = 200 * time.Millisecond, 2 * time.Second
	pieceWait             = 20 * time.Second
	// downlinkShare is what headers and lost packets leave.
	downlinkShare = 0.92
	// A keeper whose disk has not answered for hungAfter says so, and is passed over.
	hungAfter = 20 * time.Second
	// syncEvery is how much of a slow fetch a power cut can undo.
	syncEvery = 5 * time.Second
)

var (
	errBusy    = errors.New("too many files are being fetched")
	errLacking = errors.New("the source has no sound copy")
	errLater   = errors.New("the source cannot send it now")
)

// fetching is what all fetches share.
type fetching struct {
	aheadBytes int64
	paused     []*entry
}

// fetch brings one blob from one source. Invariant: written <= asked, and pieces are between the two.
type fetch struct {
	*entry
	from               *peer
	asked, written     int64
	pieces             map[int64]string
	syncedAt, workedAt time.Time
	// isOpen says that written is known. While isWorking, a job has the writer.
	isOpen, isWorking, isEnded bool
	// outcome is set once a piece has failed. No more are asked for, and it ends when those before that have been written.
	outcome    error
	unanswered int
}

func (k *Keep) startFetch(e *entry, source string) error {
	p := k.peer(source)
	switch {
	case k.host.Now().Before(e.failingUntil):
		return e.failure
	case slices.Contains(e.spoilt, source):
		return errLacking
	case e.changing > 0 || len(p.fetches) >= maxFetches:
		return errBusy
	}
	f := &fetch{entry: e, from: p, pieces: map[int64]string{}, syncedAt: k.host.Now()}
	k.paused = slices.DeleteFunc(k.paused, func(other *entry) bool { return other == e })
	if e.writer != nil {
		f.asked, f.written, f.isOpen = e.writer.Size(), e.writer.Size(), true
	}
	e.fetch = f
	// The shortest goes first, so that a film holds up no photo.
	at, _ := slices.BinarySearchFunc(p.fetches, e.Size, func(other *fetch, size int64) int { return count(other.Size-other.asked > size)*2 - 1 })
	p.fetches = slices.Insert(p.fetches, at, f)
	k.pump(p)
	return nil
}

// pump asks a peer for as many pieces as its window allows.
func (k *Keep) pump(p *peer) {
	if len(p.fetches) == 0 {
		return
	}
	most := maxPieceBytes
	if p.window.MostExtra = ownExtra; !k.hasOwnLink(p) {
		if most = sharedPieceBytes; !k.isApart {
			p.window.MostExtra = sharedExtra
		}
	}
	if k.cfg.KeepApart != nil {
		p.window.MostPerSec = downlinkShare * cmp.Or(float64(k.cfg.DownlinkBytesPerSec), k.host.Rates().Down)
	}
	for _, f := range slices.Clone(p.fetches[:min(len(p.fetches), maxActive)]) {
		if !f.isOpen || f.written == f.Size {
			k.work(f)
		}
		for f.isOpen && !f.isEnded && f.outcome == nil && f.asked < f.Size && f.asked-f.written < maxAheadBytes {
			piece := p.window.PieceBytesUpTo(2 * most)
			if piece > 2*leastSplitBytes {
				piece /= 2
			}
			length := int(min(int64(piece), f.Size-f.asked))
			if k.aheadBytes >= maxAllAheadBytes || !p.window.IsOpen(k.host.Now()) || p.name != k.cfg.Name && !k.affordToFetch(f.entry, length) {
				return
			}
			k.askForPiece(f, length)
		}
	}
}

func (k *Keep) askForPiece(f *fetch, length int) {
	p, w, offset := f.from, f.from.window, f.asked
	w.NoteSent(length, k.host.Now())
	f.unanswered++
	f.asked, k.aheadBytes = f.asked+int64(length), k.aheadBytes+int64(length)
	q := request{kind: askPiece, names: []string{f.Name}, size: f.Size, offset: offset, length: int64(length)}
	k.call(p, q, pieceWait, func(answer string, err error) {
		if err == nil && answer == string(rune(pieceLacking)) {
			err = errLacking
		} else if err == nil && (len(answer) != 1+length || answer[0] != pieceHere) {
			err = errLater
		}
		switch {
		case w != p.window:
		case err != nil: // which says nothing of the link's speed
			p.window, p.received = new(window.Window), 0
		default:
			p.received, p.usedAt = p.received+uint64(length), k.host.Now()
			w.NoteReceived(p.received, p.usedAt)
		}
		if f.unanswered--; err != nil {
			f.outcome = cmp.Or(f.outcome, err)
		} else if k.stats.FetchedBytes += int64(length); !f.isEnded {
			f.pieces[offset] = answer[1:]
		}
		if k.work(f); err != nil { // the others have a tick in which to fail too
			return
		}
		k.pump(p)
	})
}

// work starts a fetch's next job, if it has one: to open its part, or to write the pieces that have come in order.
func (k *Keep) work(f *fetch) {
	if f.isWorking || f.isEnded {
		return
	}
	var pieces []string
	end, now := f.written, k.host.Now()
	for ; f.pieces[end] != ""; end += int64(len(pieces[len(pieces)-1])) {
		pieces = append(pieces, f.pieces[end])
		delete(f.pieces, end)
	}
	isLast, syncs, as := f.isOpen && end == f.Size, now.Sub(f.syncedAt) > syncEvery, blob.Cached
	if f.isOpen && !isLast && pieces == nil {
		if f.outcome != nil && f.unanswered == 0 {
			k.endFetch(f)
		}
		return
	} else if syncs {
		f.syncedAt = now
	}
	if f.keeps {
		as = blob.Kept
	}
	var err error
	w, b, folder := f.writer, f.Blob, k.cfg.Folder
	f.isWorking, f.workedAt = true, now
	k.host.GoUrgently(func(context.Context) {
		if w == nil {
			if err = folder.CheckRoom(b.Size); err == nil {
				w, err = folder.Resume(b)
			}
		} else if err = w.WriteAll(pieces); err == nil && isLast {
			err = w.Commit(b, as)
		} else if err == nil && syncs {
			err = w.Sync()
		}
	}, func() {
		f.isWorking, f.writer = false, w
		if err != nil || isLast {
			k.closePart(f.entry)
			f.isEnded, f.outcome = true, k.noteOutcome(f, err, as)
		} else if !f.isOpen {
			f.asked, f.written, f.isOpen = w.Size(), w.Size(), true
		} else {
			k.aheadBytes, f.written = k.aheadBytes-(end-f.written), end
		}
		if f.isEnded {
			k.finish(f)
		} else {
			k.work(f)
		}
		k.pump(f.from)
	})
}

func (k *Keep) noteOutcome(f *fetch, err error, as blob.Form) error {
	switch {
	case err == nil:
		f.spoilt, f.isLost, k.cacheGrew = nil, false, k.cacheGrew || as == blob.Cached
		k.stats.Fetched++
	case !errors.Is(err, blob.ErrMismatch):
		f.failure, f.failingUntil, k.cacheGrew = err, k.host.Now().Add(downFor), true
		k.cfg.Log.Warn("could not store a file", "error", err)
		k.tell(f.entry, err)
	}
	return err
}

func (k *Keep) closePart(e *entry) {
	if e.writer != nil {
		e.writer.Close()
		e.writer = nil
	}
}

// endFetch keeps what has been written.
func (k *Keep) endFetch(f *fetch) {
	if !f.isEnded {
		if f.isEnded = true; !f.isWorking {
			k.finish(f)
		}
	}
}

func (k *Keep) finish(f *fetch) {
	e, p := f.entry, f.from
	e.fetch, k.aheadBytes = nil, k.aheadBytes-(f.asked-f.written)
	p.fetches = slices.DeleteFunc(p.fetches, func(other *fetch) bool { return other == f })
	if e.isGone {
		k.erase(e.id)
		k.closePart(e)
		return
	}
	if e.writer != nil {
		if k.paused = append(k.paused, e); len(k.paused) > maxPaused {
			k.closePart(k.paused[0])
			k.paused = k.paused[1:]
		}
	}
	if errors.Is(f.outcome, errLacking) || errors.Is(f.outcome, blob.ErrMismatch) {
		e.spoilt = append(e.spoilt, p.name)
	} else if f.outcome != nil {
		k.wait(e)
	}
	k.review(e)
}

// wait keeps an entry whose fetch has failed from starting another at once.
func (k *Keep) wait(e *entry) {
	for _, why := range []purpose{toMend, toRead} {
		if k.needs(e, why) {
			k.enqueue(e, why, false)
			if g := k.groupFor(e.Origin, why); why == toRead {
				g.pause, g.dueAt = 0, k.host.Now().Add(time.Second)
			}
		}
	}
}
