package sink

import (
	"context"
	"database/sql"
	"errors"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite" // the driver "sqlite"

	"github.com/tidewater-freight/tideline/client"
)

var (
	// postgresAddress is either of libpq's forms: a URL, or keywords with values.
	postgresAddress = regexp.MustCompile(`^postgres(ql)?://|^[^;]*(^|\s)(host|hostaddr|port|dbname|user|service)\s*=`)
	// otherAddress is meant for some server, and may have a password in it. It must not become a file's name, or be printed.
	otherAddress = regexp.MustCompile(`(?i)^\s*([a-z][a-z0-9+.-]*:)+//[^/]|^\s*postgres[a-z]*:|:[^/]*@|\b(password|pwd|host|server|dbname)\s*=`)
)

// connect does not dial yet.
func connect(database string) (db *sql.DB, postgres bool, err error) {
	if postgresAddress.MatchString(database) {
		cfg, err := pgx.ParseConfig(database)
		if err != nil {
			return nil, true, withoutAddress(err)
		}
		// A named statement would outlive the sink on a pooler's connection, and clash with the next one's.
		cfg.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec
		cfg.DialFunc = client.NewDialer().DialContext
		return stdlib.OpenDB(*cfg), true, nil
	}
	if otherAddress.MatchString(database) {
		return nil, false, errors.New(`the database must be a SQLite file, a postgres:// URL, or keywords such as "host=office dbname=freight"`)
	}
	// The write-ahead log lets others read while the sink writes. The cache, of 32 MiB, holds all that a page changes.
	db, err = sql.Open("sqlite", database+"?_pragma=busy_timeout(10000)&_pragma=journal_mode(WAL)&_pragma=cache_size(-32768)&_txlock=immediate")
	return db, false, err
}

// followFile opens a SQLite database again if its file has been deleted or replaced.
func (s *Sink) followFile(ctx context.Context) error {
	if s.postgres {
		return nil
	}
	main := s.cfg.Database
	if s.files[main] != nil && !s.stillHas(main) {
		s.cfg.Log.Warn("the database's file has been deleted or replaced, so it will be opened again")
		db, _, err := connect(main)
		for _, name := range []string{s.target + "-wal", s.target + "-shm"} {
			if err == nil && !s.stillHas(s.target) && s.stillHas(name) { // SQLite would apply the old file's log to the new one
				err = os.Remove(name)
			}
		}
		if err != nil {
			return err
		}
		_ = s.db.Close() // nothing in that file matters now
		s.db, s.files, s.midway, s.doubts = db, nil, true, doubts{opened: time.Now()}
	}
	if s.files != nil {
		return nil
	}
	if _, err := s.db.ExecContext(ctx, `SELECT count(*) FROM sqlite_master`); err != nil { // which makes all three
		return err
	}
	if err := s.db.QueryRowContext(ctx, `SELECT file FROM pragma_database_list WHERE name = 'main'`).Scan(&s.target); err != nil {
		return err
	}
	s.files = map[string]os.FileInfo{}
	for _, name := range []string{main, s.target, s.target + "-wal", s.target + "-shm"} {
		s.files[name], _ = os.Stat(name) // a name such as :memory: has none
	}
	return nil
}

func (s *Sink) stillHas(name string) bool {
	now, err := os.Stat(name)
	return os.SameFile(s.files[name], now) || err != nil && !errors.Is(err, os.ErrNotExist)
}

// withoutAddress keeps the reason for which an address was refused, and none of its text, where the driver masks only some passwords.
func withoutAddress(err error) error {
	if bad, ok := errors.AsType[*pgconn.ParseConfigError](err); ok {
		bad.ConnString = "--database"
	}
	text := err.Error()
	if strings.Contains(text, "failed to parse as") { // the cause in brackets may quote a part
		text, _, _ = strings.Cut(text, " (")
	}
	return errors.New(text)
}
