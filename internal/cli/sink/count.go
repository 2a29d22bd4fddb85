package sink

import (
	"context"
	"database/sql"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The column tideline_sinks.held is the number of rows that the sink has left in its table. If the table has
// fewer, somebody else has deleted some, and the cursor no longer describes it. To look only for an empty
// table is not enough: a DELETE does not hold up the sink's inserts, so the table may never be seen empty.

const (
	// A table of up to smallTable rows is counted at every poll. A larger one rests
	// for restPerRow between counts, so that their cost does not grow with it.
	smallTable = 1000
	restPerRow = 50 * time.Microsecond
)

// isShort reports that rows have gone which the sink did not delete.
func (s *Sink) isShort(ctx context.Context, tx *sql.Tx) (bool, error) {
	var held, found int64
	var empty bool
	err := tx.QueryRowContext(ctx, `SELECT held, NOT EXISTS (SELECT 1 FROM `+s.table()+`) FROM tideline_sinks WHERE name = $1`, s.cfg.Table).Scan(&held, &empty)
	if err != nil || !empty && held > smallTable && time.Since(s.countedAt) < time.Duration(held)*restPerRow {
		return false, err
	}
	if found, err = s.count(ctx, tx, `TRUE`); err != nil {
		return false, err
	}
	if found == held {
		s.countedAt = time.Now()
	}
	return found < held, s.addHeld(ctx, tx, found-held)
}

func (s *Sink) count(ctx context.Context, tx *sql.Tx, where string, args ...any) (n int64, _ error) {
	err := tx.QueryRowContext(ctx, `SELECT count(*) FROM `+s.table()+` WHERE `+where, args...).Scan(&n)
	return n, err
}

func (s *Sink) addHeld(ctx context.Context, tx *sql.Tx, rows int64) (err error) {
	if rows != 0 {
		_, err = tx.ExecContext(ctx, `UPDATE tideline_sinks SET held = held + $1 WHERE name = $2`, rows, s.cfg.Table)
	}
	return err
}

// counted does some work, and adds to held what that does to a count.
func (s *Sink) counted(ctx context.Context, tx *sql.Tx, count func() (int64, error), work func() error) error {
	before, err := count()
	if err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	after, err := count()
	if err != nil {
		return err
	}
	return s.addHeld(ctx, tx, after-before)
}

// rowsOf counts the changes' keys that have rows.
func (s *Sink) rowsOf(ctx context.Context, tx *sql.Tx, changes []api.Change) func() (int64, error) {
	return func() (int64, error) { return s.countAmong(ctx, tx, changes, `TRUE`) }
}

func (s *Sink) countAmong(ctx context.Context, tx *sql.Tx, changes []api.Change, where string) (total int64, _ error) {
	for some := range slices.Chunk(changes, api.MaxPageLimit) {
		list, args := s.keyList(some)
		n, err := s.count(ctx, tx, where+` AND key IN `+list, args...)
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}
