// Package demo tells Tideline's story on a running swarm, and checks it: a depot
// loses its link, misses two compactions, keeps working, and comes back with
// every write.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const (
	// MinNodes leaves a majority when one depot is cut off.
	MinNodes = 3

	containers  = 2000
	movesEach   = 1000 // made on each side of the cut
	compactions = 2
	// patience is far more than the story needs on a slow machine.
	patience = 5 * time.Minute
)

type story struct {
	out        io.Writer
	swarm      *swarm.Swarm
	home, away *swarm.Node
	others     []*swarm.Node // all but away
	old        api.Epoch     // away's, while it is cut off
	moves      int           // acknowledged so far, by either side
}

// Play tells the story on a new swarm of at least MinNodes, cutting off the
// last. It returns an error if the swarm does not do what the story says.
func Play(ctx context.Context, s *swarm.Swarm, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	nodes := s.Nodes()
	last := len(nodes) - 1
	st := &story{out: out, swarm: s, home: nodes[0], away: nodes[last], others: nodes[:last]}
	for _, chapter := range []func(context.Context) error{st.load, st.cut, st.workApart, st.compact, st.heal, st.account} {
		if err := chapter(ctx); err != nil {
			return fmt.Errorf("the demo went wrong: %w", err)
		}
	}
	return nil
}

func (s *story) say(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

func container(i int) string { return fmt.Sprintf("container/%04d", i) }

func edit(op api.Op, key, doc string) api.Edit {
	return api.Edit{Op: op, Key: key, Doc: json.RawMessage(doc)}
}

func write(ctx context.Context, n *swarm.Node, edits ...api.Edit) error {
	if _, err := n.Client.Batch(ctx, edits); err != nil {
		return fmt.Errorf("write %s at %s: %w", edits[0].Key, n.Name, err)
	}
	return nil
}

func (s *story) load(ctx context.Context) error {
	s.say("1. Load %d containers, a crane and a booking into %s.", containers, s.home.Name)
	edits := []api.Edit{
		edit(api.Put, "crane/7", `{"status": "idle"}`),
		edit(api.Put, "booking/42", `{"ship": "Aurora", "berth": 3}`),
	}
	for i := range containers {
		edits = append(edits, edit(api.Put, container(i), `{"slot": "gate"}`))
	}
	for batch := range slices.Chunk(edits, api.MaxBatchEdits) {
		if err := write(ctx, s.home, batch...); err != nil {
			return err
		}
	}
	return swarm.Converge(ctx, s.swarm.Nodes())
}

func (s *story) cut(ctx context.Context) error {
	s.say("2. Cut %s's link, silently, and wait for it to notice.", s.away.Name)
	s.swarm.Cut(s.away)
	return swarm.Await(ctx, []*swarm.Node{s.away}, func(status api.Status) bool {
		s.old = status.Epoch
		return status.State == api.StateOffline
	})
}

// move stacks the next container and counts the move, as one change.
func (s *story) move(ctx context.Context, n *swarm.Node) error {
	err := write(ctx, n,
		edit(api.Patch, container(s.moves), fmt.Sprintf(`{"slot": "stack-%d"}`, s.moves)),
		edit(api.Increment, "yard", `{"moves": 1}`))
	if err == nil {
		s.moves++
	}
	return err
}

func (s *story) workApart(ctx context.Context) error {
	s.say("3. Both sides work on. Each moves %d containers and counts the moves on one counter.", movesEach)
	for range movesEach {
		if err := errors.Join(s.move(ctx, s.home), s.move(ctx, s.away)); err != nil {
			return err
		}
	}
	s.say("   Both set crane 7's status. %s deletes booking 42, while %s changes its berth.", s.home.Name, s.away.Name)
	if err := write(ctx, s.home, edit(api.Patch, "crane/7", `{"status": "loading"}`), api.Edit{Op: api.Delete, Key: "booking/42"}); err != nil {
		return err
	}
	time.Sleep(time.Millisecond) // the grain of timestamps: on a fast disk the two would tie, and either might show
	return write(ctx, s.away, edit(api.Patch, "crane/7", `{"status": "repairs"}`), edit(api.Patch, "booking/42", `{"berth": 9}`))
}

func (s *story) compact(ctx context.Context) error {
	s.say("4. The others compact %d times, discarding their history.", compactions)
	for range compactions {
		epoch, err := swarm.Compact(ctx, s.others)
		if err != nil {
			return err
		}
		s.say("   They agree on epoch %d (%.8s).", epoch.Number, epoch.Hash)
	}
	_, view, err := s.away.Client.Get(ctx, "crane/7")
	if err != nil {
		return err
	}
	if !view.Stale || view.Epoch != s.old {
		return fmt.Errorf("%s answers from %+v, not from a stale epoch %d", s.away.Name, view, s.old.Number)
	}
	s.say("   %s still answers, marked stale, from epoch %d.", s.away.Name, s.old.Number)
	return nil
}

func (s *story) heal(ctx context.Context) error {
	s.say("5. Heal the link. %s keeps writing, and reading back, while it rejoins.", s.away.Name)
	healed := time.Now()
	s.swarm.Heal(s.away)
	var longest time.Duration
	writes := 0
	for rejoined := false; !rejoined; writes++ {
		began := time.Now()
		if err := s.move(ctx, s.away); err != nil {
			return err
		}
		view, err := stacked(ctx, s.away, s.moves-1)
		if err != nil {
			return err
		}
		longest, rejoined = max(longest, time.Since(began)), view.Epoch.Number > s.old.Number && !view.Stale
	}
	if err := swarm.Converge(ctx, s.swarm.Nodes()); err != nil {
		return err
	}
	s.say("   All depots had one epoch and one digest %v after the heal.", time.Since(healed).Round(time.Millisecond))
	s.say("   Meanwhile %s took %d writes and refused none. The slowest, with its read, took %v.", s.away.Name, writes, longest.Round(100*time.Microsecond))
	return nil
}
