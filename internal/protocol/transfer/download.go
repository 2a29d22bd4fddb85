package transfer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// download is a piece on its way in.
//
// Two holders may make different bytes for one piece, if they run different builds.
// The first block to arrive decides which copy this is, by its checksum. Later
// requests name that checksum, and a holder of another copy answers that it lacks it.
type download struct {
	set   *Set
	piece Piece
	// wantedAs is the base that it had before [Set.Form].
	wantedAs uint64
	// origin sent the first block. Until one has, it is nil and the size is unknown.
	origin *link
	content

	// Invariant: each block is in exactly one of these three.
	unasked  []int // offsets
	requests []*request
	blocks   []string // by offset, in units of the block size

	gotBytes       int
	beganAt, gotAt time.Time // of the first block, and the latest
	restarts       int
	// helped says that some block came from another link than the origin. If the
	// piece then fails its checksum, it is fetched again solo to learn whose fault that is.
	helped, solo bool
	isResumed    bool // it has taken up a [remnant]
}

// request is a block that a link has been asked for.
type request struct {
	download *download
	link     *link
	offset   int
	at       time.Time
	moves    int // how often this block has been taken from a slow link
	// waited, if the request is a repeat, is how long the other link had been silent.
	waited time.Duration
	// recalledFor is the link that will take the request over, if this one gives it back.
	recalledFor *link
	// chargeBytes is its part of the link's window, and aheadBytes all that was then asked of the link.
	chargeBytes, aheadBytes int
	unsizedBytes            int // its part of the link's
	downlinkBytes           int // what that has been charged
}

func (s *Set) begin(index int) *download {
	d := &download{set: s, piece: Piece{index, s.bases[index]}, wantedAs: s.bases[index], unasked: []int{0}}
	if s.Form != nil {
		d.piece.Base = s.Form(d.piece)
	}
	s.wanted.remove(index)
	delete(s.bases, index)
	s.downloads = append(s.downloads, d)
	s.begun = true
	s.keeper.Began()
	return d
}

func (d *download) request(l *link, offset int) *request {
	t := d.set.t
	now := t.host.Now()
	if !l.awaitsPong && now.Sub(l.pingedAt) > pingEvery {
		l.awaitsPong = true
		l.pingedAt = now
		l.ping(d.set.key.topic, nil)
	}
	if len(l.requests) == 0 {
		l.heardAt = now
	}
	q := &request{download: d, link: l, offset: offset, at: now}
	remaining := d.size - offset
	if d.origin == nil {
		remaining = max(d.set.PieceBytes, 1)
		q.unsizedBytes = remaining
	}
	q.chargeBytes = min(t.blockBytes, remaining)
	l.unsizedBytes += q.unsizedBytes
	l.askedBytes += q.chargeBytes
	if !l.isLocal {
		q.downlinkBytes = q.chargeBytes
		t.downlink.charge(q.downlinkBytes)
	}
	q.aheadBytes = l.askedBytes
	l.requests = append(l.requests, q)
	d.requests = append(d.requests, q)
	d.claim(offset)
	if !d.set.memberOn(l).takeVolunteered(d.piece, offset) {
		d.set.post(l, message{kind: kindRequest, piece: d.piece, offset: offset, length: t.blockBytes, sum: d.sum})
	}
	return q
}

// claim takes an offset out of those that are unasked.
func (d *download) claim(offset int) {
	if i := slices.Index(d.unasked, offset); i == 0 {
		d.unasked = d.unasked[1:]
	} else if i > 0 {
		d.unasked = slices.Delete(d.unasked, i, i+1)
	}
}

// retract ends a request, and makes its block unasked again.
func (q *request) retract() {
	isThis := func(other *request) bool { return other == q }
	d := q.download
	q.link.requests = slices.DeleteFunc(q.link.requests, isThis)
	if q.recalledFor != nil {
		q.recalledFor.recalls--
	}
	q.link.askedBytes -= q.chargeBytes
	d.set.t.downlink.charge(-q.downlinkBytes)
	q.link.unsizedBytes -= q.unsizedBytes
	d.requests = slices.DeleteFunc(d.requests, isThis)
	d.unasked = append(d.unasked, q.offset)
}

// cancel is retract for a request that the peer has yet to answer.
func (q *request) cancel() {
	q.retract()
	q.download.set.post(q.link, message{kind: kindCancel, piece: q.download.piece, offset: q.offset})
}

// recall asks the peer to give a request back. Either that or the block will come.
func (q *request) recall(successor *link) {
	q.recalledFor = successor
	successor.recalls++
	q.download.set.post(q.link, message{kind: kindCancel, piece: q.download.piece, offset: q.offset})
}

// moveTo makes a request that has been retracted of another link.
func (q *request) moveTo(l *link) *request {
	moved := q.download.request(l, q.offset)
	moved.moves = min(q.moves+1, 10)
	return moved
}

// requestFor finds the open request that a peer's message answers, if there is one.
func (s *Set) requestFor(l *link, m *message) *request {
	if s == nil {
		return nil
	}
	d := s.download(m.piece.Index)
	if d == nil || d.piece != m.piece {
		return nil
	}
	if q := d.requestAt(m.offset); q != nil && q.link == l {
		return q
	}
	return nil
}

func (t *Transfer) receiveCancelled(l *link, s *Set, m *message) {
	q := s.requestFor(l, m)
	if q == nil || q.recalledFor == nil {
		return
	}
	q.retract()
	successor := q.recalledFor
	if t.link(successor.id) != nil && len(successor.requests) < maxRequests {
		q.moveTo(successor)
		t.flushAlone(successor, true)
	}
}

func (d *download) requestAt(offset int) *request {
	for _, q := range d.requests {
		if q.offset == offset {
			return q
		}
	}
	return nil
}

// end forgets the download, finished or not.
func (d *download) end() {
	d.putAside()
	for len(d.requests) > 0 {
		d.requests[0].cancel()
	}
	d.set.downloads = slices.DeleteFunc(d.set.downloads, func(other *download) bool { return other == d })
}

// restart asks for a first block again, of whichever copy.
func (d *download) restart() {
	d.putAside()
	for len(d.requests) > 0 {
		d.requests[0].cancel()
	}
	*d = download{set: d.set, piece: d.piece, wantedAs: d.wantedAs, solo: d.solo, restarts: min(d.restarts+1, 10), unasked: []int{0}}
}

func (t *Transfer) receiveLack(l *link, s *Set, lack *message) {
	q := s.requestFor(l, lack)
	if q == nil {
		return
	}
	d, m := q.download, s.memberOn(l)
	now := t.host.Now()
	l.heardAt = now
	q.retract()
	if m != nil && !m.joined { // it was wrong to assume that the peer has the set
		m.held = holdings{}
	}
	if d.origin != nil && d.origin != l && d.isStuck(now) {
		d.restart() // this link has another copy, so it may be asked at once
		return
	}
	if m != nil {
		m.noteLack(d.piece.Index)
	}
	if d.origin == l {
		d.restart()
	}
}

// isStuck reports that the copy that was begun has stopped coming, or is coming very slowly.
func (d *download) isStuck(now time.Time) bool {
	t := d.set.t
	if t.link(d.origin.id) == nil && len(d.requests) == 0 {
		return true
	}
	timeout := restartAfter << d.restarts
	return now.Sub(d.gotAt) > timeout+2*t.took || now.Sub(d.beganAt) > timeout && 4*d.gotBytes < d.size
}

func (t *Transfer) receiveBlock(l *link, topic host.Topic, s *Set, block *message) {
	now := t.host.Now()
	t.inflow.Add(len(block.data))
	if !l.isLocal {
		t.downlink.noteBlock(len(block.data))
	}
	l.heardAt = now
	d := s.downloadFor(block)
	if d == nil {
		t.traffic[topic].DuplicateBytes += int64(len(block.data))
		t.noteDuplicate()
		return
	}
	switch q := d.requestAt(block.offset); {
	case q == nil:
	case q.link == l:
		t.noteAnswer(q, now)
		q.retract()
	default: // it was moved from this link too late
		t.took = average(t.took, q.waited+now.Sub(q.at))
		t.noteDuplicate()
		q.cancel()
	}
	d.claim(block.offset)
	d.store(l, block, now)
	if d.gotBytes == d.size {
		d.finish()
	}
}

func (t *Transfer) noteDuplicate() {
	t.moveCredit = 0
	t.duplicates = min(t.duplicates+1, 3)
}

func (t *Transfer) noteAnswer(q *request, now time.Time) {
	took := now.Sub(q.at)
	q.link.adaptWindow(q, took, t.blockBytes)
	t.took = average(t.took, took)
	if took < q.waited/2 {
		t.moveCredit = min(t.moveCredit+2, maxMoveCredit)
		t.duplicates = max(0, t.duplicates-1)
	}
}

// downloadFor returns the download that needs a block, or nil if none does.
// A block need not have been asked for: see [Set.Push].
func (s *Set) downloadFor(block *message) *download {
	if s == nil || s.keeper == nil {
		return nil
	}
	index, blockBytes := block.piece.Index, s.t.blockBytes
	if block.offset%blockBytes != 0 || len(block.data) != min(blockBytes, block.size-block.offset) {
		return nil
	}
	d := s.download(index)
	if d == nil && s.wanted.contains(index) && s.keeper.Accepts() {
		d = s.begin(index)
	}
	switch {
	case d == nil || d.piece != block.piece:
		return nil
	case d.origin == nil && block.offset == 0:
		return d
	case d.origin == nil || d.sum != block.sum || d.size != block.size:
		return nil
	case block.offset == d.size || d.blocks[block.offset/blockBytes] != "":
		return nil
	}
	return d
}

func (d *download) store(from *link, block *message, now time.Time) {
	s := d.set
	blockBytes := s.t.blockBytes
	if d.origin == nil {
		d.origin = from
		d.beganAt = now
		d.size = block.size
		d.sum = block.sum
		d.blocks = make([]string, d.size/blockBytes+1)
		for offset := blockBytes; offset < d.size; offset += blockBytes {
			d.unasked = append(d.unasked, offset)
		}
		if !d.solo {
			d.resume()
		}
		s.PieceBytes += (d.size - s.PieceBytes) / 4
		if !s.Urgent || d.piece.Index > 0 { // that one describes the others, and is not like them
			s.sizedPieces, s.sizedBytes = s.sizedPieces+1, s.sizedBytes+int64(d.size)
		}
	}
	d.blocks[block.offset/blockBytes] = block.data
	d.gotBytes += len(block.data)
	d.gotAt = now
	d.helped = d.helped || from != d.origin
	s.receivedBytes += int64(len(block.data))
}

func (d *download) finish() {
	s := d.set
	body := d.blocks[0]
	if len(body) < d.size {
		body = strings.Join(d.blocks, "")
	}
	if xxh3.HashString(body) == d.sum {
		d.end()
		s.keeper.Deliver(d.piece, Blob{body, d.sum}, d.origin.depot)
		return
	}
	s.t.traffic[s.key.topic].BadPieces++
	if !d.helped {
		s.t.Suspects.BlameSince(d.beganAt, d.origin.depot, fmt.Errorf("piece %d failed its checksum", d.piece.Index))
	}
	d.solo = true
	d.restart()
	s.keeper.Damaged()
}
