package sink

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
)

var errWouldCascade = errors.New("ON DELETE CASCADE could take the row of another document with it")

// A cascade is a foreign key by which a delete in the sink's table could reach a row that some sink keeps.
type cascade struct {
	table, columns string // that refer
	targets        string // the columns that they refer to
	own, hides     bool   // of the table that refers
}

// findCascades knows a sink's table by its columns, since each schema has its own list of sinks.
const findCascades = `WITH RECURSIVE cascades AS (SELECT * FROM pg_constraint WHERE confdeltype = 'c'),
	guarded (id) AS (
		SELECT attrelid FROM pg_attribute WHERE attname IN ('key', 'doc', 'pass') GROUP BY attrelid HAVING count(*) = 3
		UNION SELECT confrelid FROM cascades JOIN guarded ON conrelid = id)
	SELECT conrelid::regclass::text,
		(SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(conkey, attnum))
			FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)),
		(SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(confkey, attnum))
			FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey)),
		conrelid = confrelid, row_security_active(conrelid)
	FROM cascades WHERE confrelid = to_regclass(quote_ident($1)) AND conrelid IN (SELECT id FROM guarded)`

// checkCascades refuses a delete as a foreign key without ON DELETE CASCADE would, if it could reach a sink's row.
// If the database will not answer the question, that is a refusal too.
func (s *Sink) checkCascades(ctx context.Context, tx *sql.Tx, doomed string, args []any) error {
	all, err := readAll(ctx, tx, func(c *cascade) []any { return []any{&c.table, &c.columns, &c.targets, &c.own, &c.hides} }, findCascades, s.cfg.Table)
	if err != nil || len(all) == 0 {
		return err
	}
	// The lock keeps another sink from referring to these rows between the check and the delete.
	if _, err := tx.ExecContext(ctx, `SELECT 1`+doomed+` FOR UPDATE`, args...); err != nil {
		return err
	}
	for _, c := range all {
		if c.hides { // a cascade takes no notice of it
			return fmt.Errorf("%w: row security may hide rows of %s from the sink", errWouldCascade, c.table)
		}
		ask := `SELECT count(*) FROM ` + c.table + ` WHERE (` + c.columns + `) IN (SELECT ` + c.targets + doomed + `)`
		if c.own {
			ask += ` AND key NOT IN (SELECT key` + doomed + `)`
		}
		var referrers int
		if err := tx.QueryRowContext(ctx, ask, args...).Scan(&referrers); err != nil {
			return err
		}
		if referrers > 0 {
			return fmt.Errorf("%w: a row of %s refers to it", errWouldCascade, c.table)
		}
	}
	return nil
}
