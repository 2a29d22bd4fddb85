package relay

import (
	"cmp"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A link carries one run at a time, in chunks, and a long one may take it for minutes.
// So the tail passes it, and so does a run of up to smallRunBytes, in one frame.
const smallRunBytes = 4 << 10

// serveFetch sends a little for each kind of fetch: from the tail, a small run that passes, and the run in hand.
func (r *Relay) serveFetch(p *peer) (sent int) {
	room := min(rowsPerByte*r.cfg.ChunkBytes, maxLiveBytes)
	var small, long *tie
	if t := p.sending; t != nil && t.run.lost {
		p.sending = nil
	}
	for i := 0; i < len(p.fetches) && room > 0; i++ {
		t := p.fetches[i]
		if t == p.sending {
			continue
		}
		if r.skipCut(t); r.fromTail(t.stream, t.cursor, t.hadRun) {
			room = r.take(t, room)
		}
		if t.cursor >= t.stream.have && !t.stream.coming.serves(t.cursor) {
			t.notify(verbDone, feedLive)
			i--
			continue
		}
		if room <= 0 {
			break
		}
		if !t.run.serves(t.cursor) {
			t.run = r.nextRun(t.stream, t.cursor, t.hadRun)
		}
		if t.run == nil && t.stream.coming.serves(t.cursor) {
			t.run = t.stream.coming
		}
		switch {
		case t.run == nil:
			r.scan.wanted = true
		case t.run.packed == nil:
		case p.sending != nil && len(t.run.packed) <= smallRunBytes && t.run.lacking == 0:
			small = cmp.Or(small, t)
		default:
			long = cmp.Or(long, t)
		}
	}
	if sent = r.sendBatch(p); small != nil {
		sent += r.sendChunk(small, 0, len(small.run.packed))
	}
	if p.sending == nil && long != nil {
		p.sending, p.sentBytes = long, 0
	}
	if t := p.sending; t != nil && p.sentBytes < len(t.run.packed) {
		from := p.sentBytes
		p.sentBytes = min(from+r.cfg.ChunkBytes, len(t.run.packed))
		sent += r.sendChunk(t, from, p.sentBytes)
	}
	return sent
}

// sendChunk sends those bytes of the fetch's run.
func (r *Relay) sendChunk(t *tie, from, to int) (sent int) {
	p, u := t.peer, t.run
	size := len(u.packed) + u.lacking
	b := wire.AppendUvarint(wire.AppendUint64(r.newFrame(frameChunk), uint64(t.stream.writer)), uint64(size))
	if b = wire.AppendUvarint(b, uint64(from)); from == 0 {
		b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(u.from)), uint64(u.to))
		u.copies++
	}
	b = append(b, u.packed[from:to]...)
	if r.send(p, b); to < size {
		return len(b)
	}
	// The neighbour may have asked again meanwhile, from before this run.
	if u.serves(t.cursor) {
		t.cursor, t.hadRun = u.to, !u.short
	}
	if t.run, t.servedAt = nil, r.host.Now(); p.sending == t {
		p.sending = nil
	}
	// What has been written since is usually little, and should not wait for another turn.
	if t.hadRun && r.fromTail(t.stream, t.cursor, true) {
		r.take(t, maxLiveBytes)
		sent = r.sendBatch(p)
	}
	if t.cursor >= t.stream.have && !t.stream.coming.serves(t.cursor) {
		t.notify(verbDone, feedLive)
	}
	return sent + len(b)
}
