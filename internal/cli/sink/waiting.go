package sink

import (
	"context"
	"database/sql"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The table's owner may add a constraint, such as a unique index. The documents may keep it at every moment
// and the table still break it on the way, when a value passes from one document to another. So a document that
// breaks one waits in tideline_waiting, and is tried again whenever the sink has reached the end of the feed.
// So does a delete that a foreign key forbids, or that is in doubt. Its doc is empty.
// The row of a live document is never deleted: it may have columns of the owner's, and other rows may go with it.
//
// No statement joins this table. It is mostly empty, so PostgreSQL would plan a nested loop. EXCEPT always sorts or hashes.

const makeWaiting = `CREATE TABLE IF NOT EXISTS tideline_waiting (
	name TEXT NOT NULL, key TEXT NOT NULL, doc TEXT NOT NULL, pass BIGINT NOT NULL, PRIMARY KEY (name, key))`

func (s *Sink) putAside(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) error {
	left, err := s.doWhatFits(ctx, tx, changes, func(some []api.Change) error {
		rows, args := s.rowList(some, "TEXT", pass, s.cfg.Table)
		_, err := tx.ExecContext(ctx, `INSERT INTO tideline_waiting SELECT CAST($1 AS TEXT), * FROM (VALUES `+rows+`) AS aside`, args...)
		return err
	})
	for _, r := range left {
		if !isTooLong(r.why) { // for the index of keys
			return r.why // to go on would lose the change
		}
		s.cfg.Log.Error("the database refuses a change, and will not let it wait", "key", r.Key, "error", r.why)
	}
	return err
}

// forgetWaiting is for keys that have changed again, or whose turn has come.
func (s *Sink) forgetWaiting(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	for some := range slices.Chunk(changes, api.MaxPageLimit) {
		list, args := s.keyList(some, s.cfg.Table, s.doubtedName())
		if _, err := tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name IN ($1, $2) AND key IN `+list, args...); err != nil {
			return err
		}
	}
	return nil
}

// takeWaiting empties the list, and returns what this pass has put there. Deletes stay while the node is stale, or they are in doubt.
func (s *Sink) takeWaiting(ctx context.Context, tx *sql.Tx, pass int64) ([]api.Change, error) {
	if err := s.endDoubts(ctx, tx); err != nil {
		return nil, err
	}
	if _, err := tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name = $1 AND `+passOf+` <> $2`, s.cfg.Table, pass); err != nil {
		return nil, err
	}
	due := `SELECT key, doc, ` + birthOf + ` FROM tideline_waiting WHERE name = $1`
	if s.stale {
		due += ` AND doc <> ''`
	}
	waiting, err := readChanges(ctx, tx, due+` EXCEPT SELECT key, doc, 0 FROM tideline_waiting WHERE name = $2 ORDER BY key`, s.cfg.Table, s.doubtedName())
	if err != nil {
		return nil, err
	}
	return waiting, s.forgetWaiting(ctx, tx, waiting)
}

// readChanges takes a statement that gives keys, documents and births of tideline_waiting.
func readChanges(ctx context.Context, tx *sql.Tx, query string, args ...any) (waiting []api.Change, _ error) {
	type row struct {
		key, doc string
		birth    int64
	}
	rows, err := readAll(ctx, tx, func(r *row) []any { return []any{&r.key, &r.doc, &r.birth} }, query, args...)
	for _, r := range rows {
		waiting = append(waiting, api.Change{Key: r.key, Doc: []byte(r.doc), Deleted: r.doc == "", Created: time.UnixMilli(r.birth)})
	}
	return waiting, err
}

// writeWaiting tries the changes again for as long as any gets in, since one may make way for another.
func (s *Sink) writeWaiting(ctx context.Context, tx *sql.Tx, pass int64) error {
	waiting, err := s.takeWaiting(ctx, tx, pass)
	if err != nil {
		return err
	}
	s.refusedAt = time.Time{}
	return s.counted(ctx, tx, s.rowsOf(ctx, tx, waiting), func() error { return s.tryInRounds(ctx, tx, waiting, pass) })
}

func (s *Sink) tryInRounds(ctx context.Context, tx *sql.Tx, waiting []api.Change, pass int64) error {
	for len(waiting) > 0 {
		left, err := s.writeWhatFits(ctx, tx, waiting, pass)
		if err != nil {
			return err
		}
		// A deferred constraint lets more rows be emptied, but does not say which of them it will refuse.
		made, err := s.writeTogether(ctx, tx, left, pass, "DEFERRED")
		if err == nil && len(made) == 0 && s.postgres {
			made, err = s.writeTogether(ctx, tx, left, pass, "IMMEDIATE")
		}
		if err == nil && len(made) == 0 && s.postgres {
			made, err = s.writeAsOne(ctx, tx, left, pass)
		}
		if err != nil {
			return err
		}
		if len(made) == 0 && len(left) == len(waiting) {
			s.cfg.Log.Error("the database refuses some changes, so their rows are missing or out of date until they fit; see tideline_waiting",
				"changes", len(left), "first", left[0].Key, "error", left[0].why)
			s.refusedAt = time.Now()
			return s.putAside(ctx, tx, changesOf(left), pass)
		}
		waiting = without(changesOf(left), made)
		slices.Reverse(waiting) // a chain that runs against the order then needs one more round, and not one for each link
	}
	return nil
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
