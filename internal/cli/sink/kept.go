package sink

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// No wait is long enough to prove that a document has gone, since a depot may be away for any time. So the owner's columns
// of a row that is not deleted for good are kept in tideline_kept, with its document's birth, and only that document gets them back.
// A row that an earlier release wrote has no birth. It goes to any document that was created before it was deleted.

// keepFor is as long as a depot lists a value that has lost.
const keepFor = 30 * 24 * time.Hour

// In tideline_kept, gone is in Unix milliseconds, and back says that the key's present document is the one to get the columns.
const makeKept = `CREATE TABLE tideline_kept (
		name TEXT NOT NULL, key TEXT NOT NULL, birth BIGINT NOT NULL, gone BIGINT NOT NULL, columns TEXT NOT NULL, back BOOLEAN NOT NULL,
		PRIMARY KEY (key, name, gone));
	CREATE INDEX tideline_kept_by_age ON tideline_kept (gone)`

// keeping is what the sink knows of tideline_kept.
type keeping struct {
	// columns are the owner's. Without any, nothing is kept.
	columns []column
	// usable is false if the sink's role may not make or use the table. A delete that needs it then waits.
	usable bool
	// now is the node's time on the last page. It is zero at a node of an older release, where nothing is kept.
	now time.Time
	// agedAt is when old columns were last forgotten, on the sink's steady clock.
	agedAt time.Time
}

func (s *Sink) prepareKept(ctx context.Context, tx *sql.Tx) error {
	found, err := s.hasColumn(ctx, tx, "tideline_kept", "")
	if err == nil && !found && !s.doubts.resumed {
		var refusal error
		refusal, err = s.attempt(ctx, tx, func() error { _, err := tx.ExecContext(ctx, makeKept); return err })
		found = refusal == nil
	}
	if err == nil && found && s.postgres {
		err = tx.QueryRowContext(ctx, `SELECT bool_and(has_table_privilege('tideline_kept', needed))
			FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) AS needed`).Scan(&found)
	}
	if s.kept.usable = found; err == nil {
		s.kept.columns, err = s.ownersColumns(ctx, tx)
	}
	return err
}

// forgetKept takes a condition, whose arguments follow the table's name.
func (s *Sink) forgetKept(ctx context.Context, tx *sql.Tx, where string, args ...any) (err error) {
	if s.kept.usable {
		_, err = tx.ExecContext(ctx, `DELETE FROM tideline_kept WHERE name = $1 AND `+where, append([]any{s.cfg.Table}, args...)...)
	}
	return err
}

// ageKept follows the feed's last page. Both clocks must agree that the time is up.
func (s *Sink) ageKept(ctx context.Context, tx *sql.Tx) error {
	if s.kept.agedAt = time.Now(); s.stale {
		return nil
	}
	now := min(time.Now().UnixMilli(), cmp.Or(s.kept.now, time.Now()).UnixMilli())
	return s.forgetKept(ctx, tx, `NOT back AND gone < $2`, now-keepFor.Milliseconds())
}

// keepColumns comes just before the rows are deleted.
func (s *Sink) keepColumns(ctx context.Context, tx *sql.Tx, deletes []api.Change) error {
	deletes, _ = partition(deletes, isForGood)
	if len(deletes) == 0 || len(s.kept.columns) == 0 || s.kept.now.IsZero() {
		return nil
	}
	list, args := s.keyList(deletes, s.cfg.Table, s.kept.now.UnixMilli())
	_, err := tx.ExecContext(ctx, `INSERT INTO tideline_kept SELECT CAST($1 AS TEXT), key, `+birthOf+`, CAST($2 AS BIGINT), `+s.packColumns()+
		`, FALSE FROM `+s.table()+` WHERE key IN `+list+` ON CONFLICT DO NOTHING`, args...)
	if err != nil && !s.kept.usable {
		return fmt.Errorf("run the sink once as a role that may create tideline_kept, and let this one read and write that: %w", err)
	}
	return err
}

func isForGood(change api.Change) bool { return change.ForGood }

// keptRow is a row of tideline_kept.
type keptRow struct {
	key, columns string
	birth, gone  int64
	back         bool
}

// keptOf gives the oldest first.
func (s *Sink) keptOf(ctx context.Context, tx *sql.Tx, changes []api.Change, where string) ([]keptRow, error) {
	if len(changes) == 0 || len(s.kept.columns) == 0 || !s.kept.usable {
		return nil, nil
	}
	list, args := s.keyList(changes, s.cfg.Table)
	return readAll(ctx, tx, func(k *keptRow) []any { return []any{&k.key, &k.columns, &k.birth, &k.gone, &k.back} },
		`SELECT key, columns, birth, gone, back FROM tideline_kept WHERE name = $1 AND key IN `+list+` AND (`+where+`) ORDER BY gone`, args...)
}

// matchKept notes which of a page's documents have come back. They may have to wait before they are written.
func (s *Sink) matchKept(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	if _, ended := partition(changes, isForGood); len(ended) > 0 {
		list, args := s.keyList(ended, s.cfg.Table)
		if err := s.forgetKept(ctx, tx, `key IN `+list, args[1:]...); err != nil {
			return err
		}
	}
	unmatched, births := map[string]api.Change{}, []string{"0"}
	for _, change := range changes {
		if birth(change) != 0 {
			unmatched[change.Key], births = change, append(births, fmt.Sprint(birth(change)))
		}
	}
	kept, err := s.keptOf(ctx, tx, changes, `back OR birth IN (`+strings.Join(births, ", ")+`)`)
	for _, k := range kept {
		doc, back := unmatched[k.key]
		if back = back && (k.birth == birth(doc) || k.birth == 0 && doc.Created.UnixMilli() <= k.gone); back {
			delete(unmatched, k.key)
		}
		if back != k.back && err == nil {
			_, err = tx.ExecContext(ctx, `UPDATE tideline_kept SET back = $1 WHERE name = $2 AND key = $3 AND gone = $4`, back, s.cfg.Table, k.key, k.gone)
		}
	}
	return err
}

// restoreRows writes those documents that have come back, and returns the rest.
func (s *Sink) restoreRows(ctx context.Context, tx *sql.Tx, docs []api.Change, pass int64) (rest []api.Change, _ error) {
	kept, err := s.keptOf(ctx, tx, docs, `back`)
	if err != nil {
		return nil, err
	}
	byKey := map[string]keptRow{}
	for _, k := range kept {
		byKey[k.key] = k
	}
	rest, back := partition(docs, func(doc api.Change) bool { return byKey[doc.Key].back })
	for _, doc := range back {
		k := byKey[doc.Key]
		homeless, err := s.writeWithColumns(ctx, tx, doc, pass, k.columns)
		if err == nil && len(homeless) == 0 {
			err = s.forgetKept(ctx, tx, `key = $2 AND birth = $3`, k.key, k.birth)
		} else if err == nil {
			s.cfg.Log.Warn("a document has come back, and some of its columns have been renamed or dropped; their values stay in tideline_kept", "key", k.key, "columns", homeless)
			_, err = tx.ExecContext(ctx, `UPDATE tideline_kept SET back = FALSE, birth = -1 WHERE name = $1 AND key = $2 AND birth = $3`, s.cfg.Table, k.key, k.birth)
		}
		if err != nil {
			return nil, err
		}
	}
	return rest, nil
}

// clearForNewcomers keeps and resets the columns of a row whose delete is still waiting when another document takes its key.
// To delete the row could cascade, and the old document may yet be back. If the database refuses, the columns stay.
func (s *Sink) clearForNewcomers(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	docs, _ := partition(changes, func(change api.Change) bool { return birth(change) == 0 })
	if len(docs) == 0 || len(s.kept.columns) == 0 {
		return nil
	}
	list, args := s.keyList(docs, s.cfg.Table, s.doubtedName())
	deletes, err := readChanges(ctx, tx, `SELECT DISTINCT key, doc, 0 FROM tideline_waiting WHERE name IN ($1, $2) AND doc = '' AND key IN `+list, args...)
	if err != nil || len(deletes) == 0 {
		return err
	}
	list, args = s.keyList(deletes)
	rows, err := readChanges(ctx, tx, `SELECT key, '', `+birthOf+` FROM `+s.table()+` WHERE pass < 0 AND key IN `+list, args...)
	if err != nil {
		return err
	}
	births := map[string]int64{}
	for _, doc := range docs {
		births[doc.Key] = birth(doc)
	}
	rows, _ = partition(rows, func(row api.Change) bool { return birth(row) == births[row.Key] })
	_, err = s.doWhatFits(ctx, tx, rows, func(some []api.Change) error {
		if err := s.keepColumns(ctx, tx, some); err != nil {
			return err
		}
		return s.resetColumns(ctx, tx, some)
	})
	return err
}
