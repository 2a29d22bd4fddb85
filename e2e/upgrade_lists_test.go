package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// expectedLists is the superseded values that each depot should list, by key.
type expectedLists struct {
	*fleet
	want map[*swarm.Node]map[string]string
}

// lose has each of some depots write values that the first depot then supersedes.
// They do not compress, so that a page is several pieces long.
func (l expectedLists) lose(round string, count int, losers ...*swarm.Node) {
	l.t.Helper()
	all := l.Nodes()
	edits := func(loser *swarm.Node, op api.Op, value func(key string) string) (edits []api.Edit) {
		for i := range count {
			key := fmt.Sprintf("%s/%s/%04d", round, loser.Name, i)
			edits = append(edits, api.Edit{Op: op, Key: key, Doc: json.RawMessage(value(key))})
		}
		return edits
	}
	write := func(at *swarm.Node, edits []api.Edit) {
		_, err := at.Client.Batch(l.ctx, edits)
		l.must(err)
	}
	for _, n := range losers {
		write(all[0], edits(n, api.Put, func(string) string { return `{"f":0}` }))
	}
	l.must(swarm.Converge(l.ctx, all))
	l.isolate(all[0])
	for _, n := range losers {
		if l.want[n] == nil {
			l.want[n] = map[string]string{}
		}
		write(n, edits(n, api.Patch, func(key string) string {
			l.want[n][key] = fmt.Sprintf(`{"f":"<%x%x%x%x%x%x>"}`, rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64())
			return l.want[n][key]
		}))
	}
	time.Sleep(2 * time.Millisecond) // for a later timestamp
	for _, n := range losers {
		write(all[0], edits(n, api.Patch, func(string) string { return `{"f":1}` }))
	}
	l.Heal(all[0])
	l.must(swarm.Converge(l.ctx, all))
	l.compact(all...)
}

// awaitWithdrawn returns once the values are only in the lists.
func (l expectedLists) awaitWithdrawn() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.ctx, 2*time.Minute)
	defer cancel()
	l.must(swarm.Until(ctx, l.Nodes(), func(ctx context.Context) error {
		page, err := l.Nodes()[0].Client.ConflictsPage(ctx, api.Query{Limit: 1})
		if err == nil && len(page.Docs) > 0 {
			return fmt.Errorf("%s is still a conflict", page.Docs[0].Key)
		}
		return err
	}))
}

func listedAt(ctx context.Context, at, owner *swarm.Node) (docs, ids map[string]string, err error) {
	docs, ids = map[string]string{}, map[string]string{}
	for e, err := range at.Client.QuarantineWhere(ctx, client.QuarantineFilter{Reason: api.ReasonSuperseded, Node: owner.Name}) {
		if err != nil {
			return nil, nil, err
		}
		docs[e.Key], ids[e.Key] = string(e.Doc), e.ID
	}
	return docs, ids, nil
}

// expect waits until each of some depots shows exactly what is expected.
func (l expectedLists) expect(when string, nodes ...*swarm.Node) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.ctx, time.Minute)
	defer cancel()
	l.must(swarm.Until(ctx, nodes, func(ctx context.Context) error {
		for _, at := range nodes {
			for owner, want := range l.want {
				if got, _, err := listedAt(ctx, at, owner); err != nil || !maps.Equal(got, want) {
					return fmt.Errorf("%s, %s lists %d of %s's values, want %d: %v", when, at.Name, len(got), owner.Name, len(want), err)
				}
			}
		}
		return nil
	}))
}

// settle discards one of each depot's values at a depot, and retries another.
func (l expectedLists) settle(at *swarm.Node, owners ...*swarm.Node) {
	l.t.Helper()
	for _, owner := range owners {
		_, ids, err := listedAt(l.ctx, at, owner)
		l.must(err)
		keys := slices.Sorted(maps.Keys(l.want[owner]))
		for i, verb := range []func(context.Context, string, ...client.WriteOption) (api.Receipt, error){at.Client.Discard, at.Client.Retry} {
			_, err = verb(l.ctx, ids[keys[i]])
			l.must(err)
			delete(l.want[owner], keys[i])
		}
	}
}

// expectInBackup opens a depot's backup as the runbook says, and holds its lists to what is expected.
func (l expectedLists) expectInBackup(at *swarm.Node, program string) {
	l.t.Helper()
	dir := l.t.TempDir()
	var saved bytes.Buffer
	l.must(at.Client.Backup(l.ctx, &saved))
	l.must(os.WriteFile(filepath.Join(dir, "backup"), saved.Bytes(), 0o600))
	s, err := swarm.Start(l.ctx, swarm.Config{Binary: program, Dir: dir, Nodes: 1})
	l.must(err)
	defer s.Close()
	viewer := s.Nodes()[0]
	l.must(viewer.Wipe())
	if out := l.run(program, "restore", "--data", viewer.DataDir, filepath.Join(dir, "backup")); strings.Contains(out, "superseded") {
		l.t.Fatalf("%s's backup is short: %s", at.Name, out)
	}
	viewer.Args = []string{"--no-vote", "--join-without-majority"}
	l.must(viewer.Launch())
	l.expect("in "+at.Name+"'s backup", viewer)
}

func (l expectedLists) run(program string, args ...string) string {
	l.t.Helper()
	out, err := exec.CommandContext(l.ctx, program, args...).CombinedOutput()
	if err != nil {
		l.t.Fatalf("tideline %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// upgrade takes the runbook's steps for one depot.
func (l expectedLists) upgrade(n *swarm.Node, next string) {
	l.t.Helper()
	l.run(next, "members", "can-restart", n.Name, "--timeout", "1m", "--url", l.Nodes()[1].URL)
	l.restartAs(n, next)
	l.run(next, "status", "--wait", "--timeout", "1m", "--url", n.URL)
}

func TestListsAreWholeAtEveryDepotThroughAnUpgrade(t *testing.T) {
	ctx, next := prepare(t)
	previous := previousRelease.program(ctx, t)
	l := expectedLists{startFleet(ctx, t, swarm.Config{Binary: previous, Nodes: 5, Hubs: 3}), map[*swarm.Node]map[string]string{}}
	all := l.Nodes()
	a, b, c, d, e := all[0], all[1], all[2], all[3], all[4]
	l.lose("before", 600, b, d, e)
	l.awaitWithdrawn()
	l.settle(a, b, d, e)
	l.expect("before the upgrade", all...)

	l.must(b.Stop(ctx))
	b.Binary = next
	l.killAsItStarts(b)
	l.must(b.Start(ctx))
	l.expect("with one upgraded", all...)
	l.settle(a, b, d)
	l.expect("after an old depot has settled some", all...)
	l.settle(b, b, d)
	l.expect("after a new depot has settled some", all...)
	l.expectInBackup(b, next)

	// Each release settles values of the other's while their depot is off.
	for _, pair := range [][2]*swarm.Node{{b, e}, {a, b}} {
		at, off := pair[0], pair[1]
		l.must(swarm.Converge(ctx, all))
		off.Kill()
		l.must(swarm.Until(ctx, []*swarm.Node{at}, func(ctx context.Context) error {
			_, _, err := listedAt(ctx, at, off)
			return err
		}))
		l.settle(at, off)
		l.must(off.Start(ctx))
		l.expect("after "+off.Name+" was away", all...)
	}

	// A depot comes back with an empty disk and the new release.
	l.must(swarm.Converge(ctx, all))
	l.must(d.Wipe())
	d.Binary = next
	l.must(d.Start(ctx))
	l.expect("after a lost disk", all...)

	l.lose("during", 50, b, e)
	l.upgrade(c, next)
	l.expect("half way", all...)
	l.expectInBackup(c, next)
	for _, at := range []*swarm.Node{a, c} {
		if out := l.run(next, "outcome", a.Name, "overwrote", "--url", at.URL); strings.Contains(out, "reach") || strings.Count(out, "\n") < 1800 {
			t.Fatalf("at %s, outcome prints %d lines, which end: %s", at.Name, strings.Count(out, "\n"), out[max(0, len(out)-300):])
		}
	}

	l.upgrade(a, next)
	l.expect("with one left", all...)
	l.settle(c, e)
	l.settle(e, d)
	l.expect("after the last has settled some", all...)
	l.upgrade(e, next)
	l.compact(all...)
	l.awaitWithdrawn()
	l.expect("after the upgrade", all...)
	l.expectInBackup(a, next)
	l.must(swarm.Await(ctx, all, func(s api.Status) bool { return len(s.Alarms) == 0 }))
}

// The release of format 8 kept its lists in a database, which each depot carries over at its first start.
func TestListsOutliveAnUpgradeOfAllDepotsTogether(t *testing.T) {
	ctx, next := prepare(t)
	old := format8Release.program(ctx, t)
	l := expectedLists{newFleetOf(ctx, t, old, 4), map[*swarm.Node]map[string]string{}}
	all := l.Nodes()
	killed, wiped, late := all[1], all[2], all[3]
	l.lose("before", 600, killed, wiped, late)
	l.awaitWithdrawn()
	l.must(swarm.Await(ctx, all, func(s api.Status) bool { return s.Unshared.Superseded == 0 && len(s.Unshared.Lists) == 0 }))

	// One keeper misses the settling of some values, and its old copy must not bring them back.
	l.must(late.Stop(ctx))
	l.settle(all[0], killed, wiped)
	l.expect("before the upgrade", all[:3]...)
	for _, n := range all[:3] {
		l.run(old, "status", "--wait", "--timeout", "1m", "--url", n.URL)
	}
	for _, n := range all {
		n.Kill()
		n.Binary = next
	}
	l.killAsItStarts(killed)
	l.must(wiped.Wipe())
	l.must(swarm.Each(ctx, all, func(ctx context.Context, n *swarm.Node) error { return n.Start(ctx) }))
	l.expect("after the upgrade", all...)
	l.settle(late, killed, wiped, late)

	// The old release would not see the lists, so it must refuse the folder, though that is still in its format.
	l.must(killed.Stop(ctx))
	killed.Binary = old
	if err := killed.Start(ctx); err == nil || !strings.Contains(killed.LogTail(), "unknown format version") {
		t.Fatalf("the old release started without the lists, with %v", err)
	}
	killed.Kill()
	killed.Binary = next
	l.must(killed.Start(ctx))
	l.expect("after a mistaken return", all...)
	l.expectInBackup(all[0], next)
	l.must(swarm.Await(ctx, all, func(s api.Status) bool { return len(s.Alarms) == 0 && !s.Stale }))
}

// killAsItStarts does so again and again, each time a little later.
func (l expectedLists) killAsItStarts(n *swarm.Node) {
	for wait := 10 * time.Millisecond; wait < 400*time.Millisecond; wait += wait / 2 {
		l.must(n.Launch())
		time.Sleep(wait)
		n.Kill()
	}
}
