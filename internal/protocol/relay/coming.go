package relay

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A long run takes seconds to cross a link, and more to unpack. If it were passed on only
// then, each hop would add all that time, while the uplinks further on stood idle. So a node
// promises a run to its neighbours from its first chunk, and passes the chunks on as they come.
//
// A promise is no part of the clock, and binds nobody. If the run stops coming, those who
// were getting it are told that their fetch is done, and ask again. The start of a run
// whose holder has gone could then go round for ever, ahead of that news. So a node that has
// broken a promise makes the next only on a holder's bytes.

// minComingChunks is the shortest run that is worth a promise.
const minComingChunks = 3

// promise offers the run whose first chunk has just come from p, if this node is fetching it there.
func (r *Relay) promise(p *peer, from, to clock.Seq) {
	s := r.byWriter[p.arrivingFrom]
	if s == nil || s.coming != nil || !s.fetching || s.source.peer != p || from > s.have || to <= s.have ||
		len(p.arriving) == 0 || p.arrivingSize < minComingChunks*uint64(r.cfg.ChunkBytes) {
		return
	}
	if s.brokePromise && s.source.has < to || r.suspects.Suspected(p.name) {
		return
	}
	p.coming = &run{stream: s, from: from, to: to, packed: p.arriving, lacking: int(p.arrivingSize) - len(p.arriving)}
	s.coming = p.coming
	r.announce(s)
}

// withdraw ends the promise of a run, which may be nil. One that has all come still serves those who hold it.
func (u *run) withdraw() {
	if u == nil || u.stream.coming != u {
		return
	}
	u.stream.coming, u.lost = nil, u.lacking > 0
	u.stream.brokePromise = u.lost
	for _, t := range u.stream.ties {
		if t.toldPromise {
			t.mention()
		}
	}
}

// promises reports whether the neighbour has on its way a run that would advance the stream.
func (r *Relay) promises(t *tie) bool { return t.promised > t.stream.have && r.mayAsk(t.peer) }

func (r *Relay) anyPromises(s *stream) bool { return slices.ContainsFunc(s.ties, r.promises) }

// reach is how far a fetch from the neighbour would take the stream.
func (t *tie) reach() clock.Seq { return max(t.has, t.promised) }
