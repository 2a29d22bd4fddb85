package leaf

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// dialler finds the leaf an upstream. It tries the addresses in turn, and the first to answer gets the link.
type dialler struct {
	addresses []*address
	next      int
	dials     []dial
	dialledAt time.Time
	// vainSince is when the leaf last had an upstream.
	vainSince time.Time
	// midwayWith is the upstream that has part of a transfer. Others have been passed over for it so many times, last at passedOverAt.
	midwayWith   *address
	passedOver   int
	passedOverAt time.Time
	// left counts the upstreams that have been of no use, since one last was.
	left int
	// aheadSince is when an upstream was first current on an earlier epoch than the leaf's. It is zero if any has been heard since that was not.
	aheadSince time.Time
	// After a pause of its own, the leaf gives the link's reader until excusedUntil to see what has come.
	tickedAt, excusedUntil time.Time
}

type address struct {
	addr      string
	restUntil time.Time
	// refusal stands until the node there takes the leaf.
	refusal api.Alarm
	// shunnedAt is set if that node is shut out, with this serial. The leaf then looks for a new certificate, ever less often, by a link of its own.
	shunnedAt, lookedAt time.Time
	serial              string
	look                host.Link
}

type dial struct {
	link host.Link
	to   *address
	at   time.Time
}

func (c *Client) tendLink(now time.Time) {
	if now.Sub(c.tickedAt) > time.Second {
		c.excusedUntil = now.Add(time.Second)
	}
	c.tickedAt = now
	l := c.line
	if up := c.Upstream(); up != nil && up.Current && up.Epoch.Number < c.node.Self().Epoch.Number {
		c.aheadSince = cmp.Or(c.aheadSince, now)
	} else if up != nil || now.Sub(c.vainSince) > usualPatience {
		c.aheadSince = time.Time{}
	}
	c.lookAtTheShunned(now)
	switch {
	case l == nil:
		c.dial(now)
	case !c.node.Admits(l.peer):
		c.shun(l)
	case min(c.host.Quiet(l.Link), now.Sub(l.upAt)) > l.longestSilence() && now.After(c.excusedUntil):
		c.log.Info("the upstream has gone silent", "peer", l.Name)
		c.hangUp()
	case l.Current && c.node.Follows(l.Epoch) && c.node.MayTakeUpdates():
		if l.usefulAt, c.left = now, 0; l.usefulSince.IsZero() {
			l.usefulSince = now
		}
	case l.heard && len(c.addresses) > 1 && c.hasLostPatience(l, now):
		c.log.Info("leaving an upstream that is not current, for the next", "peer", l.Name, "epoch", l.Epoch)
		c.left++
		c.hangUp()
	}
}

// longestSilence allows for the round trip until the first answer. From then on pulses are always on their way.
func (l *line) longestSilence() time.Duration {
	if l.heard {
		return upstreamSilence
	}
	return max(upstreamSilence, 2*l.dialTook)
}

func (c *Client) hasLostPatience(l *line, now time.Time) bool {
	if l.catchingUp && c.node.Follows(l.Epoch) {
		return now.Sub(cmp.Or(l.usefulAt, l.upAt)) > catchingUpPatience
	} else if !l.usefulAt.IsZero() {
		return now.Sub(l.usefulAt) > usualPatience
	}
	first, limit := firstPatience, usualPatience
	if c.node.Follows(l.Epoch) {
		if limit = longestPatience; l.Current { // it is being asked what it holds
			first = usualPatience
		}
	}
	return now.Sub(l.upAt) > min(first<<min(c.left/len(c.addresses), 16), limit)
}

func (c *Client) dial(now time.Time) {
	gap := dialEvery
	if now.Sub(c.vainSince) > longOutage {
		gap = slowDial
	}
	if len(c.dials) > 0 && now.Sub(c.dialledAt) < gap {
		return
	}
	for range c.addresses {
		a := c.addresses[c.next]
		if c.next = (c.next + 1) % len(c.addresses); !now.Before(a.restUntil) {
			a.restUntil, c.dialledAt = now.Add(gap), now
			c.dials = append(c.dials, dial{c.host.Dial(a.addr, host.Leaf), a, now})
			return
		}
	}
}

// firstLook and lastLook bound the pauses of [Client.lookAtTheShunned]. Each look costs a handshake.
const firstLook, lastLook = 10 * time.Second, 6 * time.Hour

// lookAtTheShunned is for their alarms, since no other address is dialled while one serves.
func (c *Client) lookAtTheShunned(now time.Time) {
	for _, a := range c.addresses {
		pause := min(max(a.lookedAt.Sub(a.shunnedAt)/2, firstLook), lastLook)
		if c.line == nil || c.line.address == a || a.shunnedAt.IsZero() || a.refusal.Code == "" || now.Sub(a.lookedAt) < pause {
			continue
		}
		if a.look != 0 {
			c.host.Close(a.look)
		}
		a.look, a.lookedAt = c.host.Dial(a.addr, host.Leaf), now
	}
}

// LinkUp takes a link that the leaf has dialled.
func (c *Client) LinkUp(link host.Link, peer host.Peer) {
	i := slices.IndexFunc(c.dials, func(d dial) bool { return d.link == link })
	if i < 0 {
		for _, a := range c.addresses {
			if a.look == link && !a.shunnedAt.IsZero() && peer.Serial != a.serial && c.node.Admits(peer) {
				a.refusal = api.Alarm{}
			}
		}
		c.host.Close(link)
		return
	}
	to, now := c.dials[i].to, c.host.Now()
	took := now.Sub(c.dials[i].at)
	for _, other := range slices.Delete(c.dials, i, i+1) {
		c.host.Close(other.link)
	}
	c.dials, c.next = nil, (slices.Index(c.addresses, to)+1)%len(c.addresses)
	if c.passesOver(to, now) {
		c.host.Close(link)
		return
	}
	c.line = &line{Upstream: Upstream{Link: link, Name: peer.Name, Serial: peer.Serial, Addr: to.addr}, peer: peer, address: to, upAt: now, dialTook: took, moved: true}
	if c.tendLink(now); c.line != nil {
		self := c.node.Self()
		send(c.host, link, hello{self.Genesis, c.instance, c.opts.Lane, self.Bans.sum})
		c.sendWant(c.line, now)
	}
}

// passesOver gives the upstream that has part of a transfer one more try, if another answers first. It may be the leaf's own link that had failed.
func (c *Client) passesOver(other *address, now time.Time) bool {
	if c.midwayWith == nil || c.midwayWith == other || c.passedOver == maxPassedOver || now.Sub(c.passedOverAt) < usualPatience {
		return false
	}
	c.passedOver, c.passedOverAt, c.dialledAt = c.passedOver+1, now, now.Add(slowDial)
	c.dials = append(c.dials, dial{c.host.Dial(c.midwayWith.addr, host.Leaf), c.midwayWith, now})
	return true
}

// LinkDown takes the end of any link.
func (c *Client) LinkDown(link host.Link) {
	c.dials = slices.DeleteFunc(c.dials, func(d dial) bool { return d.link == link })
	l := c.line
	if l == nil || l.Link != link {
		return
	}
	if len(c.partial) > 0 {
		c.remnant = c.partial
	}
	if c.host.Now().Sub(l.usefulAt) < firstPatience && (len(c.remnant) > 0 || c.node.Self().Midway) {
		c.midwayWith, c.passedOver = l.address, 0
	} else if l.heard {
		c.midwayWith = nil
	}
	c.line, c.partial, c.ended, c.marks, c.receiving = nil, nil, nil, nil, false // the whole parts have been paid for, and are still applied
	if l.heard {
		c.vainSince = c.host.Now()
		c.node.UpstreamDown(link)
	}
}

func (c *Client) hangUp() {
	if l := c.line; l != nil {
		c.host.Close(l.Link)
		c.LinkDown(l.Link)
	}
}

// refused ends the link, for a reason that only an operator can mend.
func (c *Client) refused(why api.Alarm) {
	a := c.line.address
	if a.refusal != why {
		c.log.Warn(why.Text)
	}
	a.refusal, a.restUntil, a.shunnedAt = why, c.host.Now().Add(refusedPause), time.Time{}
	c.hangUp()
}

// shutOut is [Client.refused] for an upstream that is. It may have a newer certificate than an older link, so only a new link's word stands.
func (c *Client) shutOut(why api.Alarm) {
	if l := c.line; !l.heard {
		c.refused(why)
		l.address.serial, l.address.shunnedAt, l.address.lookedAt = l.Serial, c.host.Now(), c.host.Now()
		return
	}
	c.next = slices.Index(c.addresses, c.line.address)
	c.hangUp()
}

func (c *Client) shun(l *line) {
	c.shutOut(api.Alarmf(api.AlarmUpstreamRefuses, "%s cannot be this leaf's upstream: it has been removed from the swarm, or its certificate revoked", l.Name))
}
