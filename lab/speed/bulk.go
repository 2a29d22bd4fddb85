package speed

import (
	"cmp"
	"database/sql"
	"errors"
	"io"
	"os"

	_ "modernc.org/sqlite" // the driver "sqlite"
)

// These parts move all the documents.

func (r *run) founding() error { return r.report("`init --import`", r.founded, r.sqliteImport()) }

// timeExport requires as many lines and bytes as were imported.
func (r *run) timeExport(export func(io.Writer) (Figure, error)) (Figure, error) {
	out := &counter{text: "\n"}
	took, err := export(out)
	return took, cmp.Or(err, expect("the number of lines", out.found, int64(r.Docs)), expect("the size", out.bytes, r.data.bytes))
}

func (r *run) export() error {
	took, err := r.timeExport(func(out io.Writer) (Figure, error) { return r.node.timeCommand(out, "export") })
	if err != nil {
		return err
	}
	return r.report("`export`, to a pipe", took, r.sqliteExport())
}

func (r *run) feed() error {
	out := &counter{text: `{"key":`}
	took, err := r.node.timeCommand(out, "changes", "--json")
	if err = cmp.Or(err, expect("the number of changes", out.found, int64(r.Docs))); err != nil {
		return err
	}
	return r.report("The feed's first pass", took, r.sqliteExport())
}

// sink follows a prefix of its own, so that it too pays for a new feed.
func (r *run) sink() error {
	file := r.path("sink.db")
	took, err := r.node.timeCommand(nil, "sink", "depot-", "--table", "docs", "--database", file, "--once")
	if err != nil {
		return err
	}
	db, err := sql.Open("sqlite", file)
	if err != nil {
		return err
	}
	var got string
	err = db.QueryRowContext(r.ctx, `SELECT group_concat(line, '') FROM (
		SELECT format('%s %d %d', doc->>'status', count(*), sum(doc->>'weight')) || char(10) AS line
		FROM docs GROUP BY doc->>'status' ORDER BY doc->>'status')`).Scan(&got)
	if err = cmp.Or(errors.Join(err, db.Close(), os.Remove(file)), expect("the table", got, r.data.weightsByStatus())); err != nil {
		return err
	}
	return r.report("The SQLite sink's first pass", took, r.sqliteImport())
}

func (r *run) liveImport() (err error) {
	n, _, err := r.found("empty")
	if err == nil {
		err = n.start(r.Core)
	}
	if err != nil {
		return err
	}
	took, err := n.timeCommand(nil, "import", r.data.file)
	if err == nil {
		_, err = r.timeExport(func(out io.Writer) (Figure, error) { return n.timeCommand(out, "export") })
	}
	if err = errors.Join(err, n.Close(), os.RemoveAll(r.path(n.name))); err != nil {
		return err
	}
	return r.report("`import`, into a running node", took, r.inPostgres("PostgreSQL's `COPY`", func(db *postgres) (Figure, error) {
		return db.imported, nil
	}))
}
