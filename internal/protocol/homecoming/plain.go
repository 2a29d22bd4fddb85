package homecoming

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// If every fold of an ordinary epoch takes minutes, nobody can fetch it until the two quickest have ended. Yet between them the depots could fold it
// in seconds. So each whose fold is slow says so, and if many do, the ballot's owner makes a *plain* call: one with no returners and no bundles,
// for the value that it has drafted already. The whole folds go on, and a depot fetches beside its own as it does whenever that is slow.
// So a plain call is only a quicker way to the hash. If it fails, nothing is lost, and to a returner it is no call at all. See journal 843.

// tellOfSlowFold does so once for each value.
func (h *Homecoming) tellOfSlowFold() {
	if !h.facts.Upgraded || h.facts.FoldLeft < slowFold {
		return
	}
	if last := h.board.notices[slot{kindAbility, h.author}]; last == nil || last.content.(*ability).slowAt != h.facts.Folding {
		said := h.ability()
		said.slowAt = h.facts.Folding
		h.post(said)
	}
}

// ShareOut is called at every tick by the owner of an ordinary value that has no hash yet, and that so many voters are waiting for.
func (h *Homecoming) ShareOut(value paxos.ValueID, voters int) {
	now := h.host.Now()
	if h.leader.sharedOut == value || now.Sub(h.leader.countedAt) < countSlowEvery || !h.facts.Upgraded || h.Led() || h.Due() {
		return
	}
	h.leader.countedAt = now
	said, slow := h.board.abilities(now), 0
	for _, a := range said { // nothing here depends on the order
		if a.slowAt == value {
			slow++
		}
	}
	if slow*slowOneIn < voters {
		return
	}
	// Any other depot may be unable to fold that cut, or have no reason to fetch, and so to serve.
	able, _ := h.candidates(offered{})
	able = slices.DeleteFunc(able, func(w worker) bool { return said[w.Name] == nil || said[w.Name].slowAt != value })
	plan, known := h.node.Plan(value)
	if len(able) < foldersPerTeam || !known {
		return
	}
	parent := h.node.Manifest()
	c := &call{id: h.nextCallID(), tail: plan.Cut.Beyond(parent.Cut), plain: true}
	c.shards = bundle.DivideEvenly(parent, min(maxShards, coresOf(able)/foldersPerTeam))
	g := &gathering{call: c, began: now, spares: c.formTeams(able)}
	h.leader = leader{}
	h.post(c)
	h.pulse(c, now)
	h.post(&draft{call: c.id, value: value})
	h.cfg.Log.Info("sharing out a slow fold", "epoch", h.facts.Parent, "slow", slow, "shards", c.shards.Count(), "workers", len(c.folders))
	h.startJoin(g, value, plan)
	h.leader.sharedOut = value
}

// Serves reports that others count on this node for some of a value's candidate, which they can get only from its fetch.
func (h *Homecoming) Serves(value paxos.ValueID) bool {
	isOfIt := func(f *fold) bool { return f.value == value && f.err == nil }
	return h.isInShards(value) && (h.leader.join != nil || slices.ContainsFunc(h.folder.folds, isOfIt))
}

// isInShards is [Homecoming.Shares], but counts a plain call too.
func (h *Homecoming) isInShards(value paxos.ValueID) bool {
	c := h.board.livingOfAny(h.host.Now())
	return c != nil && c.draft != nil && c.draft.value == value
}

// Joining is [Homecoming.Candidate], likewise.
func (h *Homecoming) Joining() epoch.ID { return h.board.livingOfAny(h.host.Now()).candidate() }

func (p *progress) candidate() epoch.ID {
	if p == nil {
		return epoch.ID{}
	}
	return p.joined
}

// latest and living are those of a homecoming, and nil if the highest call is plain.
func (b *board) latest() *progress              { return b.latestOfAny().unlessPlain() }
func (b *board) living(now time.Time) *progress { return b.livingOfAny(now).unlessPlain() }

func (p *progress) unlessPlain() *progress {
	if p == nil || p.plain {
		return nil
	}
	return p
}
