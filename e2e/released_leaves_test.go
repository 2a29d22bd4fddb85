package e2e

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// The data of a release that had leaves is the folders of three depots and of each kind of leaf, with zones, and a backup of each that can make one.

// fleetAnswers has each node's, by name. Those that are cut off have writes that nobody else has.
type fleetAnswers struct{ CutOff, Rejoined map[string][]string }

const partialLeaf, urgentLeaf = "leaf-2", "leaf-3"

// afterBackup is an urgent write that has not left its leaf. The release of format 9 makes no backup meanwhile.
const afterBackup = "ship/after-backup"

func namesAfterBackup(answer string) bool { return strings.Contains(answer, afterBackup) }

// keepLists outlasts the stored data.
var keepLists = []string{"--keep-lapsed", century.String(), "--keep-superseded", century.String()}

// atSea is the first depot, and the leaves.
func (f *fleet) atSea() []*swarm.Node { return append(f.Depots()[:1:1], f.Nodes()[3:6]...) }

// listsAt names the owners whose lists a node can give. One that is cut off is sure only of its own.
func (f *fleet) listsAt(n *swarm.Node, cutOff bool) []*swarm.Node {
	switch {
	case n.Name == partialLeaf, cutOff && n.IsLeaf:
		return nil
	case cutOff:
		return []*swarm.Node{n}
	}
	return f.Nodes()[:3]
}

var releasesWithLeaves = []release{format9Release, previousRelease}

func TestTheFoldersOfDepotsAndLeavesOpenWhole(t *testing.T) {
	forEach(t, releasesWithLeaves, func(t *testing.T, from release) {
		f, _, want := fleetOnDataOf(t, from)
		f.expectFleetAnswers(want)
	})
}

func TestTheBackupsOfADepotAndLeavesOpenWhole(t *testing.T) {
	forEach(t, releasesWithLeaves, openBackups)
}

func openBackups(t *testing.T, from release) {
	f, dir, want := fleetOnDataOf(t, from)
	for _, all := range []map[string][]string{want.CutOff, want.Rejoined} {
		for name, lines := range all {
			all[name] = slices.DeleteFunc(lines, namesAfterBackup)
		}
	}
	for _, n := range f.atSea() {
		if n.Name != partialLeaf {
			f.must(n.Wipe())
			f.run(n.Binary, "restore", "--data", n.DataDir, filepath.Join(dir, n.Name+".backup"))
		}
		if n.IsLeaf && n.Name != partialLeaf { // which serves only once it has caught up
			delete(want.CutOff, n.Name)
		}
	}
	f.Nodes()[0].Args = append(slices.Clip(keepLists), "--join-without-majority")
	f.expectFleetAnswers(want)
}

func fleetOnDataOf(t *testing.T, from release) (f *fleet, dir string, want fleetAnswers) {
	f = newFleet(t, 3)
	f.addLeavesAndZones()
	for _, n := range f.Nodes() {
		n.Args = keepLists
	}
	dir = f.unpack(from, &want)
	return f, dir, want
}

func (f *fleet) expectFleetAnswers(want fleetAnswers) {
	stopped := slices.Clone(f.Depots()[1:])
	for _, n := range f.atSea() {
		if want.CutOff[n.Name] == nil {
			stopped = append(stopped, n)
			continue
		}
		f.Cut(n)
		f.must(n.Start(f.ctx))
		f.expectAnswers(whileCutOff, want.CutOff[n.Name], n, f.listsAt(n, true))
	}
	f.reunite(stopped, slices.ContainsFunc(want.Rejoined[urgentLeaf], namesAfterBackup))
	for _, when := range []string{"rejoined", "converted"} {
		for _, n := range f.Nodes() {
			f.expectAnswers(when, want.Rejoined[n.Name], n, f.listsAt(n, false))
		}
		f.must(f.EnlistVoters(f.ctx))
		f.must(swarm.Await(f.ctx, f.Nodes(), func(s api.Status) bool { return s.Format == newestFormat && !s.Stale }))
	}
	for _, n := range f.Nodes() {
		f.must(n.Stop(f.ctx))
		f.run(n.Binary, "verify", "--data", n.DataDir)
	}
}

// reunite starts some nodes, and waits until every node has the last write of each that was at sea.
// An urgent write travels apart from its leaf's others, and a backup lacks the last.
func (f *fleet) reunite(stopped []*swarm.Node, hasAfterBackup bool) {
	f.Heal(f.atSea()...)
	f.must(swarm.Each(f.ctx, stopped, func(ctx context.Context, n *swarm.Node) error { return n.Start(ctx) }))
	for _, n := range f.atSea() {
		f.command(n, "status --wait", 0, "")
	}
	f.must(swarm.Converge(f.ctx, f.Depots()))
	for _, n := range f.Nodes() {
		if hasAfterBackup {
			f.awaitKey(n, afterBackup)
		}
		for _, writer := range f.atSea() {
			f.awaitKey(n, "ship/"+writer.Name)
			if n.Name != partialLeaf && writer.Name != partialLeaf {
				f.awaitKey(n, "log/"+writer.Name)
			}
		}
	}
}

// TestWriteFleetData has each release's real program write its data.
func TestWriteFleetData(t *testing.T) { forEach(t, releasesWithLeaves, writeFleetData) }

func writeFleetData(t *testing.T, from release) {
	if !*writeReleasedData {
		t.Skip("needs -write-released-data")
	}
	ctx, _ := prepare(t)
	f, dir := newFleetOf(ctx, t, from.program(ctx, t), 3), t.TempDir()
	f.reasons = from.reasons
	ship, port := f.Nodes()[0], f.Nodes()[1]
	f.fillDepots(ship, port)
	f.spendClaims(ship)
	f.raceAndRejoin(ship, port)
	leaves := f.addLeavesAndZones()
	f.raiseTallies(0, f.Nodes()...)
	f.did(port.Client.Put(ctx, "@home/depot-2/hold", object{"by": "port"}, client.TTL(century)))
	f.did(leaves[2].Client.Put(ctx, "ship/"+urgentLeaf, object{"at": "port"}))
	f.compact(f.Nodes()...)
	f.must(leaves[2].Client.Backup(ctx, io.Discard)) // which waits for that write to come back
	for _, n := range f.atSea() {
		f.awaitKey(n, "@home/depot-2/hold")
		f.Cut(n)
	}
	f.isolate(ship)
	f.writeAtSea(ship, port)
	f.did(leaves[0].Client.Put(ctx, "@home/leaf-1/cabin", object{"by": "Ada"}, client.IfAbsent()))
	f.compact(f.Depots()[1:]...)

	want := fleetAnswers{map[string][]string{}, map[string][]string{}}
	for _, n := range f.atSea() {
		if n.Name != urgentLeaf {
			f.did(n.Client.Increment(ctx, "ship/tally", object{"n": 1}))
			f.did(n.Client.Put(ctx, "ship/"+n.Name, object{"at": "sea"}))
		}
		if n.Name != partialLeaf {
			f.did(n.Client.Put(ctx, "log/"+n.Name, object{"at": "sea"}))
			var backup bytes.Buffer
			f.must(n.Client.Backup(ctx, &backup))
			f.must(os.WriteFile(filepath.Join(dir, n.Name+".backup"), backup.Bytes(), 0o600))
		}
		if n.Name == urgentLeaf {
			f.did(n.Client.Put(ctx, afterBackup, object{}))
		}
		want.CutOff[n.Name] = f.answersOf(n, f.listsAt(n, true))
	}
	for _, n := range f.Nodes() {
		n.Kill()
		f.must(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(n.DataDir)))
	}
	f.reunite(f.Nodes(), true)
	for _, n := range f.Nodes() {
		want.Rejoined[n.Name] = f.answersOf(n, f.listsAt(n, false))
	}
	f.pack(from, dir, want, want.CutOff[ship.Name])
}

// spendClaims has a depot take and release a lock, over and over, while it is cut off.
func (f *fleet) spendClaims(ship *swarm.Node) {
	f.isolate(ship)
	time.Sleep(2 * time.Second) // the first second's claims are simply sent
	for i := range 1200 {
		held, err := ship.Client.Put(f.ctx, "lock", object{"turn": i}, client.IfAbsent())
		f.must(err)
		f.did(ship.Client.Delete(f.ctx, "lock", client.IfMatch(held.Version)))
	}
}
