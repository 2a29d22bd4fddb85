package mesh

import (
	"cmp"
	"time"
)

// Signatures are dated a whole round trip back, and a bitmap has one date: that of its oldest. So one signature that comes by a
// link with a long queue ages every bitmap that it reaches, and a few such links in a row end the lease of the whole swarm.
// Those signatures therefore wait, to see if quicker links can prove the round without them. See journal 295.

// slowWord is a report whose signatures are waiting.
type slowWord struct {
	report    leaseReport
	notBefore time.Time
}

// givesWay reports that it is too early in the round for signatures from a link that is so much slower than another.
func (m *Mesh) givesWay(l *link, round uint64, now time.Time) bool {
	if l.lastTrip <= maxLeaseRoundTrip {
		return false
	}
	quickest := l.lastTrip
	for _, other := range m.neighbours {
		quickest = min(quickest, cmp.Or(other.lastTrip, quickest))
	}
	began := m.lease.began
	if round > m.lease.round && l.status.voters == m.announced.voters { // which is about to begin here
		began = now
	}
	return now.Sub(began) < min(l.lastTrip-maxLeaseRoundTrip-quickest, 2*m.pace().period)
}

// takeWord gives the lease a neighbour's report, and its signature.
func (m *Mesh) takeWord(l *link, report leaseReport, notBefore, now time.Time) {
	if m.givesWay(l, report.round, now) {
		if len(report.signed) > 0 && l.status.voters == m.announced.voters {
			l.waiting = &slowWord{report, notBefore} // it will not be sent again
		}
		report.signed = nil
		m.takeReport(l, &m.lease, report, notBefore, now)
		return
	}
	m.takeReport(l, &m.lease, report, notBefore, now)
	m.signFor(l, &m.lease, notBefore, now)
	if w := l.waiting; w != nil { // new voters would have begun a new round
		l.waiting = nil
		m.lease.merge(w.report, w.notBefore, now, m.pace())
	}
}
