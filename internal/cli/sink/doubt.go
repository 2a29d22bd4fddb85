package sink

import (
	"context"
	"database/sql"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A delete that the node does not call for good may be undone by a renewal or a rival that it has yet to hear of, even
// if it calls itself current. So the delete waits until the node still says so doubtFor later. Its key is listed a second
// time in tideline_waiting meanwhile, under a name that no table can have, and with the moment in place of the pass.

// doubtFor outlasts the 28 s in which a node may overlook that it is cut off, and the 15 s by which a current one may lag.
const doubtFor = 45 * time.Second

// doubts counts its moments from the sink's start, on the steady clock.
type doubts struct {
	opened  time.Time
	resumed bool                    // those of an earlier run have been made to count from this one's start
	asked   time.Duration           // when the last page was asked for
	oldest  sql.Null[time.Duration] // when the oldest began
}

func (d *doubts) now() time.Duration { return time.Since(d.opened) }

func (d *doubts) anyOver() bool { return d.oldest.Valid && d.oldest.V <= d.asked-doubtFor }

func (s *Sink) doubtedName() string { return s.cfg.Table + " (in doubt)" }

func (s *Sink) resumeDoubts(ctx context.Context, tx *sql.Tx) (err error) {
	if !s.doubts.resumed {
		_, err = tx.ExecContext(ctx, `UPDATE tideline_waiting SET pass = 0 WHERE name = $1`, s.doubtedName())
	}
	return err
}

// beginDoubts returns those of the deletes that have a row to lose.
func (s *Sink) beginDoubts(ctx context.Context, tx *sql.Tx, deletes []api.Change) ([]api.Change, error) {
	if len(deletes) == 0 {
		return nil, nil
	}
	list, args := s.keyList(deletes, s.doubtedName(), int64(s.doubts.now()))
	return readChanges(ctx, tx, `INSERT INTO tideline_waiting SELECT CAST($1 AS TEXT), key, '', CAST($2 AS BIGINT) FROM `+s.table()+
		` WHERE key IN `+list+` RETURNING key, doc, 0`, args...)
}

// endDoubts follows the feed's last page.
func (s *Sink) endDoubts(ctx context.Context, tx *sql.Tx) error {
	if !s.stale {
		_, err := tx.ExecContext(ctx, `DELETE FROM tideline_waiting WHERE name = $1 AND pass <= $2`, s.doubtedName(), int64(s.doubts.asked-doubtFor))
		if err != nil {
			return err
		}
	}
	return tx.QueryRowContext(ctx, `SELECT min(pass) FROM tideline_waiting WHERE name = $1`, s.doubtedName()).Scan(&s.doubts.oldest)
}
