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
// The row of a live document is never deleted: it may have columns of the owner's, and other rows may go with it.

const makeWaiting = `CREATE TABLE IF NOT EXISTS tideline_waiting (
	name TEXT NOT NULL, key TEXT NOT NULL, doc TEXT NOT NULL, pass BIGINT NOT NULL, PRIMARY KEY (name, key))`

// isRefusal tells a change that must wait from a database that is out of order.
// SQLite has only its general code for an expression that fails, as in an index.
func isRefusal(err error) bool {
	const integrityViolation, raisedByATrigger, primaryCode = "23", "P0", 0xff
	if errors.Is(err, errWouldCascade) || isRefusedForItsData(err) {
		return true
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return strings.HasPrefix(refusal.Code, integrityViolation) || strings.HasPrefix(refusal.Code, raisedByATrigger)
	}
	refusal, ok := errors.AsType[*sqlite.Error](err)
	return ok && slices.Contains([]int{sqlite3.SQLITE_CONSTRAINT, sqlite3.SQLITE_ERROR}, refusal.Code()&primaryCode)
}

func (s *Sink) putAside(ctx context.Context, tx *sql.Tx, left []refused, pass int64) error {
	for _, change := range left {
		refusal, err := attempt(ctx, tx, func() error {
			_, err := tx.ExecContext(ctx, `INSERT INTO tideline_waiting VALUES ($1, $2, $3, $4)`, s.cfg.Table, change.Key, string(change.Doc), pass)
			return err
		})
		if err != nil {
			return err
		}
		if refusal != nil { // as for a key that is too long for an index
			s.cfg.Log.Error("the database refuses a change, and will not let it wait", "key", change.Key, "error", refusal)
		}
	}
	return nil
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

// writeWaiting tries the changes again for as long as any gets in, since one may make way for another.
func (s *Sink) writeWaiting(ctx context.Context, tx *sql.Tx, pass int64) error {
	waiting, err := s.takeWaiting(ctx, tx, pass)
	if err != nil {
		return err
	}
	for len(waiting) > 0 {
		left, err := s.writeWhatFits(ctx, tx, waiting, pass)
		if err != nil {
			return err
		}
		// A deferred constraint lets more rows be emptied, but does not say which of them it will refuse.
		made, err := s.writeTogether(ctx, tx, changesOf(left), pass, "DEFERRED")
		if err == nil && len(made) == 0 && s.postgres {
			made, err = s.writeTogether(ctx, tx, changesOf(left), pass, "IMMEDIATE")
		}
		if err != nil {
			return err
		}
		if len(made) == 0 && len(left) == len(waiting) {
			s.cfg.Log.Error("the database refuses some changes, so their rows are missing or out of date until they fit; see tideline_waiting",
				"changes", len(left), "first", left[0].Key, "error", left[0].why)
			return s.putAside(ctx, tx, left, pass)
		}
		waiting = without(changesOf(left), made)
		slices.Reverse(waiting) // a chain that runs against the order then needs one more round, and not one for each link
	}
	return nil
}

// maxTriesTogether bounds the work spent on a long chain behind a change that can never be made.
const maxTriesTogether = 8

// writeTogether is for documents that are in the way of each other's old rows, as when two have swapped values.
// It empties those rows in place and then writes them, all or none. If some are refused, it tries without them.
func (s *Sink) writeTogether(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64, checks string) (made []api.Change, _ error) {
	if spreads, err := s.updatesSpread(ctx, tx); err != nil || spreads {
		return nil, err
	}
	for try := 0; try < maxTriesTogether && len(changes) > 1; try++ {
		var left []refused
		refusal, err := attempt(ctx, tx, func() (err error) {
			if err := s.emptyRows(ctx, tx, changes, checks); err != nil {
				return err
			}
			if left, err = s.writeWhatFits(ctx, tx, changes, pass); err == nil && len(left) > 0 {
				return left[0].why
			}
			return err
		})
		if err != nil || refusal == nil {
			return changes, err
		}
		changes = without(changes, changesOf(left))
	}
	return nil, nil
}

// emptyRows leaves a row as it is if the database will not have it empty.
func (s *Sink) emptyRows(ctx context.Context, tx *sql.Tx, changes []api.Change, checks string) error {
	if err := s.setConstraints(ctx, tx, checks); err != nil {
		return err
	}
	_, err := doWhatFits(ctx, tx, changes, func(some []api.Change) error {
		list, args := keyList(some)
		_, err := tx.ExecContext(ctx, `UPDATE `+s.table()+` SET doc = '{}' WHERE key IN `+list, args...)
		return err
	})
	return err
}

// updatesSpread reports whether a foreign key could carry an emptied value to other people's rows.
// The first column is the key, which never changes. SQLite enforces no foreign keys on the sink's connection.
func (s *Sink) updatesSpread(ctx context.Context, tx *sql.Tx) (spreads bool, err error) {
	if s.postgres {
		const ask = `SELECT count(*) > 0 FROM pg_constraint
			WHERE confrelid = to_regclass(quote_ident($1)) AND confkey <> '{1}' AND confupdtype NOT IN ('a', 'r')`
		err = tx.QueryRowContext(ctx, ask, s.cfg.Table).Scan(&spreads)
	}
	return spreads, err
}

func changesOf(left []refused) (changes []api.Change) {
	for _, r := range left {
		changes = append(changes, r.Change)
	}
	return changes
}

func without(all, some []api.Change) []api.Change {
	keys := map[string]bool{}
	for _, change := range some {
		keys[change.Key] = true
	}
	return slices.DeleteFunc(all, func(change api.Change) bool { return keys[change.Key] })
}
