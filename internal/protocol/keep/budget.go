package keep

import (
	"slices"
	"time"
)

const (
	// A piece costs a budget about overheadBytes beside its own, for its request, and one byte in overheadOneIn for headers.
	overheadBytes, overheadOneIn = 400, 12
	// A leaf saves up burstBytes before it goes on with a blob, since each start costs some, and so do small pieces.
	burstBytes = 128 << 10
	// Blobs of apartBytes are worth a connection of their own, which is kept for apartFor after their last piece.
	apartBytes, apartFor = 32 << 10, 10 * time.Second
)

func costOf(bytes int) int { return bytes + bytes/overheadOneIn + overheadBytes }

func (k *Keep) affordsRound(g *group) bool {
	if k.cfg.Budget == nil {
		return true
	}
	needed := burstBytes
	for _, waiting := range [][]*entry{g.fresh, g.again} {
		if len(waiting) > 0 {
			needed = min(needed, costOf(int(waiting[0].Size)))
		}
	}
	return k.cfg.Budget.SpareBytes() >= float64(needed)
}

func (k *Keep) affordToSend(e *entry, bytes int) bool { return k.spend(e, bytes, -bytes) }

// affordToFetch has fetches take turns with uploads, for which they would otherwise never leave a burst.
func (k *Keep) affordToFetch(e *entry, bytes int) bool {
	if k.cfg.Budget != nil && k.lead >= burstBytes && k.cfg.Budget.SpareBytes() < 2*burstBytes &&
		slices.ContainsFunc(k.groups, func(g *group) bool { return g.purpose == toShare }) {
		return false
	}
	return k.spend(e, bytes, bytes)
}

func (k *Keep) spend(e *entry, bytes, lead int) bool {
	if b := k.cfg.Budget; b != nil {
		if k.isSaving = k.isSaving && b.SpareBytes() < float64(min(burstBytes/2, e.Size)) || !b.Take(costOf(bytes)); k.isSaving {
			return false
		}
	}
	if e.Size >= apartBytes {
		k.movedAt = k.host.Now()
	}
	k.lead = min(max(k.lead+lead, -burstBytes), burstBytes)
	return true
}
