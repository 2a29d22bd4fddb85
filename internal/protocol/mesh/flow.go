package mesh

import (
	"bytes"
	"time"
)

// Heartbeats cross a link that changes have yet to. So the quorum lease holds for those behind a node that
// lags, and they are level with it, and know of no gap. They find out by a second lease, the flow, which a node
// takes from no neighbour that it trails. A voter's signature in it thus says that this node holds what that voter did a
// little earlier, and a proof says so of a majority. A depot whose changes are slow to leave it is merely left out.
//
// It cannot take the place of the first, by which nodes join, vote and seek neighbours: in a mass return
// nearly every node lags. It runs in the first one's rounds, so the two say the same while
// nobody lags, and a heartbeat then carries only one.

// MajorityFlows is [Mesh.InMajority], but only over links on which changes keep up.
func (m *Mesh) MajorityFlows() bool {
	now := m.host.Now()
	return m.lease.holds(now) && (now.Before(m.flow.until) || m.lease.soleVoter())
}

// followRound keeps the flow in the lease's round.
func (m *Mesh) followRound(now time.Time) {
	if m.flow.round < m.lease.round {
		m.flow.begin(m.lease.round, now, m.pace())
	}
}

// reportFlow completes a heartbeat that has its report of the lease.
func (m *Mesh) reportFlow(l *link, h *heartbeat, now time.Time) {
	report := m.reportTo(l, &m.flow, &l.sentFlow, now)
	if !report.provesAs(h.lease) {
		h.flowApart, h.flow = true, report.proof()
	}
}

// renewFlow takes in what a heartbeat says of the flow.
func (m *Mesh) renewFlow(l *link, h *heartbeat, notBefore, now time.Time) {
	m.followRound(now)
	if m.cfg.Trails != nil && m.cfg.Trails(l.id) {
		return
	}
	report := h.lease
	if h.flowApart {
		report = h.flow
	}
	m.takeReport(l, &m.flow, report, notBefore, now)
	m.signFor(l, &m.flow, notBefore, now)
}

// proof is the part of a report that decides how long a lease lasts.
func (q leaseReport) proof() leaseReport {
	return leaseReport{round: q.round, proven: q.proven, proofAge: q.proofAge, signed: q.signed}
}

func (q leaseReport) provesAs(o leaseReport) bool {
	return q.round == o.round && q.proven == o.proven && q.proofAge == o.proofAge && bytes.Equal(q.signed, o.signed)
}
