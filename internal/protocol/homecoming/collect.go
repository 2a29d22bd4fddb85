package homecoming

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A fold drops the lost claims that their depot had released. The depot collects those from the folders
// while it still has links to them. Whatever it misses, they list for it later: see package lapsed.

// collectEvery is how often it asks for a shard that has yet to be folded.
const collectEvery = time.Second

// collecting is that, for one call.
type collecting struct {
	call *call
	// shards is nil where the bundle had no release, or the answer has come.
	shards []*uncollected
}

type uncollected struct {
	folders []direct.Depot // the first is the one to ask
	asking  bool
	retryAt time.Time
}

func (h *Homecoming) startCollecting(c *call, releases []bool) {
	h.collecting = collecting{c, make([]*uncollected, len(releases))}
	for shard, released := range releases {
		if released {
			h.collecting.shards[shard] = &uncollected{folders: c.inTurn(shard, h.host.Rand().IntN(teamSize))}
		}
	}
}

func (h *Homecoming) tendCollecting(now time.Time) {
	c, shards := h.board.living(now), h.collecting.shards
	if c == nil || c.draft == nil || c.call != h.collecting.call {
		return
	}
	for shard, p := range shards {
		if p == nil || p.asking || now.Before(p.retryAt) {
			continue
		}
		p.asking = true
		h.ask(p.folders[0], h.collectRequest(c.draft.value, shard), func(answer string, err error) {
			p.asking, p.retryAt = false, h.host.Now().Add(collectEvery)
			switch {
			case answer != "":
				shards[shard] = nil
				h.node.Collected(answer)
			case err != nil || c.joined.Number != 0: // then others have folded it
				p.folders, p.retryAt = append(p.folders[1:], p.folders[0]), h.host.Now().Add(retryAfter)
			}
		})
	}
}

func (h *Homecoming) collectRequest(value paxos.ValueID, shard int) []byte {
	return wire.AppendString(wire.AppendUvarint(append(h.facts.Parent.Append([]byte{askReleased}), value[:]...), uint64(shard)), h.cfg.Name)
}

// handOut answers that, with nothing if the shard has yet to be folded.
func (h *Homecoming) handOut(value paxos.ValueID, shard int, depot string, done reply) {
	i := slices.IndexFunc(h.folder.folds, func(f *fold) bool { return f.value == value && f.number == shard })
	if i < 0 || h.folder.folds[i].shard == nil && h.folder.folds[i].err == nil {
		done(nil, nil)
		return
	}
	f := h.folder.folds[i]
	if f.err != nil {
		done(nil, errors.New("it could not fold that shard"))
		return
	}
	var answer []byte
	var err error
	h.host.GoUrgently(func(context.Context) { answer, err = f.shard.Released(depot) }, func() { done(answer, err) })
}
