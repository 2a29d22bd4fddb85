package ask

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// routes says which link leads to each depot.
type routes struct {
	neighbours []neighbour
	found      map[string]route // for each depot that has answered through this node
	toward     func(depot string) host.Link
	quiet      func(host.Link) time.Duration
}

type neighbour struct {
	link   host.Link
	name   string
	isLeaf bool
	// askedAt is when the first request went this way, since anything came from there.
	askedAt time.Time
}

type route struct {
	link host.Link
	// silentSince is when the first request since the last answer went this way.
	silentSince time.Time
}

func (r *routes) setNeighbour(n neighbour) {
	if !r.isNeighbour(n.link) {
		r.neighbours = append(r.neighbours, n)
	}
}

func (r *routes) dropNeighbour(link host.Link) {
	r.neighbours = slices.DeleteFunc(r.neighbours, func(n neighbour) bool { return n.link == link })
	maps.DeleteFunc(r.found, func(_ string, f route) bool { return f.link == link })
}

func (r *routes) isNeighbour(link host.Link) bool {
	return slices.ContainsFunc(r.neighbours, func(n neighbour) bool { return n.link == link })
}

// direct returns the newest link to a depot, or zero if it is no neighbour.
func (r *routes) direct(depot string) host.Link { return r.newest(depot).link }

func (r *routes) newest(depot string) neighbour {
	for _, n := range slices.Backward(r.neighbours) {
		if n.name == depot {
			return n
		}
	}
	return neighbour{}
}

// near is [routes.direct], but zero for a leaf that stays silent when it is asked. Its link outlasts its move to another upstream.
func (r *routes) near(depot string, now time.Time) host.Link {
	if n := r.newest(depot); !n.isLeaf || r.unanswered(n, now) < retryAfter {
		return n.link
	}
	return 0
}

// unanswered is how long a neighbour has been silent since it was asked.
func (r *routes) unanswered(n neighbour, now time.Time) time.Duration {
	if since := now.Sub(n.askedAt); since <= r.quiet(n.link) {
		return since
	}
	return 0
}

// isKnown reports that the way to a depot is more than a guess.
func (r *routes) isKnown(depot string, now time.Time) bool {
	return r.near(depot, now) != 0 || r.found[depot].link != 0
}

// use returns the link for a request that is about to be sent, or zero if there is none.
func (r *routes) use(depot string, now time.Time) host.Link {
	if link := r.near(depot, now); link != 0 {
		for i, n := range r.neighbours {
			if n.link == link && n.isLeaf && r.unanswered(n, now) == 0 {
				r.neighbours[i].askedAt = now
			}
		}
		return link
	}
	f, found := r.found[depot]
	if found && f.silentSince.IsZero() {
		f.silentSince = now
		r.found[depot] = f
	}
	if r.toward != nil && now.Sub(f.silentSince) >= retryAfter {
		if guess := r.toward(depot); r.isNeighbour(guess) {
			return guess
		}
	}
	return f.link
}

// searchPace shares the swarm's room for searches. Every node hears every search, so each knows how many there are.
type searchPace struct {
	heard   float64 // other nodes' searches, each fading over searchMemory
	heardAt time.Time
	lastOwn time.Time
}

func (p *searchPace) fade(now time.Time) {
	p.heard *= math.Exp(-now.Sub(p.heardAt).Seconds() / searchMemory.Seconds())
	p.heardAt = now
}

func (p *searchPace) hear(now time.Time) {
	p.fade(now)
	p.heard++
}

func (p *searchPace) allow(now time.Time) bool {
	p.fade(now)
	excess := p.heard/searchMemory.Seconds() - easySearches
	return now.Sub(p.lastOwn).Seconds() >= excess*pausePerSearch.Seconds()
}
