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

// prepare makes the tables if need be, and reads the sink's position.
func (s *Sink) prepare(ctx context.Context, tx *sql.Tx) error {
	docType, lookUp := "TEXT", `SELECT count(*) FROM sqlite_master WHERE name = $1`
	if s.postgres {
		docType, lookUp = "JSON", `SELECT count(to_regclass(quote_ident($1)))`
	}
	const positions = `CREATE TABLE IF NOT EXISTS tideline_sinks (
		name TEXT PRIMARY KEY, prefix TEXT NOT NULL, since TEXT NOT NULL, pass BIGINT NOT NULL, complete BOOLEAN NOT NULL)`
	if _, err := tx.ExecContext(ctx, positions); err != nil {
		return err
	}
	var found int
	if err := tx.QueryRowContext(ctx, lookUp, s.cfg.Table).Scan(&found); err != nil {
		return err
	}
	if found == 0 {
		if _, err := tx.ExecContext(ctx, `CREATE TABLE `+s.table()+` (key TEXT PRIMARY KEY, doc `+docType+` NOT NULL, pass BIGINT NOT NULL)`); err != nil {
			return err
		}
		// If somebody dropped the table, its old position must go too.
		const start = `INSERT INTO tideline_sinks VALUES ($1, $2, '', 1, FALSE)
			ON CONFLICT (name) DO UPDATE SET prefix = excluded.prefix, since = '', pass = 1, complete = FALSE`
		if _, err := tx.ExecContext(ctx, start, s.cfg.Table, s.storableKey(s.cfg.Prefix)); err != nil {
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
	}
	return err
}

// apply writes a page's changes, and moves the sink's position from s.at to next.
func (s *Sink) apply(ctx context.Context, tx *sql.Tx, changes []api.Change, next position) error {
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
	if err := s.writeWhatFits(ctx, tx, changes, next.pass); err != nil {
		return err
	}
	if next.complete && !s.at.complete {
		_, err = tx.ExecContext(ctx, `DELETE FROM `+s.table()+` WHERE pass < $1`, next.pass)
	}
	return err
}

// writeWhatFits leaves out a document that the database refuses for its data, so that it does not hold up all later ones.
func (s *Sink) writeWhatFits(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) error {
	if _, err := tx.ExecContext(ctx, `SAVEPOINT part`); err != nil {
		return err
	}
	refusal := s.write(ctx, tx, changes, pass)
	if !isRefusedForItsData(refusal) || len(changes) == 1 && changes[0].Deleted {
		return refusal
	}
	if _, err := tx.ExecContext(ctx, `ROLLBACK TO SAVEPOINT part`); err != nil {
		return err
	}
	if half := len(changes) / 2; half > 0 {
		if err := s.writeWhatFits(ctx, tx, changes[:half], pass); err != nil {
			return err
		}
		return s.writeWhatFits(ctx, tx, changes[half:], pass)
	}
	s.cfg.Log.Error("the database refuses a document, so the table has no row for it until it changes", "key", changes[0].Key, "error", refusal)
	return s.write(ctx, tx, []api.Change{{Key: changes[0].Key, Deleted: true}}, pass) // an older row would pass for the present one
}

func (s *Sink) write(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) error {
	// A page names each key once, so all its documents can go in one statement, and all its deletes in another.
	var upserts, deletes []string
	var upsertArgs, deleteArgs []any
	for _, change := range changes {
		if change.Deleted {
			deleteArgs = append(deleteArgs, s.storableKey(change.Key))
			deletes = append(deletes, fmt.Sprintf("$%d", len(deleteArgs)))
		} else {
			upsertArgs = append(upsertArgs, s.storableKey(change.Key), s.storableDoc(change.Doc))
			upserts = append(upserts, fmt.Sprintf("($%d, $%d, %d)", len(upsertArgs)-1, len(upsertArgs), pass))
		}
	}
	if len(upserts) > 0 {
		statement := `INSERT INTO ` + s.table() + ` (key, doc, pass) VALUES ` + strings.Join(upserts, ", ") +
			` ON CONFLICT (key) DO UPDATE SET doc = excluded.doc, pass = excluded.pass`
		if _, err := tx.ExecContext(ctx, statement, upsertArgs...); err != nil {
			return err
		}
	}
	if len(deletes) == 0 {
		return nil
	}
	_, err := tx.ExecContext(ctx, `DELETE FROM `+s.table()+` WHERE key IN (`+strings.Join(deletes, ", ")+`)`, deleteArgs...)
	return err
}
