package sink

import (
	"context"
	"database/sql"

	"github.com/tidewater-freight/tideline/api"
)

// A pass marks each row that it meets by updating it. A trigger may skip that update in silence, so the keys of
// such rows are kept in tideline_waiting until the sweep, under a name that no table can have.

func (s *Sink) unmarkedName() string { return s.cfg.Table + " (met)" }

// noteUnmarked follows the writing of a page.
func (s *Sink) noteUnmarked(ctx context.Context, tx *sql.Tx, changes []api.Change, pass int64) error {
	docs, _ := docsAndDeletes(changes)
	if len(docs) == 0 {
		return nil
	}
	list, args := s.keyList(docs, pass, s.unmarkedName())
	return s.waitWithNoDoc(ctx, tx, ` FROM `+s.table()+` WHERE `+passOf+` < $1 AND key IN `+list, args...)
}

// sweep has the rows that a whole pass did not meet wait as deletes that are in doubt, since the node may have yet to hear of them.
func (s *Sink) sweep(ctx context.Context, tx *sql.Tx, pass int64) (err error) {
	// The old row of a document that waits may yet be updated, and keep the columns that others have added.
	unmet := ` FROM (SELECT key FROM ` + s.table() + ` WHERE ` + passOf + ` < $1
		EXCEPT SELECT key FROM tideline_waiting WHERE name IN ($2, $3) AND ` + passOf + ` = $1) AS unmet WHERE TRUE` // which SQLite needs before ON CONFLICT
	args := []any{pass, s.cfg.Table, s.unmarkedName()}
	_, err = tx.ExecContext(ctx, `INSERT INTO tideline_waiting SELECT CAST($4 AS TEXT), key, '', CAST($5 AS BIGINT)`+unmet+` ON CONFLICT DO NOTHING`,
		append(args, s.doubtedName(), int64(s.doubts.now()))...)
	if err == nil {
		err = s.waitWithNoDoc(ctx, tx, unmet, args...)
	}
	if err == nil {
		_, err = tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name = $1`, s.unmarkedName())
	}
	return err
}

// waitWithNoDoc lists the keys of some rows. The first two arguments are the pass, and the name to list them under.
func (s *Sink) waitWithNoDoc(ctx context.Context, tx *sql.Tx, rows string, args ...any) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO tideline_waiting SELECT CAST($2 AS TEXT), key, '', CAST($1 AS BIGINT)`+rows+
		` ON CONFLICT (name, key) DO UPDATE SET doc = '', pass = excluded.pass`, args...)
	return err
}
