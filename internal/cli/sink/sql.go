package sink

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater-freight/tideline/api"
)

// The two databases take the same SQL, but for the type of a document and the way to
// look for a table. PostgreSQL's type is json and not jsonb, which would change the
// digits of numbers, and refuses some documents.

func (s *Sink) table() string { return `"` + s.cfg.Table + `"` }

func (s *Sink) docType() string {
	if s.postgres {
		return "JSON"
	}
	return "TEXT"
}

// makeOwnTables sends no statement that needs the right to create, unless something is missing.
func (s *Sink) makeOwnTables(ctx context.Context, tx *sql.Tx) error {
	for _, need := range []struct{ table, column, statement string }{
		{"tideline_sinks", "name", `CREATE TABLE IF NOT EXISTS tideline_sinks (
			name TEXT PRIMARY KEY, prefix TEXT NOT NULL, since TEXT NOT NULL, pass BIGINT NOT NULL, complete BOOLEAN NOT NULL)`},
		// A table that has never been counted is taken to have had a row, so it is filled again if it is empty.
		{"tideline_sinks", "held", `ALTER TABLE tideline_sinks ADD COLUMN held BIGINT NOT NULL DEFAULT 1`},
		{"tideline_waiting", "name", makeWaiting},
	} {
		found, err := s.hasColumn(ctx, tx, need.table, need.column)
		if err == nil && !found {
			_, err = tx.ExecContext(ctx, need.statement)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasColumn takes "" for any column.
func (s *Sink) hasColumn(ctx context.Context, tx *sql.Tx, table, column string) (found bool, _ error) {
	ask := `SELECT count(*) > 0 FROM pragma_table_info($1) WHERE $2 IN (name, '')`
	if s.postgres {
		ask = `SELECT count(*) > 0 FROM pg_attribute WHERE attrelid = to_regclass(quote_ident($1)) AND CAST($2 AS TEXT) IN (attname, '')`
	}
	err := tx.QueryRowContext(ctx, ask, table, column).Scan(&found)
	return found, err
}

// prepare makes the tables if need be, and reads the sink's position.
func (s *Sink) prepare(ctx context.Context, tx *sql.Tx) error {
	if s.postgres {
		if err := checkEncoding(ctx, tx); err != nil {
			return err
		}
	}
	if err := s.makeOwnTables(ctx, tx); err != nil {
		return err
	}
	if err := s.prepareKept(ctx, tx); err != nil {
		return err
	}
	if found, err := s.hasColumn(ctx, tx, s.cfg.Table, ""); err != nil {
		return err
	} else if !found {
		if _, err := tx.ExecContext(ctx, `CREATE TABLE `+s.table()+` (key TEXT PRIMARY KEY, doc `+s.docType()+` NOT NULL, pass BIGINT NOT NULL)`); err != nil {
			return err
		}
		// If somebody dropped the table, its old position must go too.
		const start = `INSERT INTO tideline_sinks VALUES ($1, $2, '', 1, FALSE, 0)
			ON CONFLICT (name) DO UPDATE SET prefix = excluded.prefix, since = '', pass = 1, complete = FALSE, held = 0`
		if _, err := tx.ExecContext(ctx, start, s.cfg.Table, s.storableKey(s.cfg.Prefix)); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name IN ($1, $2, $3)`, s.cfg.Table, s.unmarkedName(), s.doubtedName()); err != nil {
			return err
		}
		if err := s.forgetKept(ctx, tx, `TRUE`); err != nil {
			return err
		}
	}
	var prefix string
	err := tx.QueryRowContext(ctx, `SELECT prefix, since, pass, complete FROM tideline_sinks WHERE name = $1`, s.cfg.Table).
		Scan(&prefix, &s.at.cursor, &s.at.pass, &s.at.complete)
	switch {
	case errors.Is(err, sql.ErrNoRows):
		return fmt.Errorf("%w: the table exists, and no sink made it", ErrMisuse)
	case err == nil && prefix != s.storableKey(s.cfg.Prefix):
		return fmt.Errorf("%w: the table holds the prefix %q; drop it, or name another", ErrMisuse, prefix)
	case err != nil:
		return err
	}
	if err := s.resumeDoubts(ctx, tx); err != nil {
		return err
	}
	if short, err := s.isShort(ctx, tx); err != nil || !short {
		return err
	}
	s.cfg.Log.Info("rows have been deleted from the table, so all documents will be read again")
	s.at = position{pass: s.at.pass + 1}
	_, err = tx.ExecContext(ctx, `UPDATE tideline_sinks SET since = '', pass = $1, complete = FALSE WHERE name = $2`, s.at.pass, s.cfg.Table)
	return err
}

// apply writes a page's changes, and moves the sink's position from s.at to next.
func (s *Sink) apply(ctx context.Context, tx *sql.Tx, page api.Changes, next position) error {
	// The position moves only from where this sink believes it to be. That catches a second
	// sink on the same table, and a database that has lost commits or been restored.
	moved, err := tx.ExecContext(ctx, `UPDATE tideline_sinks SET since = $1, pass = $2, complete = $3 WHERE name = $4 AND since = $5 AND pass = $6`,
		next.cursor, next.pass, next.complete, s.cfg.Table, s.at.cursor, s.at.pass)
	if err != nil {
		return err
	}
	if rows, err := moved.RowsAffected(); err != nil || rows != 1 {
		return errors.Join(errors.New("its position is not where this sink left it"), err)
	}
	if err := s.checkTable(ctx, tx); err != nil {
		return err
	}
	var changes []api.Change
	for _, change := range page.Changes {
		change.Key, change.Doc = s.storableKey(change.Key), []byte(s.storableDoc(change.Doc))
		changes = append(changes, change)
	}
	if err := s.clearForNewcomers(ctx, tx, changes); err != nil {
		return err
	}
	if err := s.matchKept(ctx, tx, changes); err != nil {
		return err
	}
	if err := s.forgetWaiting(ctx, tx, changes); err != nil {
		return err
	}
	changes, doubted := partition(changes, func(change api.Change) bool { return change.Deleted && !change.ForGood })
	doubted, err = s.beginDoubts(ctx, tx, doubted)
	if err != nil {
		return err
	}
	if err := s.counted(ctx, tx, s.rowsOf(ctx, tx, changes), func() error {
		left, err := s.writeWhatFits(ctx, tx, changes, next.pass)
		if err == nil && !s.at.complete {
			err = s.noteUnmarked(ctx, tx, changes, next.pass)
		}
		if err != nil {
			return err
		}
		return s.putAside(ctx, tx, append(changesOf(left), doubted...), next.pass)
	}); err != nil {
		return err
	}
	if next.complete && !s.at.complete {
		if err := s.sweep(ctx, tx, next.pass); err != nil {
			return err
		}
	}
	if page.More {
		return nil
	}
	if err := s.ageKept(ctx, tx); err != nil {
		return err
	}
	return s.writeWaiting(ctx, tx, next.pass)
}

// refused is a change that the database would not take.
type refused struct {
	api.Change
	why error
}

// writeWhatFits leaves out the changes that the database refuses, so that they do not hold up all later ones.
// Here and below, keys and documents are as the database stores them.
func (s *Sink) writeWhatFits(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) ([]refused, error) {
	return s.doWhatFits(ctx, tx, changes, func(some []api.Change) error { return s.write(ctx, tx, some, pass) })
}

// doWhatFits finds the refused changes by halving.
func (s *Sink) doWhatFits(ctx context.Context, tx *sql.Tx, changes []api.Change, do func([]api.Change) error) ([]refused, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	if len(changes) <= api.MaxPageLimit {
		refusal, err := s.attempt(ctx, tx, func() error { return do(changes) })
		if err != nil || refusal == nil {
			return nil, err
		}
		if len(changes) == 1 {
			return []refused{{changes[0], refusal}}, nil
		}
	}
	half := len(changes) / 2
	first, err := s.doWhatFits(ctx, tx, changes[:half], do)
	if err != nil {
		return nil, err
	}
	second, err := s.doWhatFits(ctx, tx, changes[half:], do)
	return append(first, second...), err
}

// write makes some changes as one. Constraints that may be deferred are checked at its end,
// since a refusal at the commit would not say which changes it is for.
func (s *Sink) write(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) error {
	docs, deletes := docsAndDeletes(changes)
	if err := s.setConstraints(ctx, tx, "DEFERRED"); err != nil {
		return err
	}
	if err := s.writeRows(ctx, tx, docs, pass); err != nil {
		return err
	}
	if err := s.deleteRows(ctx, tx, deletes); err != nil {
		return err
	}
	return s.setConstraints(ctx, tx, "IMMEDIATE")
}

func docsAndDeletes(changes []api.Change) (docs, deletes []api.Change) {
	return partition(changes, func(change api.Change) bool { return change.Deleted })
}

func partition(changes []api.Change, picks func(api.Change) bool) (rest, picked []api.Change) {
	for _, change := range changes {
		if picks(change) {
			picked = append(picked, change)
		} else {
			rest = append(rest, change)
		}
	}
	return rest, picked
}

func (s *Sink) setConstraints(ctx context.Context, tx *sql.Tx, when string) (err error) {
	if s.postgres {
		_, err = tx.ExecContext(ctx, `SET CONSTRAINTS ALL `+when)
	}
	return err
}

// writeRows relies on a page naming each key once.
func (s *Sink) writeRows(ctx context.Context, tx *sql.Tx, docs []api.Change, pass int64) error {
	docs, err := s.restoreRows(ctx, tx, docs, pass)
	if err != nil || len(docs) == 0 {
		return err
	}
	anyHasARow := true
	if !s.postgres { // there nobody else can write meanwhile, and a long statement is costly even to parse
		found, err := s.countAmong(ctx, tx, docs, `TRUE`)
		if err != nil {
			return err
		}
		anyHasARow = found > 0
	}
	with, args := s.withPage(docs, pass)
	if anyHasARow {
		return s.updateOrInsert(ctx, tx, with, args...)
	}
	_, err = tx.ExecContext(ctx, with+s.insertFromPage(), args...)
	return err
}

// withPage starts a statement by defining tideline_page.
func (s *Sink) withPage(docs []api.Change, pass int64) (string, []any) {
	rows, args := s.rowList(docs, s.docType(), pass)
	return `WITH tideline_page (key, doc, pass) AS (VALUES ` + rows + `)`, args
}

// rowList adds keys and documents to a statement's arguments, and returns the rows that stand for them.
func (s *Sink) rowList(changes []api.Change, docType string, pass int64, args ...any) (string, []any) {
	var rows []string
	for _, change := range changes {
		args = append(args, change.Key, string(change.Doc))
		rows = append(rows, fmt.Sprintf("(CAST(%s AS TEXT), CAST(%s AS %s), %d)", s.place(len(args)-1), s.place(len(args)), docType, mark(change, pass)))
	}
	return strings.Join(rows, ", "), args
}

// updateOrInsert takes the start of a statement that defines tideline_page. An upsert would not do: constraints and
// triggers first judge the row that it would insert, with the defaults of the owner's columns, even if it then updates.
func (s *Sink) updateOrInsert(ctx context.Context, tx *sql.Tx, with string, args ...any) error {
	_, err := tx.ExecContext(ctx, with+s.updateFromPage(), args...)
	if err == nil {
		_, err = tx.ExecContext(ctx, with+s.insertFromPage(), args...)
	}
	return err
}

func (s *Sink) updateFromPage() string {
	update := ` UPDATE ` + s.table() + ` SET doc = tideline_page.doc, pass = tideline_page.pass FROM tideline_page` + s.sameKey()
	if s.postgres {
		return update
	}
	return update + ` AND ` + s.table() + `.key IN (SELECT key FROM tideline_page)` // or a long page would read the whole table
}

func (s *Sink) insertFromPage() string {
	return ` INSERT INTO ` + s.table() + ` (key, doc, pass)
		SELECT key, doc, pass FROM tideline_page WHERE NOT EXISTS (SELECT 1 FROM ` + s.table() + s.sameKey() + `)`
}

func (s *Sink) sameKey() string { return ` WHERE ` + s.table() + `.key = tideline_page.key` }

// checkTable fails if no row at all could be written, as when a right or a column is missing. Changes do not wait for that.
func (s *Sink) checkTable(ctx context.Context, tx *sql.Tx) error {
	return s.updateOrInsert(ctx, tx, `EXPLAIN WITH tideline_page AS (SELECT key, doc, pass FROM `+s.table()+` WHERE FALSE)`)
}

func (s *Sink) deleteRows(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	if len(changes) == 0 {
		return nil
	}
	if err := s.keepColumns(ctx, tx, changes); err != nil {
		return err
	}
	list, args := s.keyList(changes)
	return s.deleteFrom(ctx, tx, ` FROM `+s.table()+` WHERE key IN `+list, args...)
}

// deleteFrom takes the FROM and WHERE clauses that name some of the table's rows.
func (s *Sink) deleteFrom(ctx context.Context, tx *sql.Tx, doomed string, args ...any) error {
	if s.postgres { // SQLite enforces no foreign keys on the sink's connection
		if err := s.checkCascades(ctx, tx, doomed, args); err != nil {
			return err
		}
	}
	_, err := tx.ExecContext(ctx, `DELETE`+doomed, args...)
	return err
}

// place stands for an argument in a list, which must follow all of its statement's other arguments.
// SQLite takes $1 for a name, and looks each name up among all the others.
func (s *Sink) place(number int) string {
	if s.postgres {
		return fmt.Sprint("$", number)
	}
	return "?"
}

// keyList adds the keys to a statement's arguments, and returns the list that stands for them.
func (s *Sink) keyList(changes []api.Change, args ...any) (string, []any) {
	var places []string
	for _, change := range changes {
		args = append(args, change.Key)
		places = append(places, s.place(len(args)))
	}
	return "(" + strings.Join(places, ", ") + ")", args
}

// readAll runs a query, and scans each row into the fields of a T.
func readAll[T any](ctx context.Context, tx *sql.Tx, fields func(*T) []any, query string, args ...any) (all []T, _ error) {
	rows, err := tx.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var one T
		if err := rows.Scan(fields(&one)...); err != nil {
			return nil, err
		}
		all = append(all, one)
	}
	return all, rows.Err()
}
