package window

import "time"

const (
	// FirstPartBytes is where a [Part] begins. It goes no lower than leastPartBytes.
	FirstPartBytes, leastPartBytes = 4 << 10, 1 << 10
	// A part may add up to partTime to a round trip.
	partTime = time.Second
)

// Part is the window of an exchange that has one frame on its way at a time. Live changes wait behind that frame
// on every link that it crosses, so it is sized by how much the one before added to the round trip. Its zero value is ready for use.
type Part struct {
	bytes    int
	quickest time.Duration
}

// Bytes is the size of the next, up to most.
func (p *Part) Bytes(most int) int {
	if p.bytes == 0 {
		p.bytes = FirstPartBytes
	}
	p.bytes = min(p.bytes, most)
	return p.bytes
}

// NoteTrip takes the round trip of a frame that had no part.
func (p *Part) NoteTrip(took time.Duration) {
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
}

// NoteAnswer takes that of the last part.
func (p *Part) NoteAnswer(took time.Duration) {
	isFirst := p.quickest == 0
	p.NoteTrip(took)
	switch added := took - p.quickest; {
	case added > partTime, isFirst && took > 2*partTime:
		p.bytes = max(p.bytes/2, leastPartBytes)
	case added < partTime/3:
		p.bytes *= 2
	}
}
