// Package window bounds the bulk data that is on its way over a link.
//
// The link's own queue cannot, since a modem or a proxy may take minutes' worth. Small frames would wait behind
// that, and so would TCP's acknowledgements of the other direction, which then takes seconds to mend a lost packet.
//
// As in BBR, the bound is what the link has lately delivered in its least round trip, and a little more.
//
// A longer round trip lowers that rate, and so the window, which is right only if the queue is this sender's. If it is another
// flow's, the window would shrink to nothing. So it shrinks only after a probe has shown whose the queue is. See journal 671.
package window

import (
	"time"
)

const (
	// A window begins at firstBytes, and stays between the other two.
	firstBytes, leastBytes, mostBytes = 8 << 10, 3 << 10, 8 << 20
	// It lets a queue of queueFor build up. A link of over fastBytesPerSec loses a packet in most
	// round trips, which holds up all behind it for one more. So that gets two round trips extra.
	queueFor, fastBytesPerSec = 250 * time.Millisecond, 24 << 10
	// With [Window.MostExtra] it gets those in full only once a round trip holds lossyBytes, and in proportion before.
	lossyBytes = 256 << 10
	// The best rate is believed for rateLasts. If the best since then is under keptShare of it, a probe must find out why.
	rateLasts, keptShare = 10 * time.Second, 0.85
	// A piece is a quarter of the window, between one packet and one TLS record.
	leastPieceBytes, mostPieceBytes = 1300, 16_000
	// On a thin link, pieces are at least this far apart. Sent together they would share a TLS record, and all arrive with the last.
	pieceGap = 10 * time.Millisecond
	// A paced window may go paceGain times in a round trip, or it would never be full, and so never grow. It may make up for paceBurst of unused time.
	paceGain, paceBurst = 1.5, 60 * time.Millisecond
	// One is held back by [Window.MostPerSec] if it has reached pacedShare of that, and a piece has met no queue within calmTrips.
	pacedShare, calmTrips = 0.8, 4
	// A full, thin link never shows its least round trip. So it is drained now and then too, for a *probe*: a piece of probeBytes
	// that goes alone. That costs about two round trips, so the pause before one is pauseTrips of them, and leastPause more.
	// The first piece is as small, and has a gap after it, but nothing waits for its receipt.
	probeBytes, pauseTrips, leastPause = 256, 30, 20 * time.Second
)

// Window is one direction of a link. Its zero value is ready for use.
type Window struct {
	// Floor, if not zero, may always be on its way. Such a window is never probed.
	Floor int
	// MostExtra, if not zero, bounds the queue that is allowed for lost packets. A link then stalls briefly after each.
	MostExtra time.Duration
	// MostPerSec, if not zero, is what the link is known to carry. Such a window is then paced. See journal 1041.
	MostPerSec float64

	sent, received uint64
	// marks has the state at each sending, as far as that has yet to be received.
	marks []mark
	// receivedSentAt is when the latest piece to be received had been sent.
	receivedSentAt time.Time
	leastTrip      time.Duration
	// bytesPerSec is the best rate, as of ratedAt, and recentPerSec the best since.
	bytesPerSec, recentPerSec float64
	ratedAt                   time.Time
	shutUntil, pacedUntil     time.Time
	// isShared says that the last probe met another flow's queue. That swings widely, so the window gets two round trips extra.
	isShared bool
	// isPaced says that its pace holds it back, so that it can have those too and make no queue. A piece last met none at calmAt.
	isPaced bool
	calmAt  time.Time
	probing bool
	probeAt time.Time
}

type mark struct {
	sent, received uint64
	// since is [Window.receivedSentAt], or at if nothing else was on its way.
	at, since time.Time
	// filled says that the window was in use, so that a low rate is the link's doing.
	filled  bool
	isProbe bool
}

func (w *Window) bytes() uint64 {
	if w.ratedAt.IsZero() {
		return uint64(max(firstBytes, w.Floor))
	}
	span := w.leastTrip + queueFor
	if w.isPaced {
		span += min(w.MostExtra, 2*w.leastTrip)
	} else if w.MostExtra > 0 {
		span += min(w.MostExtra, time.Duration(2*float64(w.leastTrip)*min(1, w.bytesPerSec*w.leastTrip.Seconds()/lossyBytes)))
	} else if w.bytesPerSec > fastBytesPerSec || w.isShared {
		span += 2 * w.leastTrip
	}
	return uint64(min(max(w.bytesPerSec*span.Seconds(), leastBytes, float64(w.Floor)), mostBytes))
}

// IsOpen reports whether another piece may be sent.
func (w *Window) IsOpen(now time.Time) bool {
	return !w.NeedsReceipt() && (w.probing || !now.Before(w.shutUntil) && !now.Before(w.pacedUntil))
}

// NeedsReceipt reports that nothing else will open it. That may follow a receipt too, since a late one shrinks it.
func (w *Window) NeedsReceipt() bool { return w.isFull() || w.probing && w.sent > w.received }

func (w *Window) isFull() bool { return w.sent-w.received >= w.bytes() }
func (w *Window) isThin() bool {
	return w.Floor == 0 && !w.ratedAt.IsZero() && w.bytesPerSec <= fastBytesPerSec
}

// isFresh reports that the next piece is the first, which times the link.
func (w *Window) isFresh() bool { return w.sent == 0 && w.Floor == 0 }

// hasGapAfter reports whether the next piece should travel alone.
func (w *Window) hasGapAfter(bytes int) bool {
	return w.isFresh() || w.isThin() && bytes >= leastPieceBytes
}

// Shuts reports whether a piece of that size will shut the window.
func (w *Window) Shuts(bytes int) bool {
	return w.probing || w.hasGapAfter(bytes) || w.sent+uint64(bytes)-w.received >= w.bytes()
}

// PieceBytes is the most to send at once. The receiver must say what it has at least that often, and whenever the window [Window.NeedsReceipt].
func (w *Window) PieceBytes() int { return w.PieceBytesUpTo(mostPieceBytes) }

// PieceBytesUpTo is that, for an owner whose pieces may be longer than a TLS record.
func (w *Window) PieceBytesUpTo(most int) int {
	if w.probing || w.isFresh() {
		return probeBytes
	}
	return int(min(max(w.bytes()/4, leastPieceBytes), uint64(most)))
}

// SentBytes counts all that has been sent.
func (w *Window) SentBytes() uint64 { return w.sent }

// NoteSent counts a piece.
func (w *Window) NoteSent(bytes int, now time.Time) {
	if w.hasGapAfter(bytes) {
		w.shutUntil = now.Add(pieceGap)
	}
	w.pace(bytes, now)
	if w.sent == w.received {
		w.receivedSentAt = now
	}
	w.sent += uint64(bytes)
	w.marks = append(w.marks, mark{w.sent, w.received, now, w.receivedSentAt, w.isFull(), w.probing})
	if w.isFull() && w.probeAt.IsZero() {
		w.probeAt = now.Add(leastPause)
	}
	w.probing = w.probing || w.isFull() && w.isThin() && now.After(w.probeAt)
}

// isExact reports that the link is known to hold less than lossyBytes. Any other must be overrated and asked in bursts, or its window would grow too slowly.
func (w *Window) isExact() bool {
	return w.MostPerSec > 0 && w.leastTrip > 0 && w.MostPerSec*w.leastTrip.Seconds() < lossyBytes
}

func (w *Window) pace(bytes int, now time.Time) {
	perSec := w.MostPerSec
	if perSec == 0 {
		return
	} else if w.isExact() { // a window opens all at once after a stall
		perSec = min(perSec, paceGain*float64(w.bytes())/w.leastTrip.Seconds())
	}
	if earliest := now.Add(-paceBurst); w.pacedUntil.Before(earliest) {
		w.pacedUntil = earliest
	}
	w.pacedUntil = w.pacedUntil.Add(time.Duration(float64(bytes) / perSec * float64(time.Second)))
}

// NoteReceived takes the receiver's word of how much it has had in all.
func (w *Window) NoteReceived(bytes uint64, now time.Time) {
	if bytes <= w.received || bytes > w.sent {
		return
	}
	filled := false
	for ; w.marks[0].sent < bytes; w.marks = w.marks[1:] {
		filled = filled || w.marks[0].filled
	}
	m := w.marks[0]
	trip := max(now.Sub(m.at), time.Millisecond)
	rate := float64(bytes-m.received) / trip.Seconds()
	if w.isExact() { // all that a lost packet has held up comes at once, though it crossed no faster than it was sent
		rate = float64(bytes-m.received) / max(trip, m.at.Sub(m.since)).Seconds()
	}
	if w.received == 0 || trip < w.leastTrip {
		w.leastTrip = trip
	}
	if w.MostPerSec > 0 && (trip-w.leastTrip-queueFor/2).Seconds() < float64(bytes-w.received)/w.MostPerSec {
		w.calmAt = now
	}
	w.isPaced = w.MostPerSec > 0 && w.bytesPerSec >= pacedShare*w.MostPerSec && now.Sub(w.calmAt) < calmTrips*w.leastTrip
	w.received, w.receivedSentAt = bytes, m.at
	switch {
	case m.isProbe && w.probing:
		w.noteProbe(trip, now)
	case filled || m.filled:
		w.noteRate(rate, now)
	}
}

func (w *Window) noteRate(rate float64, now time.Time) {
	w.recentPerSec = max(w.recentPerSec, rate)
	switch {
	case rate >= w.bytesPerSec:
		w.setRate(rate, now)
	case now.Sub(w.ratedAt) <= rateLasts:
	case w.recentPerSec >= keptShare*w.bytesPerSec || w.Floor > 0:
		w.setRate(w.recentPerSec, now)
	default:
		w.probing = true
	}
}

// noteProbe takes the round trip of a link that had nothing else of this window's on it. If that has grown, the path
// is longer or another flow has filled its queue, and the window must grow too. Otherwise a lower rate is all that the link can do.
//
// A probe may also be slow because it was lost. The next piece then finds the link as empty, and puts that right.
func (w *Window) noteProbe(trip time.Duration, now time.Time) {
	if w.isShared = trip > w.leastTrip+queueFor/2; w.isShared || w.recentPerSec == 0 {
		w.setRate(w.bytesPerSec, now)
	} else if now.Sub(w.ratedAt) > rateLasts {
		w.setRate(w.recentPerSec, now)
	}
	w.leastTrip = trip
	w.probing, w.probeAt = false, now.Add(leastPause+pauseTrips*trip)
}

func (w *Window) setRate(bytesPerSec float64, now time.Time) {
	w.bytesPerSec, w.recentPerSec, w.ratedAt = bytesPerSec, 0, now
}
