package rejoin

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

const (
	// maxAskers bounds the memory of who else wants what.
	maxAskers = 128
	// askerLife is how long an asker is worth referring others to.
	askerLife = 10 * time.Minute
	// A fetcher that has been idle for yieldAfter gives its place to a newcomer.
	yieldAfter = 5 * time.Second
	// While others wait, one fetcher in each turnLength gives up its place too.
	turnLength = 30 * time.Second
	// idleTimeout ends a link that asks for nothing, or takes nothing.
	idleTimeout = time.Minute
)

// fetcher is a link on which this node serves.
type fetcher struct {
	link     host.Link
	peer     host.Peer
	offer    *offer // nil until it is admitted
	admitted time.Time
	active   time.Time // when it last asked for or took something

	wants   []piece    // not yet at hand
	sending []outgoing // at hand; the first may be partly sent
	queued  int        // Host.Queued at the last look
}

// offer is a snapshot being served, shared by all its fetchers. Until it has a
// snap it is either being opened, or is served from this node's own fetch.
type offer struct {
	id       epoch.ID
	unopened bool
	snap     *snapshot.Snapshot // retained, so that the shelf keeps it
	manifest []byte             // of snap
}

// hold swaps the reference that the offer owns.
func (o *offer) hold(snap *snapshot.Snapshot) {
	if o.snap != nil {
		o.snap.Close()
	}
	o.snap = snap
}

type asker struct {
	hello
	at time.Time
}

func (r *Rejoin) fetcherOn(link host.Link) *fetcher {
	for _, c := range r.fetchers {
		if c.link == link {
			return c
		}
	}
	return nil
}

// fetchersOf is a copy, so its members may be dropped along the way.
func (r *Rejoin) fetchersOf(id epoch.ID) (of []*fetcher) {
	for _, c := range r.fetchers {
		if c.offer != nil && c.offer.id == id {
			of = append(of, c)
		}
	}
	return of
}

// fetchOf is this node's own fetch of id, if it has one.
func (r *Rejoin) fetchOf(id epoch.ID) *fetch {
	if r.fetch != nil && r.fetch.id == id {
		return r.fetch
	}
	return nil
}

// admit answers a hello. A node that is itself fetching admits others before it
// has anything, so that the links are in place when the first pieces come.
func (r *Rejoin) admit(c *fetcher, m hello) {
	now := r.host.Now()
	m.addr = dialable(m.addr, c.peer.Addr)
	r.askers = slices.DeleteFunc(r.askers, func(a asker) bool { return a.addr == m.addr || now.Sub(a.at) > askerLife })
	reply := answer{admitted, r.referrals(m.id)}
	if m.addr != "" {
		r.askers = append(r.askers[max(0, len(r.askers)+1-maxAskers):], asker{m, now})
	}

	own, fellows := r.fetchOf(m.id), r.fetchersOf(m.id)
	o := &offer{id: m.id, unopened: own == nil}
	if len(fellows) > 0 {
		o = fellows[0].offer
	} else if own == nil && !slices.Contains(r.shelf.Held(), m.id) {
		r.refuse(c, answer{absent, reply.referrals})
		return
	}
	c.offer, c.admitted, c.active = o, now, now
	if !r.makeRoom(len(fellows) == 0, now) {
		r.refuse(c, answer{busy, reply.referrals})
		return
	}
	r.send(c.link, reply)
	if o.snap != nil {
		r.send(c.link, have{all: true})
	} else if own != nil && own.vetted {
		r.send(c.link, own.holdings())
	}
}

// makeRoom reports whether the fetcher just added may stay. The first to ask for
// a snapshot gets in above the limit, as there is nobody to refer it to.
func (r *Rejoin) makeRoom(first bool, now time.Time) bool {
	var count int
	var idlest, oldest *fetcher
	for _, c := range r.fetchers {
		if c.offer == nil {
			continue
		}
		count++
		if oldest == nil || c.admitted.Before(oldest.admitted) {
			oldest = c
		}
		if idlest == nil || c.active.Before(idlest.active) {
			idlest = c
		}
	}
	switch {
	case count <= r.fetcherLimit || first && count <= 2*r.fetcherLimit:
	case now.Sub(idlest.active) > yieldAfter:
		r.refuse(idlest, answer{verdict: busy})
	case now.Sub(oldest.admitted) > turnLength && now.Sub(r.lastRotation) > turnLength:
		r.lastRotation = now
		r.refuse(oldest, answer{busy, r.referrals(oldest.offer.id)})
	default:
		return false
	}
	return true
}

// referrals draws from those who have asked for id, and those we get it from.
func (r *Rejoin) referrals(id epoch.ID) (addrs []string) {
	for _, a := range r.askers {
		if a.id == id {
			addrs = append(addrs, a.addr)
		}
	}
	if f := r.fetchOf(id); f != nil {
		for _, s := range f.sources {
			if s.admitted {
				addrs = append(addrs, s.addr)
			}
		}
	}
	r.host.Rand().Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(len(addrs), maxReferrals/2)]
}

// dialable completes an address such as ":7000" with the host that a link came from.
func dialable(advertised, seen string) string {
	name, port, err := net.SplitHostPort(advertised)
	if ip, _ := netip.ParseAddr(name); err != nil || name != "" && !ip.IsUnspecified() {
		return advertised
	}
	name, _, _ = net.SplitHostPort(seen)
	return net.JoinHostPort(name, port)
}

func (r *Rejoin) refuse(c *fetcher, m answer) {
	r.send(c.link, m)
	r.dropFetcher(c)
}

func (r *Rejoin) dropFetcher(c *fetcher) {
	r.host.Close(c.link)
	r.fetchers = slices.DeleteFunc(r.fetchers, func(other *fetcher) bool { return other == c })
	if c.offer != nil && len(r.fetchersOf(c.offer.id)) == 0 {
		c.offer.hold(nil)
	}
}

func (r *Rejoin) dropStuckFetchers(now time.Time) {
	for _, c := range slices.Clone(r.fetchers) {
		queued := r.host.Queued(c.link)
		if queued < c.queued {
			c.active = now
		}
		if c.queued = queued; now.Sub(c.active) > idleTimeout {
			r.dropFetcher(c)
		}
	}
}

// announce tells those who are served from our own fetch that it has more.
func (r *Rejoin) announce(id epoch.ID, m have) {
	for _, c := range r.fetchersOf(id) {
		if c.offer.snap == nil {
			r.send(c.link, m)
		}
	}
}

// complete serves snap's fetchers from it from now on.
func (r *Rejoin) complete(snap *snapshot.Snapshot, manifest []byte) {
	fetchers := r.fetchersOf(snap.ID())
	if len(fetchers) == 0 {
		return
	}
	r.announce(snap.ID(), have{all: true})
	o := fetchers[0].offer
	o.hold(snap.Retain())
	o.manifest, o.unopened = manifest, false
}

// withdraw turns away the fetchers of a snapshot that we turn out not to have.
func (r *Rejoin) withdraw(id epoch.ID) {
	for _, c := range r.fetchersOf(id) {
		if c.offer.snap == nil {
			r.refuse(c, answer{verdict: absent})
		}
	}
}
