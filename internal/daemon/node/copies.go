package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// AwaitCopies waits until want depots, this one included, have one of this node's writes on disk
// with all that it rests on, or until the wait is over. It returns how many are known to have it.
// An empty change stands for all the writes that have been made on this disk.
func (n *Node) AwaitCopies(ctx context.Context, change string, want int, wait time.Duration) (int, error) {
	deadline := time.Now().Add(wait)
	if want <= 1 || n.historian() == nil {
		return n.awaitChanges(ctx, change, want, wait)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	recorded := make(chan int, 1)
	go func() { recorded <- n.awaitRecords(ctx, change, want, deadline) }()
	count, err := n.awaitChanges(ctx, change, want, wait)
	if count <= 1 {
		return count, err
	}
	return min(count, <-recorded), err
}

// awaitChanges is [Node.AwaitCopies], less the records of history.
func (n *Node) awaitChanges(ctx context.Context, change string, want int, wait time.Duration) (int, error) {
	needs, err := n.needsOf(change)
	if err != nil {
		return 0, err
	} else if want <= 1 {
		return 1, nil
	}
	since, deadline, st := cmp.Or(store.WritingSince(ctx), time.Now()), time.Now().Add(wait), n.replica.Store()
	if st.IsPartial() && change != "" && st.Seq(needs.Changes[0].Writer) < needs.Changes[0].Seq { // it was forwarded, and this leaf could not hand it in
		count, err := n.countCopies(ctx, needs, want+1, wait)
		return max(count-1, 1), err
	}
	count, err := n.countCopies(ctx, needs, want, wait)
	if count == 1 {
		return count, err
	}
	// The others may have been sent the change without its beaten values or spent claims.
	// Those are on the disks that have the list, and the word that the list must have them.
	want = 2
	switch mayBeSifted := change != "" && st.MayHaveSifted(needs.Changes[0]); {
	case n.lists.Aside.AddedSince(since), mayBeSifted && st.OwnChanges().Covers(needs.Changes[0]):
		want = count
	case change != "" && !mayBeSifted || n.lists.Aside.IsUnused():
		return count, nil
	}
	disks := n.lists.AwaitDisks(ctx, want, time.Until(deadline)*3/4) // which leaves time to ask about the word
	var word copies.Needs
	for _, w := range st.WritersSinceStart() { // the writer may have changed since the word was written
		word.Changes = append(word.Changes, clock.Dot{Writer: w, Seq: st.Seq(w)})
	}
	holders, err := n.countCopies(ctx, word, disks, time.Until(deadline))
	if holders = min(holders, disks); holders < want {
		return holders, err
	}
	return count, nil
}

// needsOf puts the write's own change first.
func (n *Node) needsOf(change string) (needs copies.Needs, err error) {
	st := n.replica.Store()
	if change != "" {
		// What this disk wrote in an earlier start may rest in turn on more that only this disk has.
		own := st.OwnChanges()
		isEarlier := func(d clock.Dot) bool { return own.Covers(d) && d.Writer != st.Writer() }
		if needs.Changes, err = front.ParseChange(change); err != nil || !slices.ContainsFunc(needs.Changes[1:], isEarlier) {
			return needs, err
		}
	}
	number, beyond := st.AllWrites()
	return copies.Needs{Epoch: number, Changes: append(needs.Changes, beyond.Dots()...)}, nil
}

// andAllHeld adds everything that this disk has.
func (n *Node) andAllHeld(needs copies.Needs) copies.Needs {
	number, beyond := n.replica.Store().AllChanges()
	return copies.Needs{Epoch: number, Changes: append(needs.Changes, beyond.Dots()...), All: true}
}

func (n *Node) countCopies(ctx context.Context, needs copies.Needs, want int, wait time.Duration) (int, error) {
	// Some transaction of those writers waits here too, perhaps for a change that has gone with its disk.
	if !needs.All && !n.replica.Store().HasWhole(needs.Changes) {
		needs = n.andAllHeld(needs)
	}
	count, err := await(ctx, n, func(done func(int, error)) {
		n.replica.AwaitCopies(needs, want, wait, func(count int) { done(count, nil) })
	})
	return max(count, 1), err
}

// lookEvery is how often a request looks for the change that it waits for.
const lookEvery = 10 * time.Millisecond

// AwaitChange waits until this node shows some writes that any node acknowledged. Their names are separated by commas.
func (n *Node) AwaitChange(ctx context.Context, change string, scope front.Scope, wait time.Duration) error {
	defer n.whileWaiting(ctx, n.replica.ExpectOthers)()
	return n.awaitChange(ctx, change, scope, wait)
}

func (n *Node) awaitChange(ctx context.Context, change string, scope front.Scope, wait time.Duration) error {
	dots, err := front.ParseChange(change)
	if err != nil {
		return err
	}
	last, parts := clock.Vector{}, scope.Parts()
	for _, d := range dots {
		last[d.Writer] = max(last[d.Writer], d.Seq)
	}
	for deadline := time.Now().Add(wait); ctx.Err() == nil; {
		shown, err := n.Shows(ctx, last, parts[0])
		if shown && err == nil && len(parts) > 1 {
			parts = parts[1:]
			continue
		} else if shown || err != nil {
			return err
		}
		if !time.Now().Before(deadline) {
			return api.Errorf(api.CodeUnavailable, "the write %.200s has not shown on this node within %v", change, wait)
		}
		select {
		case <-ctx.Done():
		case <-time.After(lookEvery):
		}
	}
	return ctx.Err()
}
