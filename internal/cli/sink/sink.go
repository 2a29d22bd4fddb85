// Package sink keeps a table in SQLite or PostgreSQL equal to the documents under a prefix.
//
// Each page of the node's change feed is applied in one transaction, together with
// the feed's cursor. So after a crash of the sink, the database or the node, the
// table and the cursor still belong together, and the sink carries on from there.
//
// When the node cannot serve the cursor, the sink reads everything again. It does not
// empty the table first, which would show readers a swarm with no data. Each row notes
// the pass that wrote it, and the rows of earlier passes are deleted when a pass is complete.
package sink

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/cli/ahead"
)

// retryAfter is the wait after the node or the database has failed.
const retryAfter = time.Second

// retryWaitingAfter is how often refused changes are tried on a quiet feed, since the database may have been put right.
const retryWaitingAfter = 5 * time.Second

// Config describes a sink.
type Config struct {
	Node   *client.Client
	Prefix string
	// Database is a postgres:// URL or libpq's keywords, or else the name of a SQLite file.
	Database string
	Table    string
	// Every is how long to wait before asking again, once the table is level.
	Every time.Duration
	Log   *slog.Logger
}

// Sink is for one goroutine.
type Sink struct {
	cfg      Config
	db       *sql.DB
	postgres bool
	files    map[string]os.FileInfo // SQLite's, by their names, once it is open
	target   string                 // the file that any link leads to, beside which the log lies
	at       position
	// midway says that the last page to be applied may have failed, or not have been the feed's last, so changes may be waiting.
	midway bool
	// stale is the mark on the last page. Such a node may lack a document, or its renewal, so its word counts only for a plain delete.
	stale  bool
	doubts doubts
	kept   keeping
	// countedAt is when the table was last found to have all its rows.
	countedAt time.Time
	// refusedAt is when the waiting changes were last refused. It is zero if none wait.
	refusedAt time.Time
	// attempts counts those of the present transaction. Each in fatal has ended an earlier try of it: see errRolledBack.
	attempts int
	fatal    map[int]error
}

// position is a table's row in tideline_sinks.
type position struct {
	cursor   string
	pass     int64
	complete bool // the pass has reached the end of the feed, and older rows are gone
}

// ErrMisuse marks a failure that trying again will not mend.
var ErrMisuse = errors.New("the sink is set up wrongly")

var tableName = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

// Open does not connect yet. The caller must close the sink.
func Open(cfg Config) (*Sink, error) {
	if !tableName.MatchString(cfg.Table) || slices.Contains([]string{"tideline_sinks", "tideline_waiting", "tideline_kept"}, cfg.Table) {
		return nil, fmt.Errorf("%w: a table's name is lower-case letters, digits and underscores, and not tideline_sinks, tideline_waiting or tideline_kept", ErrMisuse)
	}
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	db, postgres, err := connect(cfg.Database)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMisuse, err)
	}
	return &Sink{cfg: cfg, db: db, postgres: postgres, midway: true, doubts: doubts{opened: time.Now()}}, nil
}

// Close lets go of the database.
func (s *Sink) Close() error { return s.db.Close() }

// Run keeps the table level until ctx ends. It outlasts any outage of the node or the
// database, and gives up only on a mistake, such as a token that is refused.
func (s *Sink) Run(ctx context.Context) error {
	for {
		rest := s.cfg.Every
		err := s.readToEnd(ctx)
		code := api.CodeOf(err)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrMisuse), code != "" && code.Status() < 500:
			return err
		case err != nil:
			s.cfg.Log.Warn("the table is falling behind; trying again", "error", err)
			rest = retryAfter
		}
		select {
		case <-ctx.Done():
		case <-time.After(rest):
		}
	}
}

// CatchUp returns once the table equals the node's documents at some moment since it was called.
// So it waits for the deletes that were then in doubt, unless the node is stale.
func (s *Sink) CatchUp(ctx context.Context) error {
	err := s.readToEnd(ctx)
	level := s.doubts.now()
	waits := func() bool { return err == nil && !s.stale && s.doubts.oldest.Valid && s.doubts.oldest.V <= level }
	if waits() {
		s.cfg.Log.Info("waiting to see whether other depots undo some deletes", "for", doubtFor)
	}
	for waits() {
		select {
		case <-ctx.Done():
		case <-time.After(retryAfter):
		}
		err = s.readToEnd(ctx)
	}
	return err
}

// readToEnd applies pages until the feed has no more.
func (s *Sink) readToEnd(ctx context.Context) error {
	if err := s.followFile(ctx); err != nil {
		return fmt.Errorf("open the database: %w", err)
	}
	// The position is read afresh each time, since the database may have lost commits or been restored.
	if err := s.inTransaction(ctx, s.prepare); err != nil {
		return fmt.Errorf("prepare the table %s: %w", s.cfg.Table, err)
	}
	s.doubts.resumed = true
	for page, err := range ahead.Of(ctx, s.pagesFrom(s.at.cursor)) {
		s.doubts.asked, s.kept.now = page.asked, page.Time
		if err := s.step(ctx, page.Changes, err); err != nil {
			return err
		}
	}
	return nil
}

// step applies one page, or the node's refusal of it.
func (s *Sink) step(ctx context.Context, page api.Changes, err error) error {
	next := position{cursor: page.Next, pass: s.at.pass, complete: s.at.complete || !page.More}
	if api.CodeOf(err) == api.CodeCursorGone {
		s.cfg.Log.Warn("the node cannot serve the cursor, so all documents will be read again")
		next = position{pass: s.at.pass + 1}
		page.More = true
	} else if err != nil {
		return errors.Join(err, s.pause(ctx, err))
	} else if page.Stale != s.stale {
		if s.stale, s.midway = page.Stale, true; s.stale {
			s.cfg.Log.Warn("the node is stale, so deletes wait in tideline_waiting until it is current")
		}
	}
	due := s.midway || !s.stale && s.doubts.anyOver() || !s.refusedAt.IsZero() && time.Since(s.refusedAt) >= retryWaitingAfter
	due = due || time.Since(s.kept.agedAt) >= time.Hour
	if next == s.at && (page.More || !due) {
		return nil
	}
	s.midway = true // until the commit
	err = s.inTransaction(ctx, func(ctx context.Context, tx *sql.Tx) error { return s.apply(ctx, tx, page, next) })
	if err != nil {
		return fmt.Errorf("write to the table %s: %w", s.cfg.Table, err)
	}
	s.at, s.midway = next, page.More
	return nil
}

func (s *Sink) inTransaction(ctx context.Context, work func(context.Context, *sql.Tx) error) error {
	s.fatal = map[int]error{}
	for {
		tx, err := s.db.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		s.attempts = 0
		if s.postgres {
			err = letGoIfLost(ctx, tx)
		}
		if err == nil {
			err = work(ctx, tx)
		}
		if err == nil {
			return tx.Commit()
		}
		_ = tx.Rollback() // the first error is the one to report
		if !errors.Is(err, errRolledBack) {
			return err
		}
	}
}

// pause tries the waiting documents if the node cannot end its feed, as a leaf at sea may not for weeks. Deletes go on waiting.
func (s *Sink) pause(ctx context.Context, refusal error) error {
	if api.CodeOf(refusal) != api.CodeUnavailable || !s.midway && (s.refusedAt.IsZero() || time.Since(s.refusedAt) < retryWaitingAfter) {
		return nil
	}
	s.stale = true
	err := s.inTransaction(ctx, func(ctx context.Context, tx *sql.Tx) error { return s.apply(ctx, tx, api.Changes{}, s.at) })
	s.midway = err != nil
	return err
}
