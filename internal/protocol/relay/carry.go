package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// While a node rebuilds an epoch its links are idle, and in a storm those of the nodes that stayed are full. So it *carries* the runs
// that it will need: it downloads them and passes them on, unread. They join its other runs at the swap.
//
// It carries only runs that name their keys by that epoch. No node can read those on any other, so none is applied too soon. See journal 852.
type cargo struct {
	// to is zero while nothing is carried.
	to     epoch.ID
	cut    clock.Vector
	seenAt time.Time // when the swap was last expected
	runs   []*run
	bytes  int // of those that have been begun
}

// expectCargo begins to carry runs for an epoch, or goes on.
func (in *receiver) expectCargo(to epoch.ID, cut clock.Vector) {
	if in.cargo.to != to {
		in.dropCargo()
		in.cargo = cargo{to: to, cut: cut}
		for _, p := range in.peers {
			for _, name := range p.offers {
				in.carry(name)
			}
		}
	}
	in.cargo.seenAt = in.host.Now()
}

// tendCargo drops it if the fetch has been given up.
func (in *receiver) tendCargo(now time.Time) {
	if in.cargo.to != (epoch.ID{}) && now.Sub(in.cargo.seenAt) > runLife {
		in.dropCargo()
	}
}

func (in *receiver) dropCargo() {
	for _, u := range in.cargo.runs {
		in.stats.WastedRunBytes += uint64(u.bytes)
		in.runs.bytes -= u.bytes
		u.set.Close()
		u.writer.carried = nil
	}
	in.cargo = cargo{}
}

// carry takes up the offer of a run, if the node will need it.
func (in *receiver) carry(name runName) {
	c := &in.cargo
	if c.to == (epoch.ID{}) || name.keysOf != c.to.Number || len(c.runs) >= maxEarlyOffers || in.host.Now().Before(in.abandoned[name]) {
		return
	}
	w := in.writer(name.writer)
	at := c.cut[w.id]
	if w.id != in.cfg.Self { // it will be asked for its own backlog, and would otherwise pack a rival
		at = max(at, w.have)
	}
	if name.suits(at) && !slices.ContainsFunc(w.carried, func(u *run) bool { return u.runName == name }) {
		u := in.newRun(name)
		u.download = download{in: in, isCarried: true}
		c.runs, w.carried = append(c.runs, u), append(w.carried, u)
		in.wantMissing(u)
	}
}

// mayBeginCarrying is [run.Accepts] for a run that is only on offer. One for each writer is enough.
func (u *run) mayBeginCarrying() bool {
	isBetter := func(rival *run) bool { return rival.state > offered || rival.isCommonerThan(u) }
	return u.in.cargo.bytes+u.size <= u.c.workingBytes() && !slices.ContainsFunc(u.writer.carried, isBetter)
}

// offerCarried tells the neighbours that may lack a run. Their clocks are not known. But those that have
// stayed on the newest epoch need only backlogs, and that epoch has no more of a backlog's writer than this node does.
func (u *run) offerCarried() {
	c := &u.in.cargo
	isBacklog := u.writer.have >= c.cut[u.writer.id]
	for _, p := range u.c.peers {
		hasStayed := p.epoch == c.to && !p.metApartAt.IsZero()
		if p.version >= host.Version12 && (isBacklog || !hasStayed) && !u.set.IsSeeder(p.link) {
			u.set.Tell(p.link)
		}
	}
}

// unload follows a swap. The runs that have been begun go on as any others.
func (in *receiver) unload() {
	if in.cargo.to != in.epoch {
		in.dropCargo()
		return
	}
	if in.cargo.bytes > 0 {
		in.cfg.Log.Info("has carried runs across its swap", "epoch", in.epoch, "bytes", in.cargo.bytes)
	}
	now := in.host.Now()
	for _, u := range in.cargo.runs {
		w := u.writer
		u.isCarried, w.carried = false, nil
		in.listRun(u)
		in.watch(w, now)
		switch {
		case u.state != downloaded:
		case u.to <= w.have && w.id == in.cfg.Self:
			u.state = held
			u.addBytes(runOverheadBytes)
			u.pin()
		default:
			u.successor = in.cheapestSeeder(u)
			in.enqueue(w)
		}
	}
	in.cargo = cargo{}
}
