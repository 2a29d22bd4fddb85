package mesh

import (
	"bytes"
	"time"
)

// Heartbeats pass a node that changes have yet to reach. So the quorum lease holds for those behind
// a node that lags, and they are level with it, and know of no gap. They find out by a second lease, the
// flow, which a node that lags signs but does not pass on. It holds while a majority can be
// heard through nodes that keep up.
//
// It cannot take the place of the first, by which nodes join, vote and seek neighbours: in a mass return
// nearly every node lags. It runs in the first one's rounds, so the two say the same while
// nobody lags, and a heartbeat then carries only one.

// flowWord says how a heartbeat tells of the flow.
type flowWord uint8

const (
	flowSame  flowWord = iota // as the lease's report
	flowApart                 // in a report of its own
	flowNone                  // the sender lags
)

// MajorityFlows is [Mesh.InMajority], but only by way of nodes that do not lag.
func (m *Mesh) MajorityFlows() bool {
	now := m.host.Now()
	return m.lease.holds(now) && (now.Before(m.flow.until) || m.flow.soleVoter())
}

// followRound keeps the flow in the lease's round.
func (m *Mesh) followRound(now time.Time) {
	if m.flow.round < m.lease.round {
		m.flow.begin(m.lease.round, now, m.pace())
	}
}

// reportFlow completes a heartbeat that has its report of the lease.
func (m *Mesh) reportFlow(l *link, h *heartbeat, now time.Time) {
	if m.self.Lagging {
		h.flowWord, l.sentFlow = flowNone, neverSent
		return
	}
	report := m.reportTo(l, &m.flow, &l.sentFlow, now)
	if !report.provesAs(h.lease) {
		h.flowWord, h.flow = flowApart, report.proof()
	}
}

// flowReport is what a heartbeat says of the flow. That of a node that lags proves nothing.
func (h *heartbeat) flowReport() leaseReport {
	if h.flowWord == flowSame {
		return h.lease
	}
	return h.flow
}

// proof is the part of a report that decides how long a lease lasts.
func (q leaseReport) proof() leaseReport {
	return leaseReport{round: q.round, proven: q.proven, proofAge: q.proofAge, signed: q.signed}
}

func (q leaseReport) provesAs(o leaseReport) bool {
	return q.round == o.round && q.proven == o.proven && q.proofAge == o.proofAge && bytes.Equal(q.signed, o.signed)
}
