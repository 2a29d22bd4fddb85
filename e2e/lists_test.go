package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// keepSettling discards and retries an owner's values at a depot, until half are left or done is closed.
// It checks every list that it is given on the way, since the depot knows all that has been settled.
func (l expectedLists) keepSettling(at, owner *swarm.Node, done <-chan struct{}) error {
	want := l.want[owner]
	patient := client.New(at.URL, client.WithRetryFor(patience))
	for least, lists := len(want)/2, 0; ; lists++ {
		select {
		case <-done:
			l.t.Logf("%s asked %d times for %s's list, and left %d values", at.Name, lists, owner.Name, len(want))
			return nil
		default:
		}
		got, ids, err := listedAt(l.ctx, at, owner)
		if api.CodeOf(err) == api.CodeUnavailable {
			continue
		} else if err != nil {
			return err
		} else if !maps.Equal(got, want) {
			l.t.Errorf("%s lists %d of %s's values, want %d", at.Name, len(got), owner.Name, len(want))
			return nil
		}
		for i, key := range slices.Sorted(maps.Keys(want))[:min(4, len(want)-least)] {
			verb := patient.Discard
			if i%2 == 1 {
				verb = patient.Retry
			}
			if _, err := verb(l.ctx, ids[key]); err != nil {
				return err
			}
			delete(want, key)
		}
	}
}

// With eight depots, only four have each list.
func TestListsAreExactWhileDisksFailUnderLoad(t *testing.T) {
	ctx, binary := prepare(t)
	l := expectedLists{startFleet(ctx, t, swarm.Config{Binary: binary, Nodes: 8, Hubs: 3}), map[*swarm.Node]map[string]string{}}
	all := l.Nodes()
	steady, owners := all[:2], all[5:]
	l.lose("box", 400, owners...)
	l.awaitWithdrawn()
	l.expect("at first", all...)
	old := filepath.Join(t.TempDir(), "old.backup")
	var saved bytes.Buffer
	l.must(owners[1].Client.Backup(ctx, &saved))
	l.must(os.WriteFile(old, saved.Bytes(), 0o600))
	for _, key := range slices.Sorted(maps.Keys(l.want[owners[1]]))[:20] {
		l.did(owners[1].Client.Patch(ctx, key, json.RawMessage(`{"f":2}`)))
		delete(l.want[owners[1]], key)
	}
	l.must(swarm.Converge(ctx, all))

	work := l.startShift(0, steady...)
	done := make(chan struct{})
	var operators errgroup.Group
	for i, owner := range owners {
		operators.Go(func() error { return l.keepSettling(steady[i%2], owner, done) })
	}
	end := func() error { close(done); return operators.Wait() }
	func() {
		defer func() { l.must(end()) }()
		restart := func(nodes ...*swarm.Node) {
			l.must(swarm.Each(ctx, nodes, func(ctx context.Context, n *swarm.Node) error { return n.Start(ctx) }))
			l.must(swarm.Await(ctx, nodes, func(s api.Status) bool { return s.State == api.StateCurrent }))
		}
		for _, n := range all[2:] {
			n.Kill()
		}
		restart(all[2:]...)
		l.must(owners[0].Wipe())
		l.must(all[2].Wipe())
		restart(owners[0], all[2])
		l.must(owners[1].Wipe())
		l.run(binary, "restore", "--data", owners[1].DataDir, old)
		owners[2].Kill()
		restart(owners[1], owners[2])
	}()
	work.end()
	l.must(swarm.Converge(ctx, all))
	l.expect("at last", all...)
}
