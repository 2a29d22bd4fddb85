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

const makeWaiting = `CREATE TABLE IF NOT EXISTS tideline_waiting (
	name TEXT NOT NULL, key TEXT NOT NULL, doc TEXT NOT NULL, pass BIGINT NOT NULL, PRIMARY KEY (name, key))`

func (s *Sink) putAside(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) error {
	for _, change := range changes {
		refusal, err := s.attempt(ctx, tx, func() error {
			_, err := tx.ExecContext(ctx, `INSERT INTO tideline_waiting VALUES ($1, $2, $3, $4)`, s.cfg.Table, change.Key, string(change.Doc), pass)
			return err
		})
		if err != nil {
			return err
		}
		if isTooLong(refusal) { // for the index of keys
			s.cfg.Log.Error("the database refuses a change, and will not let it wait", "key", change.Key, "error", refusal)
		} else if refusal != nil {
			return refusal // to go on would lose the change
		}
	}
	return nil
}

// forgetWaiting is for keys that have changed again.
func (s *Sink) forgetWaiting(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	if len(changes) == 0 {
		return nil
	}
	list, args := keyList(changes, s.cfg.Table, s.doubtedName())
	_, err := tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name IN ($1, $2) AND key IN `+list, args...)
	return err
}

// takeWaiting empties the list, and returns what this pass has put there. Deletes stay while the node is stale, or they are in doubt.
func (s *Sink) takeWaiting(ctx context.Context, tx *sql.Tx, pass int64) ([]api.Change, error) {
	if err := s.endDoubts(ctx, tx); err != nil {
		return nil, err
	}
	due := ` FROM tideline_waiting WHERE name = $1 AND NOT EXISTS
		(SELECT 1 FROM tideline_waiting AS doubt WHERE doubt.name = $2 AND doubt.key = tideline_waiting.key)`
	if s.stale {
		due += ` AND doc <> ''`
	}
	waiting, err := readChanges(ctx, tx, `SELECT key, doc`+due+` AND pass = $3 ORDER BY key`, s.cfg.Table, s.doubtedName(), pass)
	if err != nil {
		return nil, err
	}
	_, err = tx.ExecContext(ctx, `DELETE`+due, s.cfg.Table, s.doubtedName())
	return waiting, err
}

// readChanges takes a statement that gives keys and documents of tideline_waiting.
func readChanges(ctx context.Context, tx *sql.Tx, query string, args ...any) (waiting []api.Change, _ error) {
	rows, err := tx.QueryContext(ctx, query, args...)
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
	return waiting, rows.Err()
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
