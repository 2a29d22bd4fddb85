package relay

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A node that lacks some of the next epoch's cut cannot fold it. If it fetched the difference instead, it would get again all
// that it has had since the last epoch. On a link that is over half full it would then never catch up: see journal 672.
//
// So a node that has long been catching up tells its neighbours that it is a *straggler*. When they swap, they keep the changes
// of the epoch that they leave (parent.go). It asks one of them for the *remainder*, which is what it lacks of the cut, and that comes
// as ordinary runs. This is safe, since every change in the cut was made on the straggler's epoch, or an earlier one.

const (
	// A straggler repeats its request every askRemainderEvery, and gives up if nothing has come for remainderPatience.
	askRemainderEvery, remainderPatience = time.Second, 45 * time.Second
	// It waits only smallDifferencePatience if the difference has chokingBytes at most, since a remainder may need many round trips.
	smallDifferencePatience = 5 * time.Second
	// A link counts as busy for busyFor after a batch of heavyBatchBytes. A straggler waits up to longestOwnQueue for such a source.
	heavyBatchBytes, busyFor, longestOwnQueue = 2 << 10, 10 * time.Second, 30 * time.Second
)

// remainder is the straggler's end.
type remainder struct {
	straggles bool
	// next is zero until the node wants the changes up to its cut.
	next                    epoch.ID
	nextCut                 clock.Vector
	began, askedAt, hopeful time.Time
	// differenceBytes is what fetching that epoch would take. It is zero until a neighbour has said.
	differenceBytes int
}

// SetStraggling says whether the node would rather have the remainder of the next epoch than its difference.
func (r *Relay) SetStraggling(straggles bool) {
	if straggles != r.in.remainder.straggles {
		r.in.remainder = remainder{straggles: straggles}
	}
}

// SeekRemainder has a straggler get the changes up to the next epoch's cut. It is called for as long as some
// are missing, and reports whether they can still be expected.
func (r *Relay) SeekRemainder(next epoch.ID, cut clock.Vector) bool {
	m, now := &r.in.remainder, r.host.Now()
	if m.next != next {
		m.next, m.nextCut, m.began, m.hopeful = next, cut, now, now
	}
	if len(r.peers) == 0 || r.runs.movedAt.After(m.hopeful) { // an outage is no reason to give up
		m.hopeful = now
	}
	// A fellow straggler is no hope, or two would wait for each other when everybody else has refused.
	mayYetSupply := func(p *peer) bool {
		return r.inStep(p) && !p.isStragglingOn(r.epoch.Number) || r.in.maySupplyRemainder(p)
	}
	return now.Sub(m.hopeful) < remainderPatience && (len(r.peers) == 0 || slices.ContainsFunc(r.peers, mayYetSupply))
}

func (in *receiver) maySupplyRemainder(p *peer) bool {
	return p.epoch == in.remainder.next && p.version >= host.Version12 && p.refusedOn != p.epoch.Number
}

// isOwnQueue reports that a straggler should take a source's delay for its own link's. Asking another would bring all that is queued twice.
func (in *receiver) isOwnQueue(source *peer, waited time.Duration, now time.Time) bool {
	return in.remainder.straggles && in.inStep(source) && now.Sub(source.heavyAt) < busyFor && waited < longestOwnQueue
}

// covers reports that a run is part of the remainder that is being sought.
func (m *remainder) covers(name runName) bool { return name.to <= m.nextCut[name.writer] }

// tendRemainder tells the neighbours whether the node straggles, and asks one of them for what it lacks.
func (in *receiver) tendRemainder(now time.Time) {
	m := &in.remainder
	var on uint64
	if m.straggles {
		on = in.epoch.Number
	}
	for _, p := range in.peers {
		if p.toldStraggling != on && p.version >= host.Version12 {
			p.toldStraggling = on
			in.sendStraggling(p, false)
		}
	}
	if m.nextCut == nil || now.Sub(m.askedAt) < askRemainderEvery {
		return
	}
	m.askedAt = now
	in.putAsideRunsBeyond(m.nextCut)
	if i := slices.IndexFunc(in.peers, in.maySupplyRemainder); i >= 0 {
		in.sendStraggling(in.peers[i], true)
	}
}

func (in *receiver) sendStraggling(p *peer, seeks bool) {
	var lacks []clock.Dot
	if seeks {
		lacks = in.lacksOf(in.remainder.nextCut)
	}
	body := wire.AppendBool(wire.AppendBool(in.newFrame(frameStraggling), in.remainder.straggles), seeks)
	body = clock.AppendDots(body, lacks)
	in.transfer.Uplink.NoteLive(len(body))
	in.send(p, body)
}

func (in *receiver) receiveDifference(p *peer, epochNumber uint64, body *wire.Reader) error {
	bytes := min(body.Uvarint(), math.MaxInt32)
	if err := body.Done(); err != nil {
		return fmt.Errorf("read the answer to a straggler's request: %w", err)
	}
	if bytes == 0 {
		p.refusedOn = epochNumber
	} else if epochNumber == in.remainder.next.Number {
		in.remainder.differenceBytes = int(bytes)
	}
	return nil
}

// DifferenceIsSmaller reports that more of the remainder has yet to come than the whole difference would take,
// or that the difference is so small that it would have come by now.
//
// To fetch it then cannot keep a node behind for good. That would need an epoch's runs to take longer than the epoch.
func (r *Relay) DifferenceIsSmaller() bool {
	m, toCome := &r.in.remainder, 0
	if m.differenceBytes == 0 {
		return false
	}
	if m.differenceBytes <= chokingBytes && r.host.Now().Sub(m.began) > smallDifferencePatience {
		return true
	}
	for _, w := range r.in.behind {
		toCome += w.leastToCome()
	}
	return toCome > m.differenceBytes+chokingBytes // a fetch would need its own round trips
}

// leastToCome is the bytes that are missing of the nearest run that goes on from the clock, or zero if there is none.
func (w *writerState) leastToCome() (bytes int) {
	found := false
	for _, u := range w.runs {
		missing := u.size - u.bytes
		if u.remnant != nil {
			missing -= u.remnant.bytes
		}
		if u.state < held && u.extends(w.have) && (!found || missing < bytes) {
			bytes, found = missing, true
		}
	}
	return bytes
}

// lacksOf returns where each writer will be once the runs that are under way have come, if that is short of a cut.
func (in *receiver) lacksOf(cut clock.Vector) (lacks []clock.Dot) {
	for _, end := range cut.Beyond(in.cut).Dots() {
		w := in.writer(end.Writer)
		at := w.have
		if last := w.lastChosen(); last != nil {
			at = last.to
		}
		isOffered := func(u *run) bool { return u.state <= downloading && u.extends(at) && u.set.Obtainable() }
		if at < end.Seq && !slices.ContainsFunc(w.runs, isOffered) {
			lacks = append(lacks, clock.Dot{Writer: w.id, Seq: at})
		}
	}
	return lacks
}

// putAsideRunsBeyond stops the runs that pass a cut. One that lies across it would leave the node unable to fold.
func (in *receiver) putAsideRunsBeyond(cut clock.Vector) {
	for _, u := range slices.Clone(in.runs.all) {
		switch {
		case u.state > downloaded || u.to <= cut[u.writer.id]:
		case u.bytes > 0:
			in.putAside(u)
		default:
			in.dropRun(u)
		}
	}
}
