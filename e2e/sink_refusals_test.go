package e2e

import (
	"maps"
	"os/exec"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// A sinkBench is one node, and a database in which each table holds the prefix of its name.
type sinkBench struct {
	*fleet
	office office
}

func newSinkBench(t *testing.T, open func(*fleet) office) sinkBench {
	f := newFleet(t, 1)
	o := open(f)
	t.Cleanup(func() { o.db.Close() })
	return sinkBench{f, o}
}

// sink writes one batch, in which an empty document is a delete, and lets the table catch up.
func (b sinkBench) sink(table string, docs map[string]string) {
	b.t.Helper()
	var edits []api.Edit
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		edit := api.Edit{Op: api.Delete, Key: table + "/" + key}
		if docs[key] != "" {
			edit.Op, edit.Doc = api.Put, []byte(docs[key])
		}
		edits = append(edits, edit)
	}
	node := b.Nodes()[0]
	_, err := node.Client.Batch(b.ctx, edits)
	b.must(err)
	binary, _ := build()
	if out, err := exec.CommandContext(b.ctx, binary, "sink", table+"/", "--url", node.URL, "--database", b.office.address, "--table", table, "--once").CombinedOutput(); err != nil {
		b.t.Fatalf("%v: %s", err, out)
	}
}

func (b sinkBench) alter(statements string) {
	b.t.Helper()
	_, err := b.office.db.Exec(statements)
	b.must(err)
}

// want compares an expression's values, in the order of the rows' keys.
func (b sinkBench) want(expression, from, want string) {
	b.t.Helper()
	var got string
	b.must(b.office.db.QueryRow(`SELECT coalesce(string_agg(` + expression + `, ' ' ORDER BY key), '') FROM ` + from).Scan(&got))
	if got != want {
		b.t.Fatalf("%s of %s is %q, want %q", expression, from, got, want)
	}
}

func TestNoDocumentStopsTheSQLiteSink(t *testing.T) {
	b := newSinkBench(t, sqliteOffice)
	const name = `doc ->> 'ship' ->> 'name'`
	b.sink("b", map[string]string{"1": `{"ship":{"name":"ada"}}`})
	b.alter(`CREATE INDEX ships ON b (` + name + `)`)
	b.sink("b", map[string]string{"1": `{"ship":"unknown"}`, "2": `{"ship":"unknown"}`, "3": `{"ship":{"name":"cleo"}}`})
	b.want(name, "b", "ada cleo")
	b.want("key", "tideline_waiting", "b/1 b/2")
	b.sink("b", map[string]string{"1": "", "2": `{"ship":{"name":"bea"}}`})
	b.want(name, "b", "bea cleo")
	b.want("key", "tideline_waiting", "")
}

func TestSinksDeleteNeverCascadesToALiveDocument(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	const refer = ` ADD ship text GENERATED ALWAYS AS (doc ->> 'ship') STORED REFERENCES b (key) ON DELETE CASCADE`
	b.sink("b", map[string]string{"ada": `{}`, "bea": `{}`, "cleo": `{}`, "dot": `{}`, "x": `{"ship":"b/ada","crane":"7"}`, "y": `{"crane":"8"}`})
	b.alter(`ALTER TABLE b` + refer + `, ADD invoiced bool; CREATE UNIQUE INDEX ON b ((doc ->> 'crane')); UPDATE b SET invoiced = TRUE`)
	b.sink("b", map[string]string{"ada": "", "x": `{"ship":"b/bea","crane":"8"}`, "y": `{"crane":"7"}`})
	b.want("key", "b WHERE invoiced", "b/bea b/cleo b/dot b/x b/y")

	b.sink("b", map[string]string{"bea": ""})
	b.want("key", "tideline_waiting", "b/bea")
	b.alter(`UPDATE tideline_sinks SET since = '', pass = pass + 1, complete = FALSE`) // as after a 410
	b.sink("b", map[string]string{"y": ""})
	b.want("key", "b WHERE invoiced", "b/bea b/cleo b/dot b/x")
	b.sink("b", map[string]string{"x": ""})
	b.want("key", "b", "b/cleo b/dot")

	// Another sink's table refers to one row, and to another by way of a table of the office's.
	b.sink("c", map[string]string{"1": `{"ship":"b/cleo"}`, "2": `{}`})
	b.alter(`CREATE TABLE bills (no int PRIMARY KEY, ship text REFERENCES b (key) ON DELETE CASCADE); INSERT INTO bills VALUES (1, 'b/dot');
		ALTER TABLE c` + refer + `, ADD bill int REFERENCES bills ON DELETE CASCADE; UPDATE c SET bill = 1 WHERE key = 'c/2'`)
	b.sink("b", map[string]string{"cleo": "", "dot": ""})
	b.want("key", "c", "c/1 c/2")
	b.sink("c", map[string]string{"1": `{}`})
	b.alter(`ALTER TABLE c DROP bill`) // so the bill is the office's own affair, and goes with its ship
	b.sink("b", map[string]string{"eve": `{}`})
	b.want("key", "b", "b/eve")
	b.want("key", "tideline_waiting", "")
}

func TestSinkSwapsBesideARowThatCannotBeEmptied(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	book := func(x, y string) {
		b.sink("b", map[string]string{"x": `{"no":"1","crane":"` + x + `"}`, "y": `{"no":"2","crane":"` + y + `"}`})
	}
	book("7", "8")
	b.sink("b", map[string]string{"z": `{"no":"3"}`})
	b.alter(`ALTER TABLE b ADD no text GENERATED ALWAYS AS (doc ->> 'no') STORED UNIQUE; CREATE UNIQUE INDEX ON b ((doc ->> 'crane'));
		CREATE TABLE bills (no text CONSTRAINT billed REFERENCES b (no)); INSERT INTO bills VALUES ('3')`)
	b.sink("b", map[string]string{"z": ""})
	book("8", "7")
	b.want("doc ->> 'crane'", "b", "8 7")
	b.alter(`ALTER TABLE bills ALTER CONSTRAINT billed DEFERRABLE INITIALLY DEFERRED`)
	book("7", "8")
	b.want("doc ->> 'crane'", "b", "7 8")
	b.want("no", "b", "1 2 3")
	b.want("key", "tideline_waiting", "b/z")
	b.alter(`UPDATE bills SET no = '1'`) // a deferred key lets its row be empty for a moment
	book("8", "7")
	b.want("doc ->> 'crane'", "b", "8 7")
	b.want("key", "tideline_waiting", "")
}

func TestATriggerThatRefusesARowDoesNotStopTheSink(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	b.sink("b", map[string]string{"x": `{"crane":"7"}`})
	b.alter(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''no crane''; END';
		CREATE TRIGGER needs_a_crane BEFORE INSERT ON b FOR EACH ROW WHEN (NEW.doc ->> 'crane' IS NULL) EXECUTE FUNCTION refuse()`)
	b.sink("b", map[string]string{"y": `{}`, "z": `{"crane":"8"}`})
	b.want("key", "b", "b/x b/z")
	b.want("key", "tideline_waiting", "b/y")
}

func TestSinksDeleteDoesNotCascadeToASinkInAnotherSchema(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	b.sink("b", map[string]string{"ada": `{}`})
	b.alter(`CREATE SCHEMA sales; CREATE TABLE sales.bookings (LIKE b); INSERT INTO sales.bookings SELECT * FROM b;
		ALTER TABLE sales.bookings ADD FOREIGN KEY (key) REFERENCES b (key) ON DELETE CASCADE`)
	b.sink("b", map[string]string{"ada": ""})
	b.want("key", "sales.bookings", "b/ada")
	b.want("key", "tideline_waiting", "b/ada")
}
