// Package window bounds the bulk data that is on its way over a link.
//
// The link's own queue cannot, since a modem or a proxy may take minutes' worth. Small frames would wait behind
// that, and so would TCP's acknowledgements of the other direction, which then takes seconds to mend a lost packet.
//
// As in BBR, the bound is what the link has lately delivered in its least round trip, and a little more.
package window

import (
	"slices"
	"time"
)

const (
	// A window begins at firstBytes, and stays between the other two.
	firstBytes, leastBytes, mostBytes = 8 << 10, 3 << 10, 8 << 20
	// It lets a queue of queueFor build up. A link of over fastBytesPerSec loses a packet in most
	// round trips, which holds up all behind it for one more. So that gets two round trips extra.
	queueFor, fastBytesPerSec = 250 * time.Millisecond, 24 << 10
	// rateLasts is how long the best rate is believed.
	rateLasts = 10 * time.Second
	// A piece is a quarter of the window, between one packet and one TLS record.
	leastPieceBytes, mostPieceBytes = 1300, 16_000
	// On a thin link, pieces are at least this far apart. Sent together they would share a TLS record, and all arrive with the last.
	pieceGap = 10 * time.Millisecond
	// A full, thin link never shows its least round trip. So it is drained now and then for a *probe*, a piece of probeBytes
	// that goes alone. That costs about two round trips, so the pause before one is pauseTrips of them, and leastPause more.
	// The first piece is as small, and has a gap after it, but nothing waits for its receipt.
	probeBytes, pauseTrips, leastPause = 256, 30, 20 * time.Second
)

// Window is one direction of a link. Its zero value is ready for use.
type Window struct {
	// Floor, if not zero, may always be on its way. Such a window is never probed.
	Floor int

	sent, received uint64
	// marks has the state at each sending, as far as that has yet to be received.
	marks []mark
	// probed is the round trips of the last probes. The least round trip rises to the least of them, in case the path has changed.
	probed      [3]time.Duration
	leastTrip   time.Duration
	bytesPerSec float64
	ratedAt     time.Time
	shutUntil   time.Time
	probing     bool
	probeAt     time.Time
}

type mark struct {
	sent, received uint64
	at             time.Time
	// filled says that the window was in use, so that a low rate is the link's doing.
	filled  bool
	isProbe bool
}

func (w *Window) bytes() uint64 {
	if w.ratedAt.IsZero() {
		return uint64(max(firstBytes, w.Floor))
	}
	span := w.leastTrip + queueFor
	if w.bytesPerSec > fastBytesPerSec {
		span += 2 * w.leastTrip
	}
	return uint64(min(max(w.bytesPerSec*span.Seconds(), leastBytes, float64(w.Floor)), mostBytes))
}

// IsOpen reports whether another piece may be sent.
func (w *Window) IsOpen(now time.Time) bool {
	return !w.NeedsReceipt() && (w.probing || !now.Before(w.shutUntil))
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
func (w *Window) PieceBytes() int {
	if w.probing || w.isFresh() {
		return probeBytes
	}
	return int(min(max(w.bytes()/4, leastPieceBytes), mostPieceBytes))
}

// SentBytes counts all that has been sent.
func (w *Window) SentBytes() uint64 { return w.sent }

// NoteSent counts a piece.
func (w *Window) NoteSent(bytes int, now time.Time) {
	if w.hasGapAfter(bytes) {
		w.shutUntil = now.Add(pieceGap)
	}
	w.sent += uint64(bytes)
	w.marks = append(w.marks, mark{w.sent, w.received, now, w.isFull(), w.probing})
	if w.isFull() && w.probeAt.IsZero() {
		w.probeAt = now.Add(leastPause)
	}
	w.probing = w.probing || w.isFull() && w.isThin() && now.After(w.probeAt)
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
	if w.received == 0 || trip < w.leastTrip {
		w.leastTrip = trip
	}
	if w.received = bytes; m.isProbe && w.probing {
		w.probed = [...]time.Duration{w.probed[1], w.probed[2], trip}
		w.leastTrip = max(w.leastTrip, slices.Min(w.probed[:]))
		w.probing, w.probeAt = false, now.Add(leastPause+pauseTrips*w.leastTrip)
	}
	if rate := float64(bytes-m.received) / trip.Seconds(); (filled || m.filled) && (rate >= w.bytesPerSec || now.Sub(w.ratedAt) > rateLasts) {
		w.bytesPerSec, w.ratedAt = rate, now
	}
}
