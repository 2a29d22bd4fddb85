package homecoming

import (
	"slices"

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

// shuffled returns a shard's folders in random order.
func (h *Homecoming) shuffled(c *call, shard int) (folders []direct.Depot) {
	for _, i := range c.foldersOf(shard) {
		folders = slices.Insert(folders, h.host.Rand().IntN(len(folders)+1), c.folders[i])
	}
	return folders
}

// candidates lists those that could fold, in random order. The cut will have what the leader
// holds, which a returner may lack, so they are turned to only if too few others are left.
func (h *Homecoming) candidates(offers []*notice) []direct.Depot {
	returning := map[string]bool{}
	for _, n := range offers {
		returning[n.offer().depot] = true
	}
	able := slices.DeleteFunc(h.node.Folders(), func(d direct.Depot) bool { return returning[d.Name] })
	if len(able) < corroboration {
		able = h.node.Folders()
	}
	h.host.Rand().Shuffle(len(able), func(i, j int) { able[i], able[j] = able[j], able[i] })
	return able
}

// divide cuts the keys so that each folder has one shard, or several if there are few folders for the rows.
func (h *Homecoming) divide(offers []*notice, rows, folders int) bundle.Shards {
	var weights []bundle.Offer
	for _, n := range offers {
		weights = append(weights, n.offer().Offer)
	}
	teams := max(1, folders/foldersPerShard)
	each := 1 + (rows-1)/(teams*h.cfg.ShardRows)
	return bundle.Divide(weights, h.node.Manifest(), min(maxShards, max(teams*each, min(leastShards, rows/leastShardRows))))
}
