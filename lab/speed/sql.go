package speed

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// sqlite is a file that has the documents, as text under a primary key.
type sqlite struct {
	file     string
	imported Figure
}

func (r *run) sqlite() (*sqlite, error) {
	if r.sqliteOnce != nil {
		return r.sqliteOnce, nil
	}
	table, err := r.data.asTable()
	if err != nil {
		return nil, err
	}
	defer os.Remove(table)
	db := &sqlite{file: r.path("peer.db")}
	db.imported, err = r.timeSQLite(db, nil, "CREATE TABLE docs (key TEXT PRIMARY KEY, doc TEXT NOT NULL)",
		".mode ascii", `.separator "\t" "\n"`, ".import "+table+" docs")
	r.sqliteOnce = db
	return db, err
}

func (r *run) timeSQLite(db *sqlite, stdout io.Writer, commands ...string) (Figure, error) {
	return r.time(nil, stdout, pinned(r.Core, append([]string{"sqlite3", "-bail", db.file}, commands...)...)...)
}

func (r *run) sqliteImport() peer {
	return peer{"SQLite's `.import`", "sqlite3", func() (Figure, error) {
		db, err := r.sqlite()
		if err != nil {
			return Figure{}, err
		}
		return db.imported, nil
	}}
}

func (r *run) sqliteExport() peer {
	return peer{"SQLite's export", "sqlite3", func() (Figure, error) {
		db, err := r.sqlite()
		if err != nil {
			return Figure{}, err
		}
		return r.timeExport(func(out io.Writer) (Figure, error) {
			return r.timeSQLite(db, out, `SELECT '{"key":"' || key || '","doc":' || doc || '}' FROM docs ORDER BY key`)
		})
	}}
}

// postgres is a server that has the documents, as jsonb under a primary key. Its settings are the defaults, but for parallel workers.
type postgres struct {
	*server
	url      string
	conn     *pgx.Conn
	imported Figure
}

func (r *run) postgres() (*postgres, error) {
	if r.postgresOnce != nil {
		return r.postgresOnce, nil
	}
	db, err := r.startPostgres()
	if err != nil {
		return nil, err
	}
	r.postgresOnce = db
	table, err := r.data.asTable()
	if err != nil {
		return nil, err
	}
	defer os.Remove(table)
	if err := db.exec(r.ctx, `CREATE TABLE docs (key TEXT PRIMARY KEY, doc JSONB NOT NULL)`); err != nil {
		return nil, err
	}
	db.imported, err = (*server)(nil).time(func() error {
		return db.exec(r.ctx, `COPY docs FROM '`+table+`' (FORMAT csv, DELIMITER E'\t', QUOTE E'\x01')`)
	})
	if err == nil {
		err = db.exec(r.ctx, `VACUUM ANALYZE docs`)
	}
	return db, err
}

func (r *run) startPostgres() (db *postgres, err error) {
	dir := r.path("postgres")
	var as []string
	if os.Getuid() == 0 { // which PostgreSQL refuses
		as = []string{"setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"}
		_, err = r.time(nil, nil, "install", "-d", "-o", "nobody", dir)
	}
	if err == nil {
		_, err = r.time(nil, nil, append(slices.Clip(as), program("initdb"), "-D", dir, "-U", "speed", "-A", "trust", "-E", "UTF8", "--locale=C")...)
	}
	if err != nil {
		return nil, err
	}
	addr, port := r.freeAddr()
	db = &postgres{url: "postgres://speed@" + addr + "/postgres?sslmode=disable"}
	ready := func(ctx context.Context) (err error) { db.conn, err = pgx.Connect(ctx, db.url); return err }
	argv := append(as, program("postgres"), "-D", dir, "-h", "127.0.0.1", "-p", port, "-k", "", "-c", "max_parallel_workers=0")
	db.server, err = r.serve(addr, ready, pinned(r.Core, argv...)...)
	r.closers = append(r.closers, db.server)
	return db, err
}

func (db *postgres) exec(ctx context.Context, statement string) error {
	_, err := db.conn.Exec(ctx, statement)
	return err
}

// lines has the first column of each row.
func (db *postgres) lines(ctx context.Context, query string) (string, error) {
	rows, err := db.conn.Query(ctx, query)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	var lines strings.Builder
	for rows.Next() {
		fmt.Fprintf(&lines, "%s\n", rows.RawValues()[0])
	}
	return lines.String(), rows.Err()
}

func (r *run) inPostgres(name string, measure func(*postgres) (Figure, error)) peer {
	return peer{name, "initdb", func() (Figure, error) {
		db, err := r.postgres()
		if err != nil {
			return Figure{}, err
		}
		return measure(db)
	}}
}

// postgresAnswers times a query, so many times.
func (r *run) postgresAnswers(times int, query, want string) peer {
	return r.inPostgres("PostgreSQL", func(db *postgres) (Figure, error) {
		return median(times, want, func() (string, error) { return db.lines(r.ctx, query) })
	})
}
