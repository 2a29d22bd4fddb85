package transfer

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// One piece may be minutes of a thin link. So its blocks outlast its download, its set and the process. They are known by the
// piece's checksum, and are taken up when a first block has that one, in any set and from any source. See journal 870.

// content names the bytes of a piece.
type content struct {
	sum  uint64
	size int
}

// remnant is the blocks of a piece that nobody is being asked for.
type remnant struct {
	content
	blocks []string // as in [download]
	bytes  int
	// unwantedFor is how long the node has had links, and nothing to ask of them.
	unwantedFor time.Duration
}

// isLong reports that more has come of a piece than would come again with its first block, and that it has many.
func (d *download) isLong() bool { return len(d.blocks) > fewBlocks && d.gotBytes > d.set.t.blockBytes }

// putAside is called before a download drops its blocks. It keeps those of an unfinished one.
func (d *download) putAside() {
	if d.isLong() && d.gotBytes < d.size {
		d.set.t.remnants = append(d.set.t.remnants, &remnant{content: d.content, blocks: d.blocks, bytes: d.gotBytes})
	}
}

// resume follows a download's first block.
func (d *download) resume() {
	t := d.set.t
	i := slices.IndexFunc(t.remnants, func(r *remnant) bool { return r.content == d.content })
	if i < 0 {
		return
	}
	for index, block := range t.remnants[i].blocks {
		if index > 0 && block != "" {
			d.blocks[index], d.gotBytes = block, d.gotBytes+len(block)
		}
	}
	d.unasked = slices.DeleteFunc(d.unasked, func(offset int) bool { return d.blocks[offset/t.blockBytes] != "" })
	d.helped, d.isResumed = true, true
	t.remnants = slices.Delete(t.remnants, i, i+1)
}

// trimRemnants drops those that the node has shown no need of, and the oldest if there are too many. The newest may be of any size.
func (t *Transfer) trimRemnants(elapsed time.Duration) {
	if len(t.remnants) == 0 {
		return
	}
	isIdle := len(t.links) > 0 && !slices.ContainsFunc(t.links, func(l *link) bool { return len(l.requests) > 0 })
	bytes := 0
	for i, r := range slices.Backward(t.remnants) {
		if isIdle {
			r.unwantedFor += elapsed
		}
		if r.unwantedFor > remnantLife || bytes > 0 && bytes+r.bytes > maxRemnantBytes {
			t.remnants = slices.Delete(t.remnants, 0, i+1)
			return
		}
		bytes += r.bytes
	}
}

// unfinished is for the [resume.Disk].
func (t *Transfer) unfinished() (all []resume.Unfinished) {
	add := func(c content, blocks []string) {
		name := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(nil, c.sum), uint64(c.size)), uint64(t.blockBytes))
		all = append(all, resume.Unfinished{Name: string(name), Parts: len(blocks), Part: func(i int) string { return blocks[i] }})
	}
	for _, s := range t.sets { // the disk sorts them
		for _, d := range s.downloads {
			if d.isLong() {
				add(d.content, d.blocks)
			}
		}
	}
	for _, r := range t.remnants {
		add(r.content, r.blocks)
	}
	return all
}

// recover makes a remnant of what the last process saved, if its blocks were of the same size.
func (t *Transfer) recover(f resume.Found) {
	in := wire.NewReader(f.Name)
	r := &remnant{content: content{in.Uint64(), readAtMost(in, maxPieceBytes)}}
	if in.Uvarint() != uint64(t.blockBytes) || in.Done() != nil {
		return
	}
	r.blocks = make([]string, r.size/t.blockBytes+1)
	for i := range r.blocks {
		if block := f.Parts[i]; len(block) == min(t.blockBytes, r.size-i*t.blockBytes) {
			r.blocks[i], r.bytes = block, r.bytes+len(block)
		}
	}
	t.remnants = append(t.remnants, r)
}

// HasRemnants reports that the node holds part of some piece that it is not fetching.
func (t *Transfer) HasRemnants() bool { return len(t.remnants) > 0 }

// Midway reports that much time has gone into some unfinished piece, and whether a peer offers the rest of one.
func (s *Set) Midway() (isSo, isObtainable bool) {
	for _, d := range s.downloads {
		if d.isLong() && (d.isResumed || d.gotAt.Sub(d.beganAt) > slowPiece) {
			isSo = true
			isObtainable = isObtainable || slices.ContainsFunc(s.members, func(m *member) bool { return m.offers(d.piece.Index) })
		}
	}
	return isSo, isObtainable
}

// serving is a piece of many blocks that a peer has been sent some of.
type serving struct {
	Piece
	firstAt, lastAt time.Time
	isResumed       bool
}

func (m *member) noteServing(q queued, now time.Time) {
	if m == nil || len(q.blob.Body) < fewBlocks*q.length {
		return
	}
	if i := slices.IndexFunc(m.serving, func(s serving) bool { return s.Piece == q.piece }); i >= 0 {
		m.serving[i].lastAt = now
		return
	}
	if len(m.serving) == maxServing {
		idlest := slices.MinFunc(m.serving, func(a, b serving) int { return a.lastAt.Compare(b.lastAt) })
		m.serving = slices.DeleteFunc(m.serving, func(s serving) bool { return s == idlest })
	}
	m.serving = append(m.serving, serving{q.piece, now, now, q.offset > 0})
}

// SlowPieces lists the last few that a link has spent much time on, or has taken up in the middle. Its peer may have only part of them.
func (s *Set) SlowPieces(id host.Link) (pieces []Piece) {
	if m := s.memberOn(s.t.link(id)); m != nil {
		for _, p := range m.serving {
			if p.isResumed || p.lastAt.Sub(p.firstAt) > slowlyServed {
				pieces = append(pieces, p.Piece)
			}
		}
	}
	return pieces
}
