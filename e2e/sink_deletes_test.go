package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// inBothDatabases runs a test on a swarm of three.
func inBothDatabases(t *testing.T, test func(b sinkBench, sinkFrom func(*swarm.Node))) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3)
			b := sinkBench{f, open(f)}
			defer b.office.db.Close()
			test(b, func(n *swarm.Node) {
				t.Helper()
				if out, err := b.command("b", "--once", "--url", n.URL).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
			})
		})
	}
}

func TestSinkDeletesNoRowOnAStaleNodesWord(t *testing.T) {
	inBothDatabases(t, func(b sinkBench, sinkFrom func(*swarm.Node)) {
		away := b.Nodes()[2]
		b.batch("b", map[string]string{"old": `{}`, "cancelled": `{}`})
		b.must(swarm.Converge(b.ctx, b.Nodes()))
		b.isolate(away)
		b.sink("b", map[string]string{"new": `{}`})
		b.alter(`ALTER TABLE b ADD COLUMN note TEXT DEFAULT ''; UPDATE b SET note = '=paid'`)
		sinkFrom(away)
		b.did(away.Client.Delete(b.ctx, "b/old", client.IfMatch("*"))) // which may yet lose
		b.did(away.Client.Delete(b.ctx, "b/cancelled"))
		b.did(away.Client.Put(b.ctx, "b/local", json.RawMessage(`{}`)))
		sinkFrom(away)
		b.want("key || note", "b", "b/local b/new=paid b/old=paid")
		b.Heal(away)
		b.must(swarm.Converge(b.ctx, b.Nodes()))
		b.must(swarm.Await(b.ctx, []*swarm.Node{away}, func(s api.Status) bool { return !s.Stale }))
		sinkFrom(away)
		b.want("key || note", "b", "b/local b/new=paid")
		b.want("key", "tideline_waiting", "")
	})
}

func TestSinkKeepsARowWhoseUpdateATriggerSkips(t *testing.T) {
	inBothDatabases(t, func(b sinkBench, sinkFrom func(*swarm.Node)) {
		b.sink("b", map[string]string{"same": `{}`, "edited": `{}`, "gone": `{}`})
		if strings.HasPrefix(b.office.address, "postgres:") {
			b.alter(`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
				CREATE TRIGGER unchanged BEFORE UPDATE ON b FOR EACH ROW WHEN (NEW.doc::text = OLD.doc::text) EXECUTE FUNCTION skip()`)
		} else {
			b.alter(`CREATE TRIGGER unchanged BEFORE UPDATE ON b WHEN NEW.doc = OLD.doc BEGIN SELECT RAISE(IGNORE); END`)
		}
		b.batch("b", map[string]string{"edited": `{"n":1}`, "gone": ""})
		b.must(swarm.Converge(b.ctx, b.Nodes()))
		sinkFrom(b.Nodes()[1])
		b.want("key || doc", "b", `b/edited{"n":1} b/same{}`)
		b.want("key", "tideline_waiting", "")
	})
}

func TestSinkKeepsTheRowOfADeleteWhoseBatchMayFall(t *testing.T) {
	inBothDatabases(t, func(b sinkBench, sinkFrom func(*swarm.Node)) {
		away := b.Nodes()[2]
		b.batch("b", map[string]string{"claimed": `{}`, "plain": `{}`})
		b.must(swarm.Converge(b.ctx, b.Nodes()))
		b.isolate(away)
		sinkFrom(away)
		for key, claims := range map[string]bool{"b/claimed": true, "b/plain": false} {
			b.did(away.Client.Batch(b.ctx, []api.Edit{{Op: api.Delete, Key: key}, {Op: api.Put, Key: key + "2", Doc: []byte(`{}`), IfAbsent: claims}}))
		}
		sinkFrom(away)
		b.want("key", "b", "b/claimed b/claimed2 b/plain2")
	})
}

// The sink leaves a depot that is cut off for one that lacks its bookings, and that stays current for the whole of the doubt.
func TestSinkGivesADocumentThatComesBackItsColumns(t *testing.T) {
	inBothDatabases(t, func(b sinkBench, sinkFrom func(*swarm.Node)) {
		office, away := b.Nodes()[0], b.Nodes()[2]
		b.batch("b", map[string]string{"cancelled": `{}`, "reused": `{}`})
		b.must(swarm.Converge(b.ctx, b.Nodes()))
		b.isolate(away)
		b.did(away.Client.Put(b.ctx, "b/late", json.RawMessage(`{}`)))
		b.did(away.Client.Put(b.ctx, "b/rival", json.RawMessage(`{"by":1}`), client.IfAbsent()))
		sinkFrom(away)
		odd := `ALTER TABLE b ADD COLUMN "it's 5%" BLOB; ALTER TABLE b ADD COLUMN n; UPDATE b SET "it's 5%" = x'00ff', n = 0.1 + 0.2`
		same := `"it's 5%" = x'00ff' AND n = 0.1 + 0.2`
		if strings.HasPrefix(b.office.address, "postgres:") {
			odd = `ALTER TABLE b ADD COLUMN "it's 5%" int[], ADD COLUMN n int GENERATED ALWAYS AS IDENTITY; UPDATE b SET "it's 5%" = '{1,2}'`
			same = `"it's 5%" = '{1,2}' AND (n <= 4 OR key = 'b/rival')`
		}
		b.alter(odd + `; ALTER TABLE b ADD COLUMN note TEXT DEFAULT ''; ALTER TABLE b ADD COLUMN due INT DEFAULT 1; UPDATE b SET note = '=paid', due = NULL`)
		b.batch("b", map[string]string{"reused": ""})
		sinkFrom(office)
		b.want("key", "b", "b/cancelled")
		b.batch("b", map[string]string{"cancelled": "", "reused": `{}`})
		b.did(office.Client.Put(b.ctx, "b/rival", json.RawMessage(`{"by":2}`), client.IfAbsent()))
		sinkFrom(office)
		b.want("key || note", "b", "b/reused b/rival")
		b.Heal(away)
		b.must(swarm.Converge(b.ctx, b.Nodes()))
		sinkFrom(office)
		b.want("key || note", "b", "b/late=paid b/reused b/rival=paid")
		b.want("key", "b WHERE due IS NULL AND "+same, "b/late b/rival")
		b.want("key", "tideline_kept", "b/reused")
		b.alter(`UPDATE tideline_kept SET gone = gone - 2600000000`)
		sinkFrom(office)
		b.want("key", "tideline_kept", "")
	})
}
