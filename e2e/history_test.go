package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func (f *fleet) declareHistory(prefix string) {
	f.t.Helper()
	at := f.Depots()[0]
	_, err := at.Client.PutHistory(f.ctx, "all", api.HistorySpec{Prefix: prefix})
	f.must(err)
	f.must(swarm.Until(f.ctx, f.Nodes(), func(ctx context.Context) error {
		list, err := at.Client.Histories(ctx)
		if err == nil && len(list[0].WaitingFor) > 0 {
			err = fmt.Errorf("the history waits for %q", list[0].WaitingFor)
		}
		return err
	}))
}

// awaitRecords waits until a node's answer is complete until now for every site. It must then be right at once.
func (f *fleet) awaitRecords(at *swarm.Node, key string, want ...string) (all api.RecordPage) {
	f.t.Helper()
	now := time.Now()
	f.must(swarm.Until(f.ctx, f.Nodes(), func(ctx context.Context) (err error) {
		all, err = at.Client.History(ctx, key)
		if _, until, _ := all.Complete(); err == nil && until.Before(now) {
			err = fmt.Errorf("at %s the history is complete until %v, and %q are silent", at.Name, all.CompleteUntil, all.Silent)
		}
		return err
	}))
	f.wantRecords(all, want...)
	return all
}

func (f *fleet) wantRecords(all api.RecordPage, want ...string) {
	f.t.Helper()
	var got []string
	for _, r := range all.Records {
		got = append(got, strings.Join(strings.Fields(fmt.Sprintf("%s %s %s %s %s %s %s", r.Node, r.Via, r.Token, r.Actor, r.Op, r.Before, r.After)), " "))
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("the records are\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestEveryKindOfNodeRecordsEveryWayOfWriting(t *testing.T) {
	ctx, binary := prepare(t)
	f := startFleet(ctx, t, swarm.Config{Binary: binary, Nodes: 3, Redis: true})
	depot := f.Depots()[0]
	partial, err := f.AddLeafWith(ctx, strings.Fields("--leaf --read m/ --write m/ --read @home/depot-2/ --write @home/depot-2/"))
	f.must(err)
	urgent, err := f.AddLeaf(ctx, "--pace", "1s", "--urgent", "m/")
	f.must(err)
	f.command(f.Depots()[1], "home open depot-2", 0, "is open")
	f.declareHistory("")
	token, err := depot.Client.IssueToken(ctx, api.Token{Name: "clerk", Role: "write", Prefixes: []string{"m/", "@home/"}})
	f.must(err)
	by := []string{"Authorization", "Bearer " + token.Secret, api.HeaderActor, "Åse"}

	f.expect(depot, "200", "", `PUT /v1/docs/m/1 {"kg":1}`, by...)
	f.expect(depot, "412", "", `PUT /v1/docs/m/1 {}`, "If-None-Match", "*")
	for range 2 {
		f.expect(depot, "200", `"copies":3`, `POST /v1/increment/m/1?copies=3&wait=1m {"kg":2}`, api.HeaderIdempotencyKey, "once")
	}
	batch, err := depot.Client.Batch(ctx, []api.Edit{{Op: api.Patch, Key: "m/1", Doc: []byte(`{"a":1}`)}, {Op: api.Delete, Key: "m/1"}}, client.Actor("bo"))
	f.must(err)
	c := redis.NewClient(&redis.Options{Addr: depot.RedisAddr, Password: token.Secret, MaxRetries: -1, ReadTimeout: patience})
	defer c.Close()
	f.must(c.HSet(ctx, "m/1", "b", "x").Err())
	f.command(depot, "put m/1 {} --actor cli", 0, "")
	all := f.awaitRecords(partial, "m/1", `depot-1 clerk Åse put null {"kg":1}`, `depot-1 increment {"kg":1} {"kg":3}`, `depot-1 bo patch {"kg":3} {"a":1,"kg":3}`,
		`depot-1 bo delete {"a":1,"kg":3} null`, `depot-1 clerk patch null {"b":"x"}`, `depot-1 cli put {"b":"x"} {}`)
	if all.Records[2].Change != batch.Change || all.Records[3].Change != batch.Change {
		t.Errorf("the batch was %s, and its records are %+v", batch.Change, all.Records[2:4])
	}

	// Forwarded writes, and those of a lane.
	f.expect(depot, "200", `"copies":2`, `PUT /v1/docs/@home/depot-2/1?copies=2&wait=1m {"n":1}`, by...)
	f.expect(partial, "200", "", `POST /v1/increment/@home/depot-2/1?ttl=1h&wait=1m {"n":1}`, api.HeaderActor, "mate")
	f.awaitRecords(urgent, "@home/depot-2/1", `depot-1 depot-2 clerk Åse put null {"n":1}`, `leaf-1 depot-2 mate increment {"n":1} {"n":2}`)
	f.expect(partial, "200", `"copies":2`, `PUT /v1/docs/m/2?copies=2&wait=1m {}`, "If-None-Match", "*", api.HeaderActor, "mate")
	if page, err := partial.Client.History(ctx, "m/2"); err != nil || len(page.Records) != 1 || page.Records[0].Node != "leaf-1" || page.Records[0].Via == "" || page.Records[0].Actor != "mate" {
		t.Errorf("a claim through a partial leaf has the records %+v: %v", page.Records, err)
	}
	f.expect(urgent, "200", `"copies":2`, `PUT /v1/docs/m/3?copies=2&wait=1m {}`)
	f.awaitRecords(depot, "m/3", "leaf-2 put null {}")

	// A record may be longer than any message.
	large := func(letter string) object { return object{"text": strings.Repeat(letter, 1_000_000)} }
	f.did(depot.Client.Put(ctx, "m/large", large("a")))
	f.did(depot.Client.Put(ctx, "m/large", large("b")))
	text := func(letter string) string { return `{"text":"` + strings.Repeat(letter, 1_000_000) + `"}` }
	f.awaitRecords(partial, "m/large", "depot-1 put null "+text("a"), "depot-1 put "+text("a")+" "+text("b"))

	f.expect(depot, "403", "", "GET /v1/history/other", by...)
	f.expect(depot, "403", "", "DELETE /v1/history/m/1", by...)
	f.expect(depot, "403", "", "DELETE /v1/histories/all", by...)
	f.expect(depot, "404", "", "DELETE /v1/rules/history%2Fall")
	f.expect(partial, "403", "outside_share", "GET /v1/history/other")
	f.expect(partial, "403", "", "DELETE /v1/history/m/1")
	f.expect(depot, "400", "", "PUT /v1/docs/m/1 {}", api.HeaderActor, strings.Repeat("x", 257))
	f.expect(depot, "400", "", "GET /v1/history/m/1?after=x")
	f.expect(depot, "400", "keep", `PUT /v1/histories/all {"prefix":"","keep":"5y"}`)
	f.expect(depot, "200", `"files":[]`, "GET /v1/files")
}

func TestALeafVouchesForAHistoryOutsideItsUrgentPrefixes(t *testing.T) {
	ctx, binary := prepare(t)
	f := startFleet(ctx, t, swarm.Config{Binary: binary, Nodes: 3})
	ship, err := f.AddLeaf(ctx, "--pace", "1s", "--urgent", "order/")
	f.must(err)
	f.declareHistory("m/")
	f.expect(ship, "200", "", "PUT /v1/docs/m/1 {}")
	if all := f.awaitRecords(f.Depots()[0], "m/1", "leaf-1 put null {}"); all.CompleteFrom[ship.Name].After(all.Records[0].Time) {
		t.Errorf("the ship is complete only from %v, after its write at %v", all.CompleteFrom[ship.Name], all.Records[0].Time)
	}
}

func TestAShipsRecordsOutlastAnOutageAndLeadToTheirOutcomes(t *testing.T) {
	f := newFleet(t, 3)
	ctx, shore := f.ctx, f.Depots()[0]
	ship, err := f.AddLeafWith(ctx, strings.Fields("--leaf --read m/ --write m/"))
	f.must(err)
	f.declareHistory("m/")
	away := f.Depots()[2]
	for _, key := range []string{"m/deleted", "m/beaten", "m/erased"} {
		f.did(shore.Client.Put(ctx, key, object{"kg": 1}))
		f.awaitKey(ship, key)
		f.awaitKey(away, key)
	}
	f.Cut(ship)
	f.isolate(away)
	cut := time.Now()
	f.did(ship.Client.Patch(ctx, "m/deleted", object{"kg": 2}))
	f.did(ship.Client.Patch(ctx, "m/erased", object{"kg": 2}))
	f.did(away.Client.Patch(ctx, "m/beaten", object{"kg": 2}))
	f.expect(ship, "202", `"copies":1`, "PUT /v1/docs/m/other?copies=2&wait=10ms {}")
	f.crashInto(ship, "")
	f.crashInto(away, "")
	f.expect(ship, "200", `"after":{"kg":2}`, "GET /v1/history/m/deleted")
	if unshared := f.status(ship).Unshared.Records; unshared < 3 {
		t.Errorf("the ship counts %d unshared records", unshared)
	}

	f.did(shore.Client.Delete(ctx, "m/deleted"))
	f.did(shore.Client.Patch(ctx, "m/beaten", object{"kg": 3}))
	f.command(shore, "history erase m/erased", 0, "erased")
	f.did(shore.Client.Put(ctx, "m/erased", object{"new": 1}))
	f.compact(f.Depots()[:2]...)
	if page, err := shore.Client.History(ctx, "m/deleted"); err != nil || page.CompleteUntil[ship.Name].After(cut) || page.CompleteUntil[away.Name].After(cut) {
		t.Errorf("sites that have been away since %v are complete until %v: %v", cut, page.CompleteUntil, err)
	}

	f.Heal(ship, away)
	f.command(ship, "status --wait", 0, "")
	f.awaitRecords(ship, "m/erased", `depot-1 put {"kg":1} {"new":1}`)
	for key, want := range map[string][]string{
		"m/deleted": {`leaf-1 patch {"kg":1} {"kg":2}`, `depot-1 delete {"kg":1} null`, api.ReasonDeleted, "retry null"},
		"m/beaten":  {`depot-3 patch {"kg":1} {"kg":2}`, `depot-1 patch {"kg":1} {"kg":3}`, api.ReasonSuperseded, `restore {"kg":3}`},
	} {
		records := []string{`depot-1 put null {"kg":1}`, want[0], want[1]}
		f.awaitRecords(shore, key, records...)
		var lost []api.LostTo
		f.must(swarm.Until(ctx, f.Nodes(), func(ctx context.Context) error {
			all, err := shore.Client.History(ctx, key)
			if err != nil {
				return err
			} else if lost = all.Records[1].Lost; len(lost) != 1 || lost[0].Reason != want[2] || all.Records[2].Lost != nil {
				return fmt.Errorf("the records are %+v", all.Records)
			}
			_, err = shore.Client.Retry(ctx, lost[0].ID, client.IdempotencyKey(key))
			return err
		}))
		f.awaitRecords(away, key, append(records, "depot-1 "+want[3]+` {"kg":2}`)...)
	}
	f.command(shore, "history show m/deleted", 0, "complete from")
}

func TestABackupHasTheRecordsUntilTheyAreErased(t *testing.T) {
	f := newFleet(t, 3)
	ctx, depot, dir := f.ctx, f.Depots()[0], t.TempDir()
	f.declareHistory("m/")
	const name = "Qv7xKz2mWp9c" // which is in no document, and does not compress
	f.did(f.Depots()[1].Client.Put(ctx, "m/private", object{}, client.Actor(name), client.Copies(2, time.Minute)))
	f.awaitKey(depot, "m/private")
	f.did(depot.Client.Put(ctx, "m/kept", object{}))
	f.command(depot, "backup "+dir+"/backup", 0, "")
	if out, err := exec.CommandContext(ctx, depot.Binary, "restore", dir+"/backup", "--data", dir+"/restored").CombinedOutput(); err != nil || !isIn(dir+"/restored/files", "m/kept") {
		t.Fatalf("a backup lacks the record that had just been made: %v\n%s", err, out)
	}
	f.command(depot, "history erase m/private", 0, "")
	f.must(swarm.Until(ctx, f.Nodes(), func(context.Context) error {
		if i := slices.IndexFunc(f.Nodes(), func(n *swarm.Node) bool { return isIn(n.DataDir+"/files", name) }); i >= 0 {
			return fmt.Errorf("%s still has the erased record", f.Nodes()[i].Name)
		}
		return nil
	}))
	f.command(depot, "status --wait", 0, "")

	// The disk that made the other goes.
	depot.Kill()
	if out, err := exec.CommandContext(ctx, depot.Binary, "verify", "--data", depot.DataDir).CombinedOutput(); err != nil || !strings.Contains(string(out), "records") {
		t.Errorf("verify ends with %v, and prints:\n%s", err, out)
	}
	f.must(depot.Wipe())
	wiped := time.Now()
	f.must(depot.Start(ctx))
	f.must(swarm.Converge(ctx, f.Nodes()))
	if all := f.awaitRecords(depot, "m/kept", "depot-1 put null {}"); all.CompleteFrom[depot.Name].Before(wiped) {
		t.Errorf("a depot that lost its disk at %v is complete from %v", wiped, all.CompleteFrom)
	}
}

func isIn(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go
		content, _ := os.ReadFile(path)
		found = found || strings.Contains(string(content), text)
		return nil
	})
	return found
}
