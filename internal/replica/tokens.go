package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// A token is revoked by a change. But a node may be in touch, serve its clients, and take no changes for hours: its disk
// is full or failing, or it is fetching an epoch. Such a node asks its neighbours which of its tokens have gone.

// tokenCheck is the progress of that.
type tokenCheck struct {
	read  chore
	dueAt time.Time
	turn  int // among the neighbours
}

func (r *Replica) checkTokens() {
	c, now := &r.tokenCheck, r.host.Now()
	if r.state == api.StateCurrent && r.sync.storing.holds || c.dueAt.IsZero() {
		c.dueAt = now.Add(checkTokensEvery)
	}
	if now.Before(c.dueAt) || !c.read.ready(r) || r.state == api.StateJoining {
		return
	}
	c.dueAt = now.Add(checkTokensEvery)
	current := slices.DeleteFunc(slices.Clone(r.mesh.Neighbours()), func(n mesh.Neighbour) bool { return n.State != api.StateCurrent })
	if len(current) == 0 {
		return
	}
	c.turn++
	depot := current[c.turn%len(current)].Name
	var held []front.HeldToken
	c.read.start(r, "read the tokens", func(context.Context) error {
		held, _ = r.front.HeldTokens() // whatever keeps it from reading them has an alarm of its own
		return nil
	}, func(error) {
		if len(held) > 0 {
			r.ask.Ask(depot, encodeHeldTokens(held), askTokensWithin, r.takeRevoked)
		}
	})
}

func encodeHeldTokens(held []front.HeldToken) []byte {
	b := wire.AppendUvarint([]byte{askTokens}, uint64(len(held)))
	for _, t := range held {
		b = t.Within.Append(t.Set.Append(wire.AppendString(b, t.Hash)))
	}
	return b
}

// answerTokens runs beside the loop.
func (r *Replica) answerTokens(request []byte) []byte {
	in := wire.NewReader(string(request))
	var held []front.HeldToken
	for range in.Count(3) {
		held = append(held, front.HeldToken{Hash: in.Text(), Set: clock.ReadDot(in), Within: clock.ReadDot(in)})
	}
	if in.Done() != nil {
		return nil
	}
	return appendNames(nil, r.front.RevokedAmong(held))
}

func (r *Replica) takeRevoked(answer []byte, err error) {
	in := wire.NewReader(string(answer))
	if revoked := readNames(in); err == nil && in.Done() == nil {
		for _, hash := range revoked {
			r.front.NoteRevoked(hash)
		}
	}
}
