package homecoming

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/protocol/direct"
)

// dialAhead makes the links that a new call will need of its leader and its folders, while the bundles are being sealed.
func (h *Homecoming) dialAhead(c *call) {
	for shard := range c.shards.Count() {
		if c.id.leader == h.author || h.placeIn(c, shard) < teamSize {
			for _, d := range c.inTurn(shard, 0) {
				h.Links.Dial(d)
			}
		}
	}
}

// placeIn is this node's among a shard's folders, or teamSize if it has none.
func (h *Homecoming) placeIn(c *call, shard int) int {
	if place := slices.IndexFunc(c.foldersOf(shard), func(i int) bool { return c.folders[i].Name == h.cfg.Name }); place >= 0 {
		return place
	}
	return teamSize
}

// Consult carries a request to [Node.Consulted] at another folder, and reports whether that depot is one.
// A shard's folders must hear from one another before they answer the leader. They have links already, so none need search the swarm.
func (h *Homecoming) Consult(depot string, request []byte, done func([]byte, error)) bool {
	c := h.board.livingOfAny(h.host.Now())
	if c == nil || len(h.folder.folds) == 0 {
		return false
	}
	i := slices.IndexFunc(c.folders, func(d direct.Depot) bool { return d.Name == depot })
	if i >= 0 {
		h.ask(c.folders[i], h.consultRequest(request), func(answer string, err error) { done([]byte(answer), err) })
	}
	return i >= 0
}

func (h *Homecoming) consulted(request string, done reply) {
	var answer []byte
	h.host.GoUrgently(func(context.Context) { answer = h.node.Consulted([]byte(request)) }, func() { done(answer, nil) })
}
