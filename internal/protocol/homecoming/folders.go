package homecoming

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// isEarly reports that the call's candidate spreads before its shards are confirmed: see confirm.go. Release 0.4.0 reads no such call.
func (c *call) isEarly() bool { return c.teams != nil }

// foldersOf returns a shard's folders, as positions in the call's list. In a call without teams, the shards take them in turn.
func (c *call) foldersOf(shard int) (positions []int) {
	if c.isEarly() {
		return c.teams[shard][:min(foldersPerTeam, len(c.teams[shard]))]
	}
	each := min(teamSize, len(c.folders))
	for i := range each {
		positions = append(positions, (shard*each+i)%len(c.folders))
	}
	return positions
}

// keepersOf returns the rest of a shard's team. The first folds it after the others, to be the fourth disk with what it drops. The second stands in.
func (c *call) keepersOf(shard int) (keepers []direct.Depot) {
	for i := foldersPerTeam; c.isEarly() && i < len(c.teams[shard]); i++ {
		keepers = append(keepers, c.folders[c.teams[shard][i]])
	}
	return keepers
}

// inTurn returns a shard's team: its folders, with the one whose turn it is first, and then its keepers.
func (c *call) inTurn(shard, turn int) (team []direct.Depot) {
	positions := c.foldersOf(shard)
	for i := range positions {
		team = append(team, c.folders[positions[(i+turn)%len(positions)]])
	}
	return append(team, c.keepersOf(shard)...)
}

func (c *call) namesOf(shard int) Team {
	var names []string
	for _, d := range c.inTurn(shard, 0) {
		names = append(names, d.Name)
	}
	folders := len(c.foldersOf(shard))
	return Team{names[:folders], names[folders:]}
}

// passTo says to which of a team's others one of it should pass a slice. Keepers need none, unless folders have failed or may well fail together.
func (c *call) passTo(shard int, one direct.Depot, others []direct.Depot) []direct.Depot {
	keepers := c.keepersOf(shard)
	if slices.Contains(keepers, one) || len(c.folders) < fewFolders {
		return others
	}
	return slices.DeleteFunc(slices.Clone(others), func(d direct.Depot) bool { return slices.Contains(keepers, d) })
}

// worker is a depot that could fold, and its weight: how many shards it should have for each of an ordinary one's.
type worker struct {
	direct.Depot
	weight float64
}

// candidates lists those that could fold, the ablest first, and otherwise in random order. If the cut is to have what the leader
// holds, they must have stayed. Where too few have, or the leader itself is behind, the call is general, and any will do.
func (h *Homecoming) candidates(offers offered) (able []worker, general bool) {
	returning := map[string]bool{}
	for _, n := range offers.standing {
		returning[n.offer().depot] = true
	}
	var all []worker
	for _, f := range h.node.Folders() {
		if all = append(all, worker{Depot: f.Depot}); f.Current && !returning[f.Name] {
			able = append(able, worker{Depot: f.Depot})
		}
	}
	if general = !h.facts.Current || len(able) < corroboration; general {
		able = all
	}
	h.host.Rand().Shuffle(len(able), func(i, j int) { able[i], able[j] = able[j], able[i] })
	h.weighWorkers(able)
	slices.SortStableFunc(able, func(a, b worker) int { return cmp.Compare(b.weight, a.weight) })
	return able, general
}

// staff gives a call its shards and their folders, and returns the spares, in the order that they are turned to.
func (h *Homecoming) staff(c *call, offers offered, able []worker) (spares []direct.Depot) {
	if h.facts.Upgraded {
		c.shards = h.divide(offers, min(coresOf(able), max(len(able), offers.rows/leastShardRows))/foldersPerTeam, maxShards)
		return c.formTeams(able)
	}
	c.shards = h.divide(offers, len(able)/teamSize, maxOldShards)
	named := min(len(able), c.shards.Count()*teamSize)
	c.folders = depotsOf(able[:named])
	return append(depotsOf(able[named:]), c.folders...)
}

func coresOf(workers []worker) int {
	var cores float64
	for _, w := range workers {
		cores += w.weight
	}
	return int(cores)
}

func depotsOf(workers []worker) (depots []direct.Depot) {
	for _, w := range workers {
		depots = append(depots, w.Depot)
	}
	return depots
}

// formTeams makes a call early, and returns the spares.
func (c *call) formTeams(able []worker) (spares []direct.Depot) {
	c.teams = make([][]int, c.shards.Count())
	shareOut(c.teams, able)
	c.folders = depotsOf(able[:slices.Max(slices.Concat(c.teams...))+1])
	return depotsOf(able)
}

// shareOut fills the teams a place at a time, with those that would then have the least to do for their weight. So the first places are spread evenly too.
func shareOut(teams [][]int, able []worker) {
	jobs := make([]float64, len(able))
	for range min(teamSize, len(able)) {
		for shard := range teams {
			best := -1
			for i := range able {
				if !slices.Contains(teams[shard], i) && (best < 0 || (jobs[i]+1)*able[best].weight < (jobs[best]+1)*able[i].weight) {
					best = i
				}
			}
			teams[shard] = append(teams[shard], best)
			jobs[best]++
		}
	}
}

// divide cuts the keys so that each of so many teams has one shard, or several if there are few teams for the rows.
func (h *Homecoming) divide(offers offered, teams, most int) bundle.Shards {
	var weights []bundle.Offer
	for _, n := range offers.standing {
		weights = append(weights, n.offer().Offer)
	}
	teams = max(1, teams)
	each := 1 + (offers.rows-1)/(teams*h.cfg.ShardRows)
	return bundle.Divide(weights, h.node.Manifest(), min(most, max(teams*each, min(leastShards, offers.rows/leastShardRows))))
}
