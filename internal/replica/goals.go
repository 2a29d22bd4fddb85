package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A joining node asks each suitable neighbour what it holds, and has caught up once it
// holds the same. It asks, and does not go by what the neighbour first said in live sync,
// because the neighbour may have been joining too at that time, and have held nothing.
// The frames are specified in docs/formats/join.md.

// The first byte of a frame.
const (
	kindAskGoal = iota + 1
	kindGoal
)

// goal is what one neighbour held when it was asked.
type goal struct {
	// afterMajority says that the neighbour had by then heard from a majority.
	afterMajority bool
	askedAt       time.Time

	epoch   uint64       // the number of the neighbour's; zero until it has answered
	changes clock.Vector // those beyond that epoch's cut
}

// askForGoals asks the neighbours on the newest epoch. It asks again now and then, since
// a neighbour does not answer while it is being repaired, and may have lost changes.
func (r *Replica) askForGoals() {
	now := r.host.Now()
	for _, n := range r.mesh.Neighbours() {
		afterMajority := n.HeardMajority.After(r.startedAt)
		if n.Epoch != r.newest() || !afterMajority && !r.cfg.JoinWithoutMajority {
			continue
		}
		g := r.goals[n.Link]
		if g == nil || afterMajority && !g.afterMajority {
			g = &goal{afterMajority: afterMajority}
			r.goals[n.Link] = g
		} else if now.Sub(g.askedAt) < askGoalEvery {
			continue
		}
		g.askedAt = now
		r.host.Send(n.Link, host.Frame{Topic: host.TopicJoin, Body: encodeAskGoal(g.afterMajority)})
	}
}

// reachedGoal reports whether the node has the epoch and all the changes that some
// neighbour had. Only a waiver can do without afterMajority.
func (r *Replica) reachedGoal(afterMajority bool) bool {
	if len(r.goals) == 0 {
		return false
	}
	held := r.store.Clock()
	for _, g := range r.goals {
		answered := g.epoch > 0 && (g.afterMajority || !afterMajority)
		if answered && g.epoch <= r.epoch.Number && held.Includes(g.changes) {
			return !r.mayLackOwn(held)
		}
	}
	return false
}

// mayLackOwn reports whether any neighbour has said that it holds changes of this depot's that the node lacks.
// The neighbour that it is level with may itself have just returned, and have few of them.
// A writer whose name has yet to arrive may be this depot's.
func (r *Replica) mayLackOwn(held clock.Vector) bool {
	offered := clock.Vector{}
	for _, g := range r.goals {
		offered.Merge(g.changes)
	}
	lacking := offered.Beyond(held).Dots()
	if len(lacking) == 0 {
		return false
	}
	v, err := r.store.RawView()
	if err != nil {
		return true
	}
	defer v.Close()
	return slices.ContainsFunc(lacking, func(d clock.Dot) bool {
		name, err := v.NodeOf(d.Writer)
		return err != nil || name == "" || name == r.cfg.Store.Name
	})
}

func encodeAskGoal(afterMajority bool) []byte {
	return wire.AppendBool([]byte{kindAskGoal}, afterMajority)
}

func (g goal) encode() []byte {
	b := wire.AppendBool([]byte{kindGoal}, g.afterMajority)
	b = wire.AppendUvarint(b, g.epoch)
	return g.changes.Append(b)
}

func decodeJoin(body []byte) (kind byte, g goal, err error) {
	r := wire.NewReader(string(body))
	kind = r.Byte()
	g.afterMajority = r.Bool()
	switch kind {
	case kindAskGoal:
	case kindGoal:
		g.epoch = r.Uvarint()
		g.changes = clock.ReadVector(r)
	default:
		r.Fail()
	}
	return kind, g, r.Done()
}

func (r *Replica) receiveJoin(link host.Link, body []byte) error {
	kind, got, err := decodeJoin(body)
	if err != nil {
		return fmt.Errorf("read join frame: %w", err)
	}
	if kind == kindAskGoal {
		r.answerGoal(link, got.afterMajority)
		return nil
	}
	g := r.goals[link]
	if g == nil || g.afterMajority != got.afterMajority {
		return nil // it answers a question that has since been replaced
	}
	if g.epoch == 0 {
		g.epoch = got.epoch
		g.changes = got.changes
	} else if g.epoch == got.epoch {
		// A goal never rises, or a node might chase a busy neighbour for ever. But it
		// falls if the neighbour has lost changes, which may then be nowhere.
		for writer, seq := range g.changes {
			g.changes[writer] = min(seq, got.changes[writer])
		}
	}
	return nil
}

// answerGoal says what this node holds, unless it turns its own clients away.
func (r *Replica) answerGoal(link host.Link, afterMajority bool) {
	if _, behind := r.store.Behind(); behind != nil {
		return
	}
	g := goal{afterMajority: afterMajority, epoch: r.epoch.Number, changes: r.store.Clock().Beyond(r.manifest.Cut)}
	r.host.Send(link, host.Frame{Topic: host.TopicJoin, Body: g.encode()})
}
