package sink

import (
	"context"
	"database/sql"
	"slices"

	"github.com/tidewater-freight/tideline/api"
)

// maxTriesTogether bounds the work spent on a long chain behind a change that can never be made.
const maxTriesTogether = 8

// writeTogether is for documents that are in the way of each other's old rows, as when two have swapped values.
// It empties those rows in place and then writes them, all or none. If some are refused, it tries without them.
//
// A trigger cannot judge a change by a row that has been emptied. So a change takes part only if the triggers accept it on
// the row as it is. A unique index may have refused it before they were asked, which is why it is rehearsed.
func (s *Sink) writeTogether(ctx context.Context, tx *sql.Tx, waiting []refused, pass int64, checks string) (made []api.Change, _ error) {
	spreads, triggers, err := s.onlookers(ctx, tx)
	if err != nil || spreads {
		return nil, err
	}
	changes := changesOf(slices.DeleteFunc(slices.Clone(waiting), func(r refused) bool { return isFromATrigger(r.why) }))
	if triggers && len(changes) > 1 {
		if changes, err = s.rehearse(ctx, tx, changes, nil, pass, checks); err != nil {
			return nil, err
		}
	}
	for try := 0; try < maxTriesTogether && len(changes) > 1; try++ {
		var left []refused
		refusal, err := s.attempt(ctx, tx, func() (err error) {
			if err := s.emptyRows(ctx, tx, changes, checks); err != nil {
				return err
			}
			if left, err = s.writeWhatFits(ctx, tx, changes, pass); err == nil && len(left) > 0 {
				return left[0].why
			} else if err != nil {
				return err
			}
			return s.checkFilled(ctx, tx, changes)
		})
		if err != nil || refusal == nil {
			return changes, err
		}
		changes = without(changes, changesOf(left))
	}
	return nil, nil
}

// checkFilled undoes a swap in which a trigger has skipped the write to an emptied row.
func (s *Sink) checkFilled(ctx context.Context, tx *sql.Tx, changes []api.Change) error {
	filled := slices.DeleteFunc(slices.Clone(changes), func(change api.Change) bool { return string(change.Doc) == "{}" })
	empty, err := s.countAmong(ctx, tx, filled, `CAST(doc AS TEXT) = '{}'`)
	if empty > 0 {
		return errUndo
	}
	return err
}

// maxTriesAsOne bounds the work spent on changes that can never be made.
const maxTriesAsOne = 64

// writeAsOne makes swaps under a deferrable constraint, with no row emptied. Halving may have parted them.
// If they are refused, it tries without those that were refused alone for the same value.
func (s *Sink) writeAsOne(ctx context.Context, tx *sql.Tx, waiting []refused, pass int64) (made []api.Change, _ error) {
	waiting = slices.DeleteFunc(slices.Clone(waiting), func(r refused) bool { return clashOf(r.why) == "" })
	waiting = waiting[:min(len(waiting), api.MaxPageLimit)]
	for try := 0; try < maxTriesAsOne && len(waiting) > 1; try++ {
		changes := changesOf(waiting)
		refusal, err := s.attempt(ctx, tx, func() error { return s.write(ctx, tx, changes, pass) })
		if err != nil || refusal == nil {
			return changes, err
		}
		waiting = slices.DeleteFunc(waiting, func(r refused) bool { return clashOf(r.why) == clashOf(refusal) })
		if len(waiting) == len(changes) {
			break
		}
	}
	return nil, nil
}

// emptyRows leaves a row as it is if the database will not have it empty.
func (s *Sink) emptyRows(ctx context.Context, tx *sql.Tx, changes []api.Change, checks string) error {
	if err := s.setConstraints(ctx, tx, checks); err != nil {
		return err
	}
	_, err := s.doWhatFits(ctx, tx, changes, func(some []api.Change) error {
		list, args := s.keyList(some)
		_, err := tx.ExecContext(ctx, `UPDATE `+s.table()+` SET doc = '{}' WHERE key IN `+list, args...)
		return err
	})
	return err
}

// rehearse returns those changes that the database takes, each on its own untouched row, while the rows of all the rest are empty.
// It leaves no trace. The caller has emptied all but the changes and the others.
func (s *Sink) rehearse(ctx context.Context, tx *sql.Tx, changes, others []api.Change, pass int64, checks string) (taken []api.Change, _ error) {
	_, err := s.attempt(ctx, tx, func() error {
		if err := s.emptyRows(ctx, tx, others, checks); err != nil {
			return err
		}
		if len(changes) <= 1 {
			if err := s.write(ctx, tx, changes, pass); err != nil {
				return err
			}
			taken = changes
			return errUndo
		}
		halves := [2][]api.Change{changes[:len(changes)/2], changes[len(changes)/2:]}
		for i, half := range halves {
			some, err := s.rehearse(ctx, tx, half, halves[1-i], pass, checks)
			if err != nil {
				return err
			}
			taken = append(taken, some...)
		}
		return errUndo
	})
	return taken, err
}

// onlookers says who would notice an emptied row: a foreign key that carries its values to other people's rows, or a trigger.
// The first column is the key, which never changes. SQLite enforces no foreign keys on the sink's connection.
func (s *Sink) onlookers(ctx context.Context, tx *sql.Tx) (spreads, triggers bool, err error) {
	ask := `SELECT FALSE, count(*) > 0 FROM sqlite_master WHERE type = 'trigger' AND lower(tbl_name) = $1`
	if s.postgres {
		ask = `SELECT EXISTS (SELECT FROM pg_constraint WHERE confrelid = id AND confkey <> '{1}' AND confupdtype NOT IN ('a', 'r')),
			EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND NOT tgisinternal) FROM to_regclass(quote_ident($1)) AS id`
	}
	err = tx.QueryRowContext(ctx, ask, s.cfg.Table).Scan(&spreads, &triggers)
	return spreads, triggers, err
}
