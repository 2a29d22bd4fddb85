// Package spare puts a copy of some segments on every depot, so that no disk forgets a value which it may be the last to have.
//
// A superseded value that has been in every depot's documents leaves them for a list, which only four depots hold (package aside).
// Each of the others keeps that list's segments as spares. It never reads them, but hands them back if the holders lose their disks.
//
// A node talks only to its neighbours, and fetches each segment from one of them. To learn when all have it, each node works out
// the segment's reach: zero until it has it, and then one more than the least of its neighbours'. So a reach of n says that every
// depot under n hops away has it, and no node need ask hundreds.
//
// Methods belong to the loop of package host. See journal 265.
package spare

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

const (
	// maxHops is more than lie between any two of 600 depots. Those that are further off get their copies too, but are not waited for.
	maxHops = 6
	// An answer has a byte for each segment: its reach, and hasBit.
	fullReach, hasBit = maxHops + 1, 0x80
	// askEvery is the shortest wait between two questions to a neighbour. For a segment whose answer stays the same, it grows.
	askEvery = 500 * time.Millisecond
	// maxAsked keeps a question to 4 KiB.
	maxAsked = 256
	// maxFetches bounds the segments that are in memory on their way here.
	maxFetches = 8
	// patiences is how many times its patience a node waits for the slowest depot.
	patiences = 10
	// yieldPatiences of those may pass before a node that is rushed fetches its copy. They are added to the wait.
	yieldPatiences = 2
)

// Node is the rest of the node.
type Node struct {
	Shelf *segment.Shelf
	// Patience and Linger are those of package aside.
	Patience, Linger time.Duration
	// Holds says that the node has a segment as a holder of its list, and Awaits that it is getting it from another holder.
	Holds, Awaits func(segment.ID) bool
	// Ask puts a question to a neighbour's [Spares.Answer]. The answer is empty if none came.
	Ask func(depot string, ids []segment.ID, done func(answer string))
	// Fetch gets a segment from a neighbour, and checks it.
	Fetch func(depot string, id segment.ID, done func([]byte, error))
	// Rushed says that the node's core and link have more pressing work, or its neighbours' have.
	Rushed func() bool
	// Run does work for the disk, one job at a time. Done may be nil.
	Run func(what string, work func(context.Context) error, done func(error))
}

// Named is a segment that every depot should have.
type Named struct {
	ID segment.ID
	// Draft says that some depot is waiting for that.
	Draft bool
}

// Spares is one node's part.
type Spares struct {
	Node
	host host.Host

	named []Named
	// open are those that are drafts, or that this disk lacks, as of the shelf's openAsOf.
	open     []*progress
	byID     map[segment.ID]*progress
	openAsOf uint64

	neighbours []string
	links      map[string]*link
	fetches    int
	yields     bool // as of the last [Spares.Tend]
	// refusedUntil follows a copy that could not be stored. Till then the node fetches none, and nobody waits for it.
	refusedUntil time.Time
	upkeep
}

type progress struct {
	Named
	has, fetching bool
	since         time.Time
	said          map[string]word // by neighbour
}

// word is a neighbour's last answer about a segment.
type word struct {
	answer byte
	wait   time.Duration
	next   time.Time
}

type link struct {
	asking, fetching bool
	askAt            time.Time
}

// New changes nothing on the disk.
func New(h host.Host, node Node) *Spares {
	return &Spares{Node: node, host: h, links: map[string]*link{}}
}

func (s *Spares) has(id segment.ID) bool { return s.Shelf.Size(id) > 0 || s.Holds(id) }

// Name says which segments there are. It must also be called when [Node.Holds] has changed.
func (s *Spares) Name(named []Named) {
	old := s.byID
	s.named, s.open, s.byID = named, nil, map[segment.ID]*progress{}
	_, s.openAsOf = s.Shelf.Stat()
	for _, n := range named {
		has := s.has(n.ID)
		if has && !n.Draft {
			continue
		}
		p := old[n.ID]
		if p == nil {
			p = &progress{since: s.host.Now(), said: map[string]word{}}
		}
		p.Named, p.has = n, has
		s.open, s.byID[n.ID] = append(s.open, p), p
	}
}

// Tend takes the next steps. Current says that the node's catalog is up to date.
func (s *Spares) Tend(neighbours []string, current bool) {
	if _, changes := s.Shelf.Stat(); changes != s.openAsOf {
		s.Name(s.named)
	}
	s.neighbours = neighbours
	maps.DeleteFunc(s.links, func(_ string, l *link) bool { return !l.asking && !l.fetching && s.host.Now().After(l.askAt) })
	s.yields = len(s.open) > 0 && s.Rushed()
	for i := 0; i < len(neighbours) && len(s.open) > 0; i++ {
		depot := neighbours[i]
		if s.links[depot] == nil {
			s.links[depot] = new(link)
		}
		s.ask(depot, s.links[depot])
		s.fetch(depot, s.links[depot])
	}
	s.tendShelf(current)
}

// least is the lowest of the neighbours' reaches.
func (s *Spares) least(p *progress) byte {
	least := byte(fullReach)
	for _, depot := range s.neighbours {
		least = min(least, p.said[depot].answer&^hasBit)
	}
	return least
}

// putsOff reports that a new draft must wait. After a homecoming, every depot's come at once: as many bytes as the epoch itself took. See journal 842.
func (s *Spares) putsOff(p *progress) bool {
	return s.yields && p.Draft && s.host.Now().Sub(p.since) < yieldPatiences*s.Patience
}

func (s *Spares) refuses() bool { return s.host.Now().Before(s.refusedUntil) }

// Reached reports that all depots in touch, of a swarm of so many, have a draft or have no room for it. So it does once they have had long enough.
func (s *Spares) Reached(id segment.ID, depots int) bool {
	p := s.byID[id]
	return p != nil && (int(s.least(p)) >= min(depots-len(s.neighbours), maxHops) || s.host.Now().Sub(p.since) >= (patiences+yieldPatiences)*s.Patience)
}

// MayCome reports that a segment which no holder has is here as a spare, or may yet come as one.
func (s *Spares) MayCome(id segment.ID) bool {
	p := s.byID[id]
	return s.has(id) || p != nil && (s.host.Now().Sub(p.since) < s.Patience ||
		slices.ContainsFunc(s.neighbours, func(depot string) bool { return p.said[depot].answer&hasBit != 0 }))
}

// Answer serves a neighbour's question. Nobody waits for a node that is busy catching up.
func (s *Spares) Answer(b []byte, ids []segment.ID, busy bool) []byte {
	for _, id := range ids {
		var answer byte
		p, has := s.byID[id], s.has(id)
		if busy || has && p == nil {
			answer = fullReach
		} else if p != nil && (has || s.refuses()) {
			answer = min(s.least(p)+1, fullReach)
		}
		if has {
			answer |= hasBit
		}
		b = append(b, answer)
	}
	return b
}

func (s *Spares) ask(depot string, l *link) {
	now := s.host.Now()
	if l.asking || now.Before(l.askAt) {
		return
	}
	l.askAt = now.Add(askEvery)
	var asked []*progress
	for _, p := range s.open {
		w := p.said[depot]
		if !now.Before(w.next) && !s.putsOff(p) && (!p.has && w.answer&hasBit == 0 || (p.has || s.refuses()) && p.Draft && w.answer&^hasBit < maxHops) {
			asked = append(asked, p)
		}
	}
	if len(asked) == 0 {
		return
	}
	slices.SortStableFunc(asked, func(a, b *progress) int { return a.said[depot].next.Compare(b.said[depot].next) })
	asked = asked[:min(len(asked), maxAsked)]
	var ids []segment.ID
	for _, p := range asked {
		ids = append(ids, p.ID)
	}
	l.asking = true
	s.Ask(depot, ids, func(answer string) {
		l.asking = false
		for i, p := range asked {
			w := p.said[depot]
			if len(answer) == len(asked) && answer[i] != w.answer {
				w = word{answer: answer[i]}
			}
			p.said[depot] = s.later(w)
		}
	})
}

// later puts off the next question.
func (s *Spares) later(w word) word {
	w.next, w.wait = s.host.Now().Add(w.wait), min(max(w.wait*3/2, askEvery), s.Patience)
	return w
}

func (s *Spares) fetch(depot string, l *link) {
	if l.fetching || s.fetches == maxFetches || s.refuses() {
		return
	}
	i := slices.IndexFunc(s.open, func(p *progress) bool {
		return !p.has && !p.fetching && p.said[depot].answer&hasBit != 0 && !s.putsOff(p) && !s.Awaits(p.ID)
	})
	if i < 0 {
		return
	}
	p := s.open[i]
	l.fetching, p.fetching, s.fetches = true, true, s.fetches+1
	ended := func() { l.fetching, p.fetching, s.fetches = false, false, s.fetches-1 }
	s.Fetch(depot, p.ID, func(blob []byte, err error) {
		if err != nil {
			p.said[depot] = s.later(word{wait: s.Patience / patiences})
			ended()
			return
		}
		s.Run("store a spare copy of superseded values", func(context.Context) error { return s.Shelf.Put(p.ID, blob) }, func(err error) {
			if ended(); err != nil {
				s.refusedUntil = s.host.Now().Add(s.Patience)
			}
		})
	})
}
