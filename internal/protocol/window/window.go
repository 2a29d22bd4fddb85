// Package window bounds the bulk data that is on its way over a leaf's link.
//
// The link's own queue cannot, since a modem or a proxy may take minutes' worth. Small frames would wait behind
// that, and so would TCP's acknowledgements of the other direction, which then takes seconds to mend a lost packet.
//
// As in BBR, the bound is what the link has lately delivered in its least round trip, and a little more.
package window

import "time"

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
)

// Window is one direction of a link. Its zero value is ready for use.
type Window struct {
	sent, received uint64
	// marks has the state at each sending, as far as that has yet to be received.
	marks       []mark
	leastTrip   time.Duration
	bytesPerSec float64
	ratedAt     time.Time
}

type mark struct {
	sent, received uint64
	at             time.Time
	// filled says that the window was in use, so that a low rate is the link's doing.
	filled bool
}

func (w *Window) bytes() uint64 {
	if w.ratedAt.IsZero() {
		return firstBytes
	}
	span := w.leastTrip + queueFor
	if w.bytesPerSec > fastBytesPerSec {
		span += 2 * w.leastTrip
	}
	return uint64(min(max(w.bytesPerSec*span.Seconds(), leastBytes), mostBytes))
}

// IsOpen reports whether another piece may be sent.
func (w *Window) IsOpen() bool { return w.sent-w.received < w.bytes() }

// PieceBytes is the most to send at once. The receiver must say what it has at least that often.
func (w *Window) PieceBytes() int { return int(min(max(w.bytes()/4, leastPieceBytes), mostPieceBytes)) }

// SentBytes counts all that has been sent.
func (w *Window) SentBytes() uint64 { return w.sent }

// NoteSent counts a piece.
func (w *Window) NoteSent(bytes int, now time.Time) {
	w.sent += uint64(bytes)
	w.marks = append(w.marks, mark{w.sent, w.received, now, !w.IsOpen()})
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
	w.received = bytes
	if rate := float64(bytes-m.received) / trip.Seconds(); (filled || m.filled) && (rate >= w.bytesPerSec || now.Sub(w.ratedAt) > rateLasts) {
		w.bytesPerSec, w.ratedAt = rate, now
	}
}
