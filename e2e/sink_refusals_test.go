package e2e

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/cli/sink"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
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

// sink writes one batch, and lets the table catch up.
func (b sinkBench) sink(table string, docs map[string]string) {
	b.t.Helper()
	b.batch(table, docs)
	if out, err := b.command(table, "--once").CombinedOutput(); err != nil {
		b.t.Fatalf("%v: %s", err, out)
	}
}

// batch takes an empty document for a delete.
func (b sinkBench) batch(table string, docs map[string]string) {
	b.t.Helper()
	var edits []api.Edit
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		edit := api.Edit{Op: api.Delete, Key: table + "/" + key}
		if docs[key] != "" {
			edit.Op, edit.Doc = api.Put, []byte(docs[key])
		}
		edits = append(edits, edit)
	}
	_, err := b.Nodes()[0].Client.Batch(b.ctx, edits)
	b.must(err)
}

func (b sinkBench) command(table string, flags ...string) *exec.Cmd {
	binary, _ := build()
	args := []string{"sink", table + "/", "--url", b.Nodes()[0].URL, "--database", b.office.address, "--table", table}
	return exec.CommandContext(b.ctx, binary, append(args, flags...)...)
}

// asClerk returns a bench whose sink has only the rights that it is granted, and owns the tables that it makes.
func (b sinkBench) asClerk() sinkBench {
	b.alter(`CREATE ROLE clerk LOGIN; GRANT CREATE ON SCHEMA public TO clerk`)
	b.office.address = strings.Replace(b.office.address, "office@", "clerk@", 1)
	return b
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

func TestSinksDeleteWaitsForATableThatItCannotSeeWhole(t *testing.T) {
	for name, hide := range map[string][2]string{
		"row security": {`ALTER TABLE sales.bookings ENABLE ROW LEVEL SECURITY`, `ALTER TABLE sales.bookings DISABLE ROW LEVEL SECURITY`},
		"schema":       {`REVOKE USAGE ON SCHEMA sales FROM clerk`, `GRANT USAGE ON SCHEMA sales TO clerk`},
		"table":        {`REVOKE SELECT ON sales.bookings FROM clerk`, `GRANT SELECT (key) ON sales.bookings TO clerk`},
	} {
		t.Run(name, func(t *testing.T) {
			b := newSinkBench(t, postgresOffice).asClerk()
			b.sink("b", map[string]string{"ada": `{}`, "bea": `{}`})
			b.alter(`CREATE SCHEMA sales; CREATE TABLE sales.bookings (LIKE b); INSERT INTO sales.bookings SELECT * FROM b WHERE key = 'b/ada';
				ALTER TABLE sales.bookings ADD FOREIGN KEY (key) REFERENCES b (key) ON DELETE CASCADE;
				GRANT USAGE ON SCHEMA sales TO clerk; GRANT SELECT ON sales.bookings TO clerk; ` + hide[0])
			b.sink("b", map[string]string{"ada": "", "bea": "", "cleo": `{}`})
			b.want("key", "sales.bookings", "b/ada")
			b.want("key", "b", "b/ada b/bea b/cleo")
			b.alter(hide[1])
			b.sink("b", map[string]string{"cleo": ""})
			b.want("key", "b", "b/ada")
			b.want("key", "tideline_waiting", "b/ada")
		})
	}
}

func TestARefusalWithAnyCodeDoesNotStopTheSink(t *testing.T) {
	b := newSinkBench(t, postgresOffice).asClerk()
	b.sink("b", map[string]string{"a": `{}`})
	b.alter(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no' USING ERRCODE = NEW.doc ->> 'code'; END $$;
		CREATE TRIGGER refuse BEFORE INSERT ON b FOR EACH ROW WHEN (NEW.doc ->> 'code' IS NOT NULL) EXECUTE FUNCTION refuse();
		CREATE INDEX ON b (((doc ->> 'search')::tsquery));
		ALTER TABLE b ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY open ON b USING (doc ->> 'secret' IS NULL)`)
	docs := map[string]string{"policy": `{"secret":1}`, "syntax": `{"search":"a b"}`, "z": `{}`}
	for _, code := range []string{"40001", "42501", "45000", "55000", "57014", "U0001"} {
		docs[code] = `{"code":"` + code + `"}`
	}
	b.sink("b", docs)
	b.want("key", "b", "b/a b/z")
	b.want("substr(key, 3)", "tideline_waiting", "40001 42501 45000 55000 57014 U0001 policy syntax")
}

func TestSinkTakesNoFaultOfTheDatabaseForARefusal(t *testing.T) {
	b := newSinkBench(t, postgresOffice).asClerk()
	b.sink("b", map[string]string{"a": `{}`})
	b.alter(`ALTER TABLE b ADD CHECK (key <> 'b/x'); CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN IF TG_TABLE_NAME <> 'b' THEN RAISE 'no'; END IF; PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(60); END $$`)
	b.batch("b", map[string]string{"x": `{}`, "y": `{}`})
	for _, fault := range [][2]string{
		{`REVOKE INSERT ON b FROM clerk`, `GRANT INSERT ON b TO clerk`},
		{`ALTER TABLE b RENAME doc TO body`, `ALTER TABLE b RENAME body TO doc`},
		{`CREATE TRIGGER fail BEFORE INSERT ON b FOR EACH ROW EXECUTE FUNCTION fail()`, `DROP TRIGGER fail ON b`},
		{`REVOKE INSERT ON tideline_waiting FROM clerk`, `GRANT INSERT ON tideline_waiting TO clerk`},
		{`CREATE TRIGGER fail BEFORE INSERT ON tideline_waiting EXECUTE FUNCTION fail()`, `DROP TRIGGER fail ON tideline_waiting`},
	} {
		b.alter(fault[0])
		if out, err := b.command("b", "--once").CombinedOutput(); err == nil {
			t.Fatalf("after %s the sink went on: %s", fault[0], out)
		}
		b.alter(fault[1])
	}
	b.sink("b", map[string]string{"z": `{}`})
	b.want("key", "b", "b/a b/y b/z")
	b.want("key", "tideline_waiting", "b/x")
}

func TestSinkTriesAWaitingChangeOnAQuietFeed(t *testing.T) {
	b := newSinkBench(t, sqliteOffice)
	b.sink("b", map[string]string{"a": `{}`})
	b.alter(`CREATE TRIGGER closed BEFORE INSERT ON b BEGIN SELECT RAISE(ABORT, 'closed'); END`)
	b.batch("b", map[string]string{"x": `{}`})
	cmd := b.command("b")
	b.must(cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	await := func(table string) {
		b.must(swarm.Until(b.ctx, b.Nodes(), func(context.Context) error {
			return b.office.db.QueryRow(`SELECT key FROM ` + table + ` WHERE key = 'b/x'`).Scan(new(string))
		}))
	}
	await("tideline_waiting")
	b.alter(`DROP TRIGGER closed`)
	await("b")
}

func TestNoChangeGetsPastATriggerByWayOfASwap(t *testing.T) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			b := newSinkBench(t, open)
			refuse := func(name, event, when string) {
				action := `BEGIN SELECT RAISE(ABORT, 'no'); END`
				if strings.HasPrefix(b.office.address, "postgres:") {
					b.alter(`CREATE OR REPLACE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$`)
					action = `EXECUTE FUNCTION refuse()`
				}
				b.alter(`CREATE TRIGGER ` + name + ` ` + event + ` ON b FOR EACH ROW WHEN (` + when + `) ` + action)
			}
			// Each letter is the berth of one ship. The first two ships are in the given state.
			book := func(berths, state string) {
				docs := map[string]string{}
				for i, berth := range berths {
					if i == 2 {
						state = "paid"
					}
					docs[fmt.Sprint(i)] = fmt.Sprintf(`{"berth":"%c","state":"%s"}`, berth, state)
				}
				b.sink("b", docs)
			}
			book("abcdefg", "unpaid")
			b.alter(`CREATE UNIQUE INDEX berths ON b ((doc ->> 'berth'))`)
			refuse("stay", "BEFORE DELETE", `OLD.doc ->> 'state' = 'unpaid'`)
			b.sink("b", map[string]string{"0": "", "1": ""})
			b.want("doc ->> 'berth'", "b", "a b c d e f g")

			// The index refuses this swap before the trigger is asked. Another swap and a ring of three are in order.
			refuse("pay", "AFTER UPDATE", `OLD.doc ->> 'state' = 'unpaid' AND NEW.doc ->> 'state' = 'sailed'`)
			book("badcfge", "sailed")
			b.want("doc ->> 'berth'", "b", "a b d c f g e")
			b.want("key", "tideline_waiting", "b/0 b/1")
			book("bacdefg", "paid")
			b.want("doc ->> 'berth'", "b", "b a c d e f g")
			b.want("key", "tideline_waiting", "")
		})
	}
}

func TestATriggerThatRollsBackDoesNotStopTheSQLiteSink(t *testing.T) {
	b := newSinkBench(t, sqliteOffice)
	b.sink("b", map[string]string{"1": `{"crane":"1"}`, "2": `{"crane":"2"}`, "3": `{"crane":"3"}`, "4": `{"crane":"4"}`})
	b.alter(`CREATE UNIQUE INDEX cranes ON b ((doc ->> 'crane'));
		CREATE TRIGGER new BEFORE INSERT ON b WHEN NEW.doc ->> 'crane' IS NULL BEGIN SELECT RAISE(ROLLBACK, 'no crane'); END;
		CREATE TRIGGER old AFTER UPDATE ON b WHEN OLD.doc ->> 'crane' = '3' AND NEW.doc ->> 'crane' = '4' BEGIN SELECT RAISE(ROLLBACK, 'too far'); END`)
	b.sink("b", map[string]string{
		"0": `{}`, "1": `{"crane":"2"}`, "2": `{"crane":"1"}`, "3": `{"crane":"4"}`, "4": `{"crane":"3"}`, "5": `{"crane":"5"}`, "6": `{}`, "7": `{"crane":"7"}`,
	})
	b.want("doc ->> 'crane'", "b", "2 1 3 4 5 7")
	b.want("key", "tideline_waiting", "b/0 b/3 b/4 b/6")
	b.alter(`DROP TRIGGER old`)
	b.sink("b", map[string]string{"0": "", "6": `{"crane":"6"}`})
	b.want("doc ->> 'crane'", "b", "2 1 4 3 5 6 7")
	b.want("key", "tideline_waiting", "")
}

func TestSinkMakesADeferrableSwapBesideChangesThatMustWait(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	crane := func(n string) string { return `{"crane":"` + n + `"}` }
	b.sink("b", map[string]string{"a": crane("1"), "c": crane("2"), "e": crane("3"), "f": crane("4"), "g": crane("5"), "h": crane("6")})
	b.alter(`ALTER TABLE b ADD crane text GENERATED ALWAYS AS (doc ->> 'crane') STORED NOT NULL UNIQUE DEFERRABLE;
		CREATE TABLE bills (booking text REFERENCES b (key) DEFERRABLE); INSERT INTO bills VALUES ('b/f')`)
	// The first and last swap. Between them are one with no crane, a double booking, one that waits for that, and a billed delete.
	b.sink("b", map[string]string{"a": crane("6"), "b": `{}`, "c": crane("5"), "e": crane("2"), "f": "", "h": crane("1")})
	b.want("crane", "b", "6 2 3 4 5 1")
	b.want("key", "tideline_waiting", "b/b b/c b/e b/f")
}

func TestSinkSwapsWhateverContextTheDatabaseGivesAClash(t *testing.T) {
	for name, change := range map[string]string{
		"it logs parameters": `CREATE UNIQUE INDEX ON b ((doc ->> 'crane'));
			DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET log_parameter_max_length_on_error = 256', current_database()); END $$`,
		"a trigger copies the value": `CREATE TABLE cranes AS SELECT key, doc ->> 'crane' AS crane FROM b; CREATE UNIQUE INDEX ON cranes (crane);
			CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE cranes SET crane = NEW.doc ->> 'crane' WHERE key = NEW.key; RETURN NEW; END $$;
			CREATE TRIGGER copy AFTER UPDATE ON b FOR EACH ROW EXECUTE FUNCTION copy()`,
	} {
		t.Run(name, func(t *testing.T) {
			b := newSinkBench(t, postgresOffice)
			b.sink("b", map[string]string{"x": `{"crane":"7"}`, "y": `{"crane":"8"}`})
			b.alter(change)
			b.sink("b", map[string]string{"x": `{"crane":"8"}`, "y": `{"crane":"7"}`})
			b.want("doc ->> 'crane'", "b", "8 7")
		})
	}
}

func TestSinkFillsATableThatWasEmptiedByHand(t *testing.T) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			b := newSinkBench(t, open)
			b.sink("b", map[string]string{"1": `{}`, "2": `{}`})
			b.alter(`DELETE FROM b`)
			b.sink("b", map[string]string{"3": `{}`})
			b.want("key", "b", "b/1 b/2 b/3")
			b.alter(`DROP TABLE b; CREATE TABLE b (key TEXT PRIMARY KEY, doc JSON NOT NULL, pass BIGINT NOT NULL, note TEXT)`)
			b.sink("b", map[string]string{"1": ""})
			b.want("key", "b", "b/2 b/3")
		})
	}
}

func TestARunningSinkReadsAgainOnlyIfSomebodyElseEmptiedItsTable(t *testing.T) {
	b := newSinkBench(t, sqliteOffice)
	s, err := sink.Open(sink.Config{Node: b.Nodes()[0].Client, Prefix: "b/", Database: b.office.address, Table: "b"})
	b.must(err)
	defer s.Close()
	catchUp := func(rows, pass string) {
		t.Helper()
		for range 2 {
			b.must(s.CatchUp(b.ctx))
			b.want("key", "b", rows)
			b.want("pass", "(SELECT name AS key, pass FROM tideline_sinks)", pass)
		}
	}
	catchUp("", "1")
	b.batch("b", map[string]string{"1": `{}`})
	catchUp("b/1", "1")
	b.alter(`DELETE FROM b`)
	catchUp("b/1", "2")
	b.batch("b", map[string]string{"1": ""})
	catchUp("", "2")
}

func TestSinkFillsATableThatWasEmptiedWhileItWrote(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	b.sink("b", map[string]string{"1": `{}`, "2": `{}`})
	emptying, err := b.office.db.Begin()
	b.must(err)
	_, err = emptying.Exec(`DELETE FROM b`)
	b.must(err)
	b.sink("b", map[string]string{"3": `{}`})
	b.must(emptying.Commit())
	b.sink("b", map[string]string{"4": `{}`})
	b.want("key", "b", "b/1 b/2 b/3 b/4")
}

func TestSinkCarriesOnFromTablesWithNoCountAndNeedsNoRightToCreate(t *testing.T) {
	b := newSinkBench(t, postgresOffice)
	b.sink("b", map[string]string{"1": `{}`, "2": `{}`})
	b.alter(`ALTER TABLE tideline_sinks DROP COLUMN held`)
	b.sink("b", map[string]string{"3": `{}`})
	b = b.asClerk()
	b.alter(`REVOKE CREATE ON SCHEMA public FROM clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk`)
	b.sink("b", map[string]string{"1": "", "4": `{}`})
	b.want("pass || '/' || held", "(SELECT name AS key, pass, held FROM tideline_sinks) AS sinks", "1/3")
}

func TestSinkUpdatesARowThatItCouldNotInsert(t *testing.T) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			b := newSinkBench(t, open)
			b.sink("b", map[string]string{"1": `{"status":"requested"}`})
			b.alter(`ALTER TABLE b ADD COLUMN invoice TEXT CHECK (doc ->> 'status' <> 'paid' OR invoice IS NOT NULL); UPDATE b SET invoice = 'F-17'`)
			b.sink("b", map[string]string{"1": `{"status":"paid"}`, "2": `{"status":"requested"}`})
			b.want("doc ->> 'status'", "b", "paid requested")
		})
	}
}

func TestASwapThatATriggerSkipsLeavesNoRowEmpty(t *testing.T) {
	b := newSinkBench(t, sqliteOffice)
	b.sink("b", map[string]string{"1": `{"berth":1}`, "2": `{"berth":2}`})
	b.alter(`CREATE UNIQUE INDEX berths ON b (doc ->> 'berth');
		CREATE TRIGGER berthed BEFORE UPDATE ON b WHEN OLD.doc ->> 'berth' IS NULL BEGIN SELECT RAISE(IGNORE); END`)
	b.sink("b", map[string]string{"1": `{"berth":2}`, "2": `{"berth":1}`})
	b.want("doc", "b", `{"berth":1} {"berth":2}`)
	b.want("key", "tideline_waiting", "b/1 b/2")
}
