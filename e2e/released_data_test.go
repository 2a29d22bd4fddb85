package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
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

var writeReleasedData = flag.Bool("write-released-data", false, "have a release write its file in testdata")

// century is a time to live that outlasts this test.
const century = 100 * 365 * 24 * time.Hour

// TestWriteReleasedData has the real program of [format8Release] write its data.
func TestWriteReleasedData(t *testing.T) {
	if !*writeReleasedData {
		t.Skip("needs -write-released-data")
	}
	ctx, _ := prepare(t)
	f, dir := newFleetOf(ctx, t, format8Release.program(ctx, t), 3), t.TempDir()
	f.reasons = format8Release.reasons
	all := f.Nodes()
	ship, port := all[0], all[1]
	f.fillDepots(ship, port)
	f.raceAndRejoin(ship, port)
	f.isolate(ship)
	f.writeAtSea(ship, port)
	f.compact(all[1:]...)

	var backup bytes.Buffer
	f.must(ship.Client.Backup(ctx, &backup))
	f.must(os.WriteFile(filepath.Join(dir, releasedBackup), backup.Bytes(), 0o600))
	want := answers{CutOff: f.answersOf(ship, all[:1])}
	ship.Kill() // so that its last writes are only in its log
	f.must(errors.Join(all[1].Stop(ctx), all[2].Stop(ctx)))
	for _, n := range all {
		f.must(os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(n.DataDir)))
	}

	f.Heal(ship)
	f.must(swarm.Each(ctx, all, func(ctx context.Context, n *swarm.Node) error { return n.Start(ctx) }))
	f.must(swarm.Converge(ctx, all))
	want.Rejoined = f.answersOf(ship, all)
	f.pack(format8Release, dir, want, want.CutOff)
}

// pack stores a folder with the answers, of which the first depot's must have something of each kind.
func (f *fleet) pack(from release, dir string, want any, firstDepots []string) {
	for _, kind := range append([]string{"token", "index", api.ReasonDeleted, api.ReasonLostClaim}, from.reasons...) {
		if !slices.ContainsFunc(firstDepots, func(line string) bool { return strings.HasPrefix(line, kind) }) {
			f.t.Fatalf("the data has no %s", kind)
		}
	}
	text, err := json.MarshalIndent(want, "", "\t")
	f.must(errors.Join(err, os.WriteFile(filepath.Join(dir, releasedAnswers), text, 0o600)))
	f.run("tar", "-I", "zstd -19 --long", "-cf", from.data(), "-C", dir, ".")
}

func (f *fleet) did(_ api.Receipt, err error) { f.t.Helper(); f.must(err) }

type object = map[string]any

// fillDepots makes an epoch with short and long values, sums, deadlines, an epitaph, a token and an index.
func (f *fleet) fillDepots(ship, port *swarm.Node) {
	words := strings.Fields("seal intact door dented reefer checked by night shift customs hold released after inspection at the north gate")
	dice := rand.New(rand.NewPCG(1, 2))
	for i := range 300 { // enough text to learn phrases from
		var note []string
		for range 700 {
			note = append(note, words[dice.IntN(1+dice.IntN(len(words)))])
		}
		f.did(port.Client.Put(f.ctx, fmt.Sprintf("box/%03d", i), object{"status": "yard", "route": object{"from": "SGSIN"}, "note": strings.Join(note, " ")}))
	}
	f.did(ship.Client.Increment(f.ctx, "moves", object{"today": 3}))
	f.did(ship.Client.Put(f.ctx, "lease/folded", object{"by": "ship"}, client.IfAbsent(), client.TTL(century)))
	f.did(ship.Client.Put(f.ctx, "lease/over", object{"by": "ship"}, client.TTL(time.Millisecond)))
	_, err := port.Client.IssueToken(f.ctx, api.Token{Name: "gate-app", Role: "write"})
	f.must(err)
	_, err = port.Client.PutIndex(f.ctx, "by-status", api.IndexSpec{Prefix: "box/", Fields: []string{"status"}})
	f.must(err)
	f.must(swarm.Converge(f.ctx, f.Nodes()))
	f.compact(f.Nodes()...)
}

// raceAndRejoin leaves quarantine entries, and superseded values of both depots, of which one is discarded.
func (f *fleet) raceAndRejoin(ship, port *swarm.Node) {
	const races = 20
	f.isolate(ship)
	for i := range races {
		for _, n := range []*swarm.Node{ship, port, ship}[i%2:][:2] {
			f.did(n.Client.Patch(f.ctx, fmt.Sprintf("box/%03d", i), object{"status": fmt.Sprint("held by ", n.Name, " as ", i)}))
			time.Sleep(2 * time.Millisecond) // the later timestamp wins
		}
	}
	f.did(port.Client.Delete(f.ctx, "box/100"))
	f.did(ship.Client.Patch(f.ctx, "box/100", object{"status": "too late"}))
	f.did(port.Client.Put(f.ctx, "berth/1", object{"by": "port"}, client.IfAbsent()))
	f.did(ship.Client.Put(f.ctx, "berth/1", object{"by": "ship"}, client.IfAbsent()))
	f.compact(f.Nodes()[1:]...)
	f.Heal(ship)
	f.must(swarm.Converge(f.ctx, f.Nodes()))

	var last api.QuarantineEntry
	f.must(swarm.Until(f.ctx, f.Nodes(), func(ctx context.Context) error {
		f.compact(f.Nodes()...)
		for _, n := range []*swarm.Node{port, ship} {
			page, err := n.Client.QuarantinePage(ctx, api.Query{Reason: api.ReasonSuperseded, Node: n.Name})
			if err != nil || len(page.Entries) != races/2 {
				return errors.Join(err, fmt.Errorf("%s lists %d superseded values", n.Name, len(page.Entries)))
			}
			last = page.Entries[0]
		}
		return nil
	}))
	f.did(ship.Client.Discard(f.ctx, last.ID))
	f.must(swarm.Await(f.ctx, f.Nodes(), func(s api.Status) bool { return s.Unshared.Superseded == 0 && len(s.Unshared.Lists) == 0 }))
	f.must(swarm.Converge(f.ctx, f.Nodes()))
	f.compact(f.Nodes()...)
}

// writeAtSea makes writes that no other depot has. One claim will stand, one will fall, and an edit races a delete.
func (f *fleet) writeAtSea(ship, port *swarm.Node) {
	f.did(port.Client.Put(f.ctx, "berth/2", object{"by": "port"}, client.IfAbsent()))
	f.did(port.Client.Delete(f.ctx, "box/101"))
	f.did(port.Client.Increment(f.ctx, "moves", object{"today": 10}))
	f.did(ship.Client.Put(f.ctx, "berth/2", object{"by": "ship"}, client.IfAbsent()))
	f.did(ship.Client.Put(f.ctx, "berth/3", object{"by": "ship"}, client.IfAbsent(), client.TTL(century)))
	f.did(ship.Client.Patch(f.ctx, "box/101", object{"status": "too late"}))
	f.did(ship.Client.Increment(f.ctx, "moves", object{"today": 100}))
	f.did(ship.Client.Delete(f.ctx, "box/102"))
	f.did(ship.Client.Batch(f.ctx, []api.Edit{
		{Op: api.Patch, Key: "box/103", Doc: []byte(`{"crane":7}`), IfMatch: "*"},
		{Op: api.Put, Key: "crane/7", Doc: []byte(`{"holds":"box/103"}`), IfAbsent: true},
	}))
	f.restartAs(ship, ship.Binary) // so that some are in a table and the own-writes log
	for i := 200; i < 250; i++ {
		f.did(ship.Client.Patch(f.ctx, fmt.Sprintf("box/%03d", i), object{"status": "at sea", "route": object{"to": i}}))
	}
}
