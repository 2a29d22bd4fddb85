package sink

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/tidewater-freight/tideline/api"
)

// The table's owner may add a constraint, such as a unique index. The documents may keep it at every moment
// and the table still break it on the way, when a value passes from one document to another. So a document that
// breaks one waits in tideline_waiting, and is tried again whenever the sink has reached the end of the feed.
// So does a delete that a foreign key forbids. Its doc is empty.

const makeWaiting = `CREATE TABLE IF NOT EXISTS tideline_waiting (
	name TEXT NOT NULL, key TEXT NOT NULL, doc TEXT NOT NULL, pass BIGINT NOT NULL, PRIMARY KEY (name, key))`

func breaksAConstraint(err error) bool {
	const integrityViolation, primaryCode = "23", 0xff
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return strings.HasPrefix(refusal.Code, integrityViolation)
	}
	refusal, ok := errors.AsType[*sqlite.Error](err)
	return ok && refusal.Code()&primaryCode == sqlite3.SQLITE_CONSTRAINT
}

func (s *Sink) putAside(ctx context.Context, tx *sql.Tx, change api.Change, pass int64) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO tideline_waiting VALUES ($1, $2, $3, $4)`, s.cfg.Table, change.Key, string(change.Doc), pass)
	return err
}

// forgetWaiting is for keys that have changed again.
func (s *Sink) forgetWaiting(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	if len(changes) == 0 {
		return nil
	}
	list, args := keyList(changes, s.cfg.Table)
	_, err := tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name = $1 AND key IN `+list, args...)
	return err
}

// takeWaiting empties the list, and returns what this pass has put there.
func (s *Sink) takeWaiting(ctx context.Context, tx *sql.Tx, pass int64) (waiting []api.Change, _ error) {
	rows, err := tx.QueryContext(ctx, `SELECT key, doc FROM tideline_waiting WHERE name = $1 AND pass = $2 ORDER BY key`, s.cfg.Table, pass)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var key, doc string
		if err := rows.Scan(&key, &doc); err != nil {
			return nil, err
		}
		waiting = append(waiting, api.Change{Key: key, Doc: []byte(doc), Deleted: doc == ""})
	}
	if err := rows.Err(); err != nil {
		return nil, err
	}
	_, err = tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name = $1`, s.cfg.Table)
	return waiting, err
}

// writeWaiting tries the changes again, a few times, since one may make way for another. Documents may also be
// in the way of each other's old rows, as when two have swapped values. So before the last try they lose those.
func (s *Sink) writeWaiting(ctx context.Context, tx *sql.Tx, pass int64) error {
	const tries = 3
	for try := 1; try <= tries; try++ {
		waiting, err := s.takeWaiting(ctx, tx, pass)
		if err != nil || len(waiting) == 0 {
			return err
		}
		if try == tries {
			if err := s.clearOldRows(ctx, tx, waiting); err != nil {
				return err
			}
		}
		for some := range slices.Chunk(waiting, api.MaxPageLimit) {
			if err := s.writeWhatFits(ctx, tx, some, pass); err != nil {
				return err
			}
		}
	}
	var left int
	var first sql.NullString
	err := tx.QueryRowContext(ctx, `SELECT count(*), min(key) FROM tideline_waiting WHERE name = $1`, s.cfg.Table).Scan(&left, &first)
	if left > 0 {
		s.cfg.Log.Error("some changes break a constraint, so their rows are missing or out of date until they fit; see tideline_waiting", "changes", left, "first", first.String)
	}
	return err
}

// clearOldRows does nothing if a foreign key refers to the table, since it could take other people's rows with it.
// SQLite enforces no foreign keys on the sink's connection.
func (s *Sink) clearOldRows(ctx context.Context, tx *sql.Tx, waiting []api.Change) error {
	if s.postgres {
		var referrers int
		const count = `SELECT count(*) FROM pg_constraint WHERE confrelid = to_regclass(quote_ident($1))`
		if err := tx.QueryRowContext(ctx, count, s.cfg.Table).Scan(&referrers); err != nil || referrers > 0 {
			return err
		}
	}
	for some := range slices.Chunk(waiting, api.MaxPageLimit) {
		if err := s.deleteRows(ctx, tx, some); err != nil {
			return err
		}
	}
	return nil
}
