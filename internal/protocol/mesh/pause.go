package mesh

import "time"

// pause spaces out the dials that keep coming to nothing, since depots pay for their bytes. It holds for
// the node and not for an address: with hundreds to choose from, some address would always be due.
type pause struct {
	// vainSince is the first dial since a neighbour last came or went.
	vainSince time.Time
	// shutOutSince is when peers began to say that this node is removed or revoked.
	shutOutSince        time.Time
	lastFill, lastProbe time.Time
}

func (p *pause) noteDial(probe bool, now time.Time) {
	if p.vainSince.IsZero() {
		p.vainSince = now
	}
	if probe {
		p.lastProbe = now
	} else {
		p.lastFill = now
	}
}

// allowDials says how many of the wanted dials may begin now, if the last of their kind began then.
func (m *Mesh) allowDials(wanted int, last, now time.Time) int {
	p := &m.pause
	var gap time.Duration
	switch {
	case len(m.neighbours) == 0 && m.shutOutBy.inForce(now): // each costs a whole handshake
		last = later(p.lastFill, p.lastProbe)
		gap = min(max(last.Sub(p.shutOutSince), retryDial), longestShutOutPause)
	case !p.vainSince.IsZero() && now.Sub(p.vainSince) > longOutage:
		gap = slowDial
	default:
		return wanted
	}
	if now.Sub(last) < gap {
		return 0
	}
	return min(wanted, 1)
}
