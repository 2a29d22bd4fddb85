package homecoming

import (
	"slices"
	"time"
)

// A shard waits for its folders, and every shard for the leader. So as the first offers come, each depot on the parent says what it has to
// work with. One that is far busier than the others, or has a far thinner uplink, leads and folds only if too few others can.

// tellOfAbility repeats that for as long as offers stand, as they are repeated.
func (h *Homecoming) tellOfAbility(now time.Time) {
	last := h.board.notices[slot{kindAbility, h.author}]
	if !h.facts.Upgraded || !h.facts.OnParent || last != nil && now.Sub(last.heardAt) < offerEvery || h.Led() || h.board.offers(now).rows == 0 {
		return
	}
	h.post(h.ability())
}

func (h *Homecoming) ability() *ability {
	return &ability{depot: h.cfg.Name, cores: min(max(1, h.cfg.Cores), maxCores), uplinkBytesPerSec: int(h.uplink.BytesPerSec()), busyPercent: h.facts.BusyPercent}
}

// abilities has the latest word of each depot.
func (b *board) abilities(now time.Time) map[string]*ability {
	all := map[string]*ability{}
	for _, s := range b.order {
		if n := b.notices[s]; s.kind == kindAbility && now.Sub(n.heardAt) < offerLife {
			all[n.content.(*ability).depot] = n.content.(*ability)
		}
	}
	return all
}

// typicalOf has the medians of some, of which there must be one.
func typicalOf(all []*ability) ability {
	var uplinks, busy []int
	for _, a := range all {
		uplinks, busy = append(uplinks, a.uplinkBytesPerSec), append(busy, a.busyPercent)
	}
	slices.Sort(uplinks)
	slices.Sort(busy)
	return ability{uplinkBytesPerSec: uplinks[len(all)/2], busyPercent: busy[(len(all)-1)/2]}
}

// isWeak goes by the time that the loop takes. All depots apply the same live changes, so that shows how fast their machines are.
func (a *ability) isWeak(typical ability) bool {
	return 2*a.uplinkBytesPerSec < typical.uplinkBytesPerSec || a.busyPercent > max(typical.busyPercent*3/2, idlePercent)
}

// weighWorkers takes one that has said nothing, where most have, to be weak: it is slow, gone, or not on the parent.
func (h *Homecoming) weighWorkers(workers []worker) {
	said := h.board.abilities(h.host.Now())
	var heard []*ability
	for _, w := range workers {
		if a := said[w.Name]; a != nil {
			heard = append(heard, a)
		}
	}
	var typical ability
	if len(heard) > 0 {
		typical = typicalOf(heard)
	}
	for i := range workers {
		switch w, a := &workers[i], said[workers[i].Name]; {
		case a == nil && 2*len(heard) <= len(workers):
			w.weight = 1
		case a == nil || a.isWeak(typical):
			w.weight = weakWeight
		default:
			w.weight = float64(a.cores)
		}
	}
}

// IsWeak reports that this node should let others lead.
func (h *Homecoming) IsWeak() bool {
	own := h.ability()
	all := []*ability{own}
	for _, a := range h.board.abilities(h.host.Now()) { // their order does not show in a median
		if a.depot != own.depot {
			all = append(all, a)
		}
	}
	return own.isWeak(typicalOf(all))
}
