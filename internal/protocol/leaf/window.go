package leaf

import "time"

// window bounds the bytes of updates that are on their way to a leaf. The link's own queue cannot, since a modem or
// a proxy may take minutes' worth, and the leaf's pulses and answers would wait behind that.
//
// As in LEDBAT (RFC 6817), it grows while the round trip is near the least that has been seen, and shrinks otherwise.
type window struct {
	sent, received uint64
	extraBytes     uint64 // beyond leastWindowBytes
	leastTrip      time.Duration
	// marks has how much had been sent at each tick, as far as the leaf has yet to receive that.
	marks []mark
}

type mark struct {
	sent uint64
	at   time.Time
}

func (w *window) isOpen() bool { return w.sent-w.received < leastWindowBytes+w.extraBytes }

func (w *window) noteSent(bytes int, now time.Time) {
	w.sent += uint64(bytes)
	if n := len(w.marks); n > 0 && w.marks[n-1].at.Equal(now) {
		w.marks = w.marks[:n-1]
	}
	w.marks = append(w.marks, mark{w.sent, now})
}

func (w *window) noteReceived(bytes uint64, now time.Time) {
	if bytes <= w.received || bytes > w.sent {
		return
	}
	for w.marks[0].sent < bytes {
		w.marks = w.marks[1:]
	}
	trip, more, wasUsed := now.Sub(w.marks[0].at), bytes-w.received, 2*(w.sent-w.received) >= leastWindowBytes+w.extraBytes
	if w.received == 0 || trip < w.leastTrip {
		w.leastTrip = trip
	}
	if w.received = bytes; trip > 2*w.leastTrip+queueFor {
		w.extraBytes -= min(w.extraBytes, more/2)
	} else if wasUsed {
		w.extraBytes = min(w.extraBytes+2*more, mostWindowBytes)
	}
}
