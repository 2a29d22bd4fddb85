package homecoming

import (
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// foldersOf returns a shard's folders, as positions in the call's list. The shards take them in turn.
func (c *call) foldersOf(shard int) (positions []int) {
	each := min(foldersPerShard, len(c.folders))
	for i := range each {
		positions = append(positions, (shard*each+i)%len(c.folders))
	}
	return positions
}

// inTurn returns a shard's folders, with the one whose turn it is first.
func (c *call) inTurn(shard, turn int) (folders []direct.Depot) {
	positions := c.foldersOf(shard)
	for i := range positions {
		folders = append(folders, c.folders[positions[(i+turn)%len(positions)]])
	}
	return folders
}

// candidates lists those that could fold, in random order. If the cut is to have what the leader holds, they must
// have stayed. Where too few have, or the leader itself is behind, the call is general, and any will do.
func (h *Homecoming) candidates(offers offered) (able []direct.Depot, general bool) {
	returning := map[string]bool{}
	for _, n := range offers.standing {
		returning[n.offer().depot] = true
	}
	var all []direct.Depot
	for _, f := range h.node.Folders() {
		if all = append(all, f.Depot); f.Current && !returning[f.Name] {
			able = append(able, f.Depot)
		}
	}
	if general = !h.facts.Current || len(able) < corroboration; general {
		able = all
	}
	h.host.Rand().Shuffle(len(able), func(i, j int) { able[i], able[j] = able[j], able[i] })
	return able, general
}

// divide cuts the keys so that each folder has one shard, or several if there are few folders for the rows.
func (h *Homecoming) divide(offers offered, folders int) bundle.Shards {
	var weights []bundle.Offer
	for _, n := range offers.standing {
		weights = append(weights, n.offer().Offer)
	}
	teams := max(1, folders/foldersPerShard)
	each := 1 + (offers.rows-1)/(teams*h.cfg.ShardRows)
	return bundle.Divide(weights, h.node.Manifest(), min(maxShards, max(teams*each, min(leastShards, offers.rows/leastShardRows))))
}
