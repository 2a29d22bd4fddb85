package e2e

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// office is a real database for a sink to fill.
type office struct {
	address string
	db      *sql.DB
	crash   func() // and start again
	nul     string // how it stores the escape of U+0000 in a document
}

func sqliteOffice(f *fleet) office {
	file := filepath.Join(f.t.TempDir(), "office.db")
	db, err := sql.Open("sqlite", file+"?_pragma=busy_timeout(10000)")
	f.must(err)
	return office{address: file, db: db, nul: `\u0000`, crash: func() {}} // it lives in the sink's process, and is killed with that
}

func postgresOffice(f *fleet) office {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if path, err := exec.LookPath("initdb"); err == nil {
		path, _ = filepath.EvalSymlinks(path)
		found = append(found, path)
	}
	if len(found) == 0 && os.Getenv("CI") != "true" {
		f.t.Skip("PostgreSQL is not installed (Debian: apt-get install postgresql)")
	}
	dir, err := os.MkdirTemp("", "tideline-postgres-") // a test's own folder is closed to other users
	f.must(err)
	f.t.Cleanup(func() { os.RemoveAll(dir) })
	var as []string
	if me, _ := user.Current(); me.Uid == "0" { // PostgreSQL refuses to run as root
		as = []string{"runuser", "-u", "postgres", "--"}
		f.must(exec.Command("chown", "postgres", dir).Run())
	}
	run := func(program string, args ...string) {
		argv := slices.Concat(as, []string{filepath.Join(filepath.Dir(found[0]), program), "-D", dir + "/data"}, args)
		cmd := exec.Command(argv[0], argv[1:]...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			f.t.Fatalf("%v: %v\n%s", argv, err, out)
		}
	}
	addr := nodetest.FreeAddr(f.t)
	_, port, _ := net.SplitHostPort(addr)
	// Without synchronous commits, a crash takes away transactions that the sink saw succeed.
	options := "-p " + port + " -k " + dir + " -c listen_addresses=127.0.0.1 -c synchronous_commit=off -c wal_writer_delay=10s"
	start := func() { run("pg_ctl", "start", "-l", dir+"/log", "-o", options) }
	stop := func() { run("pg_ctl", "stop", "-m", "immediate") }
	run("initdb", "-U", "office", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
	start()
	f.t.Cleanup(stop)
	address := "postgres://office@" + addr + "/postgres?sslmode=disable"
	db, err := sql.Open("pgx", address)
	f.must(err)
	return office{address: address, db: db, nul: `\ufffd`, crash: func() { stop(); start() }}
}

func (o office) rows(ctx context.Context) (map[string]string, error) {
	rows, err := o.db.QueryContext(ctx, `SELECT key, doc FROM bookings`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	docs := map[string]string{}
	for rows.Next() {
		var key, doc string
		if err := rows.Scan(&key, &doc); err != nil {
			return nil, err
		}
		docs[strings.ReplaceAll(key, "␀", "\x00")] = strings.ReplaceAll(doc, o.nul, `\u0000`)
	}
	return docs, rows.Err()
}

func TestSinkKeepsATableEqualThroughCrashesAndARejoin(t *testing.T) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3)
			o := open(f)
			defer o.db.Close()
			trySink(f, o)
		})
	}
}

func TestNoDocumentStopsThePostgreSQLSink(t *testing.T) {
	f := newFleet(t, 1)
	o, node := postgresOffice(f), f.Nodes()[0]
	defer o.db.Close()
	binary, _ := build()
	putAndSink := func(docs map[string]string) {
		for key, doc := range docs {
			_, err := node.Client.Put(f.ctx, "booking/"+key, json.RawMessage(doc))
			f.must(err)
		}
		if out, err := exec.CommandContext(f.ctx, binary, "sink", "booking/", "--url", node.URL, "--database", o.address, "--table", "bookings", "--once").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	putAndSink(map[string]string{"spoilt": `{"tons":1}`})
	_, err := o.db.Exec(`CREATE INDEX ON bookings (((doc ->> 'tons')::int))`)
	f.must(err)
	putAndSink(map[string]string{
		"spoilt": `{"tons":"many"}`, "half": `{"note":"\uD83D \ude00 \ud83d\ude00 \\ud83d"}`, "nul": `{"note":"a\u0000b"}`,
		"\x00": `{"note":"1"}`, "␀": `{"note":"2"}`, "␛\x00": `{"note":"3"}`, "␛␀": `{"note":"4"}`,
	})
	var notes string
	f.must(o.db.QueryRow(`SELECT string_agg(coalesce(doc ->> 'note', doc::text), ',' ORDER BY doc ->> 'note') FROM bookings`).Scan(&notes))
	if want := "1,2,3,4,a\ufffdb,\ufffd \ufffd 😀 \\ud83d," + `{"tons":1}`; notes != want {
		t.Errorf("the table has %q, want %q", notes, want)
	}
	// The old row may stay only because its change is on record as waiting, and it goes once that fits.
	b := sinkBench{f, o}
	b.want("key || ' ' || doc", "tideline_waiting", `booking/spoilt {"tons":"many"}`)
	b.want("key", "bookings WHERE doc ->> 'note' IS NULL", "booking/spoilt")
	b.alter(`DROP INDEX bookings_int4_idx`)
	putAndSink(nil)
	b.want("key || ' ' || doc", "bookings WHERE doc ->> 'note' IS NULL", `booking/spoilt {"tons":"many"}`)
	b.want("key", "tideline_waiting", "")
}

func TestSinkOutlastsAUniqueIndex(t *testing.T) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			o, node := open(f), f.Nodes()[0]
			defer o.db.Close()
			binary, _ := build()
			want := map[string]string{}
			book := func(ship, crane string) {
				key, doc := "booking/"+ship, `{"crane":"`+crane+`"}`
				edit := api.Edit{Op: api.Put, Key: key, Doc: []byte(doc)}
				if want[key] = doc; crane == "" {
					edit = api.Edit{Op: api.Delete, Key: key}
					delete(want, key)
				}
				_, err := node.Client.Batch(f.ctx, []api.Edit{edit})
				f.must(err)
			}
			sink := func(when string, leftOut ...string) {
				t.Helper()
				if out, err := exec.CommandContext(f.ctx, binary, "sink", "booking/", "--url", node.URL, "--database", o.address, "--table", "bookings", "--once").CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", when, err, out)
				}
				got, err := o.rows(f.ctx)
				f.must(err)
				fitting := maps.Clone(want)
				maps.DeleteFunc(fitting, func(key, _ string) bool { return slices.Contains(leftOut, key) })
				if !maps.Equal(got, fitting) {
					t.Fatalf("%s, the table differs from the documents: it has %d rows, for %d", when, len(got), len(fitting))
				}
			}
			book("ada", "7")
			book("zoe", "9")
			sink("at first")
			_, err := o.db.Exec(`CREATE UNIQUE INDEX by_crane ON bookings ((doc ->> 'crane'))`)
			f.must(err)

			book("ada", "")
			book("bea", "7")
			sink("after a handover")
			book("bea", "9")
			book("zoe", "7")
			sink("after a swap")

			book("zoe", "8")
			book("ada", "7")
			var between []api.Edit
			for i := range api.MaxPageLimit {
				key := fmt.Sprint("booking/m", i)
				want[key], between = `{}`, append(between, api.Edit{Op: api.Put, Key: key, Doc: []byte(`{}`)})
			}
			_, err = node.Client.Batch(f.ctx, between)
			f.must(err)
			sink("after a handover that two pages split")

			book("cleo", "7")
			book("dot", "9")
			book("eve", "1")
			sink("while cranes are booked twice", "booking/cleo", "booking/dot")
			book("dot", "")
			book("bea", "")
			book("ada", "2")
			sink("once they no longer are")
		})
	}
}

func TestSinkOutlastsForeignKeysAndDeletesNobodyElsesRows(t *testing.T) {
	f := newFleet(t, 1)
	o, node := postgresOffice(f), f.Nodes()[0]
	defer o.db.Close()
	binary, _ := build()
	sink := func(docs map[string]string, want string) {
		t.Helper()
		var edits []api.Edit
		for _, key := range slices.Sorted(maps.Keys(docs)) {
			edit := api.Edit{Op: api.Delete, Key: "booking/" + key}
			if docs[key] != "" {
				edit.Op, edit.Doc = api.Put, []byte(docs[key])
			}
			edits = append(edits, edit)
		}
		_, err := node.Client.Batch(f.ctx, edits)
		f.must(err)
		if out, err := exec.CommandContext(f.ctx, binary, "sink", "booking/", "--url", node.URL, "--database", o.address, "--table", "bookings", "--once").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		var got string
		f.must(o.db.QueryRow(`SELECT string_agg(substr(key, 9) || coalesce(doc ->> 'crane', ''), ' ' ORDER BY key) FROM bookings`).Scan(&got))
		if got != want {
			t.Fatalf("the table has %q, want %q", got, want)
		}
	}
	alter := func(statements string) {
		_, err := o.db.Exec(statements)
		f.must(err)
	}
	sink(map[string]string{"ada": `{}`, "bea": `{}`, "x": `{"ship":"booking/ada","crane":"7"}`, "y": `{"crane":"8"}`}, "ada bea x7 y8")
	alter(`ALTER TABLE bookings ADD ship text GENERATED ALWAYS AS (doc ->> 'ship') STORED REFERENCES bookings (key),
		ADD crane text GENERATED ALWAYS AS (doc ->> 'crane') STORED CONSTRAINT one_crane UNIQUE;
		CREATE TABLE notes (booking text REFERENCES bookings (key) ON DELETE CASCADE); INSERT INTO notes VALUES ('booking/x')`)
	sink(map[string]string{"ada": "", "x": `{"ship":"booking/bea","crane":"7"}`}, "bea x7 y8")
	sink(map[string]string{"bea": "", "z": `{}`}, "bea x7 y8 z") // the delete waits
	sink(map[string]string{"x": `{"crane":"7"}`}, "x7 y8 z")
	sink(map[string]string{"x": `{"crane":"8"}`, "y": `{"crane":"7"}`, "z": ""}, "x8 y7")
	alter(`ALTER TABLE bookings DROP CONSTRAINT one_crane, ADD UNIQUE (crane) DEFERRABLE`)
	sink(map[string]string{"x": `{"crane":"7"}`, "y": `{"crane":"8"}`, "z": `{}`}, "x7 y8 z")
	alter(`CREATE TABLE bills (booking text REFERENCES bookings (key)); INSERT INTO bills VALUES ('booking/z')`)
	sink(map[string]string{"z": "", "w": `{}`}, "w x7 y8 z")
	alter(`UPDATE tideline_sinks SET since = '', pass = pass + 1, complete = FALSE`) // as after a 410
	sink(map[string]string{"w": "", "v": `{}`}, "v x7 y8 z")
	alter(`DELETE FROM bills`)
	sink(map[string]string{"v": ""}, "x7 y8")
	var notes int
	if f.must(o.db.QueryRow(`SELECT count(*) FROM notes`).Scan(&notes)); notes != 1 {
		t.Errorf("%d notes are left", notes)
	}
}

func trySink(f *fleet, o office) {
	nodes := f.Nodes()
	home, away := nodes[0], nodes[2]
	binary, _ := build()
	rng := rand.New(rand.NewPCG(1, 2))
	write := func(n *swarm.Node, count int) {
		var edits []api.Edit
		for range count {
			edit := api.Edit{Op: api.Delete, Key: fmt.Sprint("booking/", rng.IntN(2500))}
			if rng.IntN(3) > 0 {
				edit.Op = api.Put
				edit.Doc = fmt.Appendf(nil, `{"tons":%d.50,"odd":"\u0000'","huge":1e999999}`, rng.Int())
			}
			edits = append(edits, edit)
		}
		for batch := range slices.Chunk(edits, 100) {
			_, err := n.Client.Batch(f.ctx, batch)
			f.must(err)
		}
	}
	startSink := func(n *swarm.Node) (kill func()) {
		cmd := exec.CommandContext(f.ctx, binary, "sink", "booking/", "--url", n.URL, "--database", o.address, "--table", "bookings", "--every", "10ms")
		cmd.Stderr = f.t.Output()
		f.must(cmd.Start())
		kill = func() {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		}
		f.t.Cleanup(kill)
		return kill
	}
	awaitEqual := func(n *swarm.Node) {
		f.t.Helper()
		f.must(swarm.Until(f.ctx, nodes, func(ctx context.Context) error {
			want := map[string]string{}
			for doc, err := range n.Client.Scan(ctx, "booking/") {
				f.must(err)
				want[doc.Key] = string(doc.Doc)
			}
			got, err := o.rows(ctx)
			if err == nil && !maps.Equal(got, want) {
				err = fmt.Errorf("the table has %d rows, and differs from %s's %d documents", len(got), n.Name, len(want))
			}
			return err
		}))
	}
	wantPass := func(want int) {
		f.t.Helper()
		var pass int
		f.must(o.db.QueryRow(`SELECT pass FROM tideline_sinks`).Scan(&pass))
		if pass != want {
			f.t.Errorf("the sink has read everything %d times, want %d", pass, want)
		}
	}

	for _, key := range []string{"booking/\x00'", "crane/1"} {
		_, err := home.Client.Put(f.ctx, key, struct{}{})
		f.must(err)
	}
	write(home, 3000)
	for range 5 {
		kill := startSink(away)
		write(home, 500)
		kill()
	}
	kill := startSink(away)
	f.must(swarm.Converge(f.ctx, nodes))
	awaitEqual(away)
	o.crash() // with no later write to jog the sink
	awaitEqual(away)

	f.isolate(away)
	write(away, 300)
	away.Kill()
	f.must(away.Start(f.ctx))
	for range 2 {
		write(home, 1000)
		f.compact(nodes[:2]...)
	}
	awaitEqual(away)
	f.Heal(away)
	f.must(swarm.Converge(f.ctx, nodes))
	awaitEqual(away)
	wantPass(1)

	// Another node cannot serve the cursor, and has never had some keys that the table has.
	kill()
	write(home, 1000)
	startSink(home)
	awaitEqual(home)
	wantPass(2)
}

func TestSinkKeepsTheRowOfEveryLiveDocument(t *testing.T) {
	for name, open := range map[string]func(*fleet) office{"SQLite": sqliteOffice, "PostgreSQL": postgresOffice} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			o, node := open(f), f.Nodes()[0]
			defer o.db.Close()
			binary, _ := build()
			alter := func(statements string) {
				_, err := o.db.Exec(statements)
				f.must(err)
			}
			// Each letter of berths and want is the berth of one ship.
			sink := func(berths, want string) {
				t.Helper()
				var edits []api.Edit
				for i, berth := range berths {
					edits = append(edits, api.Edit{Op: api.Put, Key: fmt.Sprint("booking/", i), Doc: fmt.Appendf(nil, `{"berth":"%c"}`, berth)})
				}
				_, err := node.Client.Batch(f.ctx, edits)
				f.must(err)
				out, err := exec.CommandContext(f.ctx, binary, "sink", "booking/", "--url", node.URL, "--database", o.address, "--table", "bookings", "--once").CombinedOutput()
				if err != nil || strings.Contains(string(out), "tideline_waiting") != (berths != want) {
					t.Fatalf("for %s: %v: %s", berths, err, out)
				}
				var got string
				f.must(o.db.QueryRow(`SELECT string_agg(doc ->> 'berth', '' ORDER BY key) FROM bookings`).Scan(&got))
				if got != want {
					t.Fatalf("for %s the table has %s, want %s", berths, got, want)
				}
			}
			sink("0123456", "0123456")
			alter(`CREATE UNIQUE INDEX berths ON bookings ((doc ->> 'berth')); ALTER TABLE bookings ADD invoiced INTEGER DEFAULT 0; UPDATE bookings SET invoiced = 1`)
			sink("1234567", "1234567") // each moves up
			sink("2134675", "2134675") // a swap, and a ring of three
			sink("1244675", "1234675") // a swap, beside a berth that is booked twice
			sink("1234567", "1234567")
			if name == "PostgreSQL" {
				alter(`CREATE INDEX ON bookings (((doc ->> 'berth')::int))`)
				sink("x234567", "1234567")
				alter(`ALTER TABLE bookings ADD berth text GENERATED ALWAYS AS (doc ->> 'berth') STORED UNIQUE;
					CREATE TABLE bills (berth text REFERENCES bookings (berth) ON UPDATE CASCADE); INSERT INTO bills VALUES ('1')`)
				sink("2134567", "1234567") // to empty the row would empty the bill
				sink("2345678", "2345678")
				var billed string
				if f.must(o.db.QueryRow(`SELECT berth FROM bills`).Scan(&billed)); billed != "2" {
					t.Errorf("the bill is for berth %s", billed)
				}
				alter(`DROP TABLE bills; ALTER TABLE bookings ALTER berth SET NOT NULL`)
				sink("3245678", "2345678") // the row cannot be emptied
				alter(`DROP INDEX berths; ALTER TABLE bookings DROP CONSTRAINT bookings_berth_key, ADD UNIQUE (berth) DEFERRABLE`)
				sink("3245679", "3245679")
			}
			var invoiced int
			if f.must(o.db.QueryRow(`SELECT sum(invoiced) FROM bookings`).Scan(&invoiced)); invoiced != 7 {
				t.Errorf("%d of 7 rows kept the office's column", invoiced)
			}
		})
	}
}

func TestSinkRefusesADatabaseThatCannotHoldEveryKey(t *testing.T) {
	f := newFleet(t, 1)
	o, node := postgresOffice(f), f.Nodes()[0]
	defer o.db.Close()
	binary, _ := build()
	_, err := node.Client.Put(f.ctx, "booking/€", json.RawMessage(`{}`))
	f.must(err)
	for _, encoding := range []string{"latin1", "euc_jp", "sql_ascii"} {
		_, err := o.db.Exec(`CREATE DATABASE ` + encoding + ` TEMPLATE template0 ENCODING ` + encoding)
		f.must(err)
		address := strings.Replace(o.address, "/postgres?", "/"+encoding+"?", 1)
		out, err := exec.CommandContext(f.ctx, binary, "sink", "booking/", "--url", node.URL, "--database", address, "--once").CombinedOutput()
		if err == nil || !strings.Contains(string(out), "must be UTF8") {
			t.Errorf("in %s: %v: %s", encoding, err, out)
		}
	}
}
