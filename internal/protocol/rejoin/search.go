package rejoin

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Neighbours are enough to finish any fetch, since those who lack the snapshot fetch
// it too and pass it on. But depots that were cut off together have mostly one another
// for neighbours, and would share a few holders' uplinks while the rest stood idle.
// So a fetch dials more holders, on bulk links that last only as long as it does.

// search is the part of a fetch that finds holders beyond the neighbours.
type search struct {
	dialled []*dialled
	rests   map[string]rest // by address
	seekAt  time.Time
	widened bool
	// lostSources are the addresses of links that have failed: see [fetch.noteSource].
	lostSources []string
}

// dialled is a bulk link that this node's fetch has dialled.
type dialled struct {
	link host.Link
	addr string
	at   time.Time
}

// rest is the pause before an address is dialled again.
type rest struct {
	until time.Time
	count int
}

// guest is a bulk link that a peer has dialled.
type guest struct {
	link    host.Link
	heardAt time.Time
}

// LinkUp reports a new bulk link.
func (r *Rejoin) LinkUp(link host.Link, peer host.Peer) {
	maxGuests := max(minGuests, int(r.transfer.Uplink.BytesPerSec()/guestBytesPerSec))
	f := r.fetch
	switch {
	case !peer.Dialled && len(r.guests) < maxGuests:
		r.transfer.AddLink(link, peer.Name)
		r.guests = append(r.guests, &guest{link, r.host.Now()})
	case f != nil && slices.ContainsFunc(f.dialled, func(d *dialled) bool { return d.link == link }):
		r.transfer.AddLink(link, peer.Name)
		f.enlist(neighbour{link: link, epoch: f.id})
		r.transfer.Advance()
	default:
		r.host.Close(link)
	}
}

func (r *Rejoin) noteHeard(link host.Link) {
	for _, g := range r.guests {
		if g.link == link {
			g.heardAt = r.host.Now()
		}
	}
}

func (r *Rejoin) dropIdleGuests(now time.Time) {
	for _, g := range slices.Clone(r.guests) {
		if now.Sub(g.heardAt) > idleTimeout {
			r.closeBulk(g.link)
		}
	}
}

func (r *Rejoin) closeBulk(link host.Link) {
	r.host.Close(link)
	r.LinkDown(link)
}

// seek dials until enough links hold the whole snapshot.
func (f *fetch) seek(now time.Time) {
	if f.shelved || f.phase == Waiting || f.phase == Finishing || now.Before(f.seekAt) {
		return
	}
	f.seekAt = now.Add(seekEvery)
	r, set := f.r, f.offer.set
	hopeful := 0
	for _, d := range slices.Clone(f.dialled) {
		age := now.Sub(d.at)
		isSeeder := set.IsSeeder(d.link) || r.transfer.IsAsked(d.link) && slices.Contains(f.lostSources, d.addr)
		switch {
		case !isSeeder && age > dialTimeout+r.dialTrips(), r.transfer.IsStalled(d.link, dialTimeout):
			r.closeBulk(d.link)
		case age > slowDial && !f.widened && r.isNeighbour(d.addr): // it has become one since, and would give this node two turns
			r.closeBulk(d.link)
		case !isSeeder && age < slowDial:
			hopeful++
		}
	}
	room := min(wantedSeeders-set.Seeders()-hopeful, maxDialled-len(f.dialled))
	if room <= 0 {
		return
	}
	for _, addr := range f.holders() {
		if room > 0 && f.mayDial(addr, now) {
			f.dialled = append(f.dialled, &dialled{link: r.host.Dial(addr, host.Bulk), addr: addr, at: now})
			room--
		}
	}
	f.widen(room, now)
}

// widen dials a node's only neighbour a few times more, once, if the path is long and wide. One
// connection would take many round trips to gather speed, and stand still for one at each lost packet. See journal 248.
func (f *fetch) widen(room int, now time.Time) {
	r := f.r
	if f.widened || r.cfg.RoundTrip == nil || len(r.neighbours) != 1 || r.neighbours[0].epoch != f.id || max(f.guessed, f.left) < widenRanges {
		return
	}
	only := r.neighbours[0]
	f.widened = r.transfer.Uplink.KnownBytesPerSec()*r.cfg.RoundTrip().Seconds() >= widenBytes && r.cfg.RoundTrip() >= widenTrip
	for i := 0; f.widened && i < min(room, minGuests); i++ {
		f.dialled = append(f.dialled, &dialled{link: r.host.Dial(only.addr, host.Bulk), addr: only.addr, at: now})
	}
}

// dialTrips is the round trips from a dial to the first word of what its peer holds, and one to spare.
func (r *Rejoin) dialTrips() time.Duration {
	if r.cfg.RoundTrip == nil {
		return 0
	}
	return 4 * r.cfg.RoundTrip()
}

func (r *Rejoin) isNeighbour(addr string) bool {
	return slices.ContainsFunc(r.neighbours, func(n neighbour) bool { return n.addr == addr })
}

func (f *fetch) mayDial(addr string, now time.Time) bool {
	isDialled := slices.ContainsFunc(f.dialled, func(d *dialled) bool { return d.addr == addr })
	return !f.r.isNeighbour(addr) && !isDialled && !now.Before(f.rests[addr].until)
}

// forgetDialled lets the address of a link that has ended rest.
func (f *fetch) forgetDialled(link host.Link) {
	i := slices.IndexFunc(f.dialled, func(d *dialled) bool { return d.link == link })
	if i < 0 {
		return
	}
	if f.rests == nil {
		f.rests = map[string]rest{}
	}
	addr := f.dialled[i].addr
	earlier := f.rests[addr].count
	f.rests[addr] = rest{f.r.backOff(firstRest, longestRest, earlier), earlier + 1}
	f.dialled = slices.Delete(f.dialled, i, i+1)
}

// hangUp closes every link that the fetch has dialled.
func (f *fetch) hangUp() {
	for len(f.dialled) > 0 {
		f.r.closeBulk(f.dialled[0].link)
	}
}

// Promising reports whether the present fetch may well end: it is building, or some peer has what it lacks.
func (r *Rejoin) Promising() bool {
	f := r.fetch
	if f == nil {
		return false
	}
	building := f.phase == Finishing || f.heldBytes > 0 && f.manifest != nil
	return building || f.offer.set.Obtainable() || f.offer.set.Seeders() > 0
}
