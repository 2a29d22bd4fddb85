package sink

import (
	"context"
	"database/sql"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
)

// attempt undoes work that the database refuses, and goes on with the transaction.
func (s *Sink) attempt(ctx context.Context, tx *sql.Tx, work func() error) (refusal, _ error) {
	s.attempts++
	number := s.attempts
	if refusal := s.fatal[number]; refusal != nil {
		return refusal, nil
	}
	if _, err := tx.ExecContext(ctx, `SAVEPOINT part`); err != nil {
		return nil, err
	}
	ending, refusal := `RELEASE SAVEPOINT part`, work()
	if isRefusal(refusal) {
		ending = `ROLLBACK TO SAVEPOINT part; ` + ending
	} else if refusal != nil {
		return nil, refusal
	}
	_, err := tx.ExecContext(ctx, ending)
	if !s.postgres && refusal != nil && isRefusal(err) { // the savepoint has gone
		maps.DeleteFunc(s.fatal, func(inner int, _ error) bool { return inner > number })
		s.fatal[number] = refusal
		return nil, errRolledBack
	}
	return refusal, err
}

// errRolledBack means that a refusal has ended the whole transaction, as RAISE(ROLLBACK) does in SQLite.
// The work is then done again, and that attempt is refused without being made. If the database has
// changed meanwhile it may be another, and then a change waits until the next try.
var errRolledBack = errors.New("the database rolled the transaction back")

// errUndo has attempt undo work that did not fail.
var errUndo = errors.New("it was only a rehearsal")

// raiseRoutine is where PostgreSQL says that an error came from, if it is a function's RAISE.
const raiseRoutine = "exec_stmt_raise"

// outages begin PostgreSQL's codes for a lost connection, a deadlock, a lack of memory or disk,
// a lock that is held, a timeout or shutdown, and a failed read or write.
var outages = []string{"08", "40", "53", "55P03", "57", "58"}

// isRefusal tells a change that must wait from a database that is out of order.
// A trigger or an expression may fail with any code, so in PostgreSQL it is the outages that are listed.
// What would fail for every row has been ruled out by checkTable.
func isRefusal(err error) bool {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		raised := failure.Routine == raiseRoutine
		return raised || !slices.ContainsFunc(outages, func(code string) bool { return strings.HasPrefix(failure.Code, code) })
	}
	if failure, ok := errors.AsType[*sqlite.Error](err); ok {
		const primaryCode = 0xff
		refusals := []int{sqlite3.SQLITE_CONSTRAINT, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_MISMATCH, sqlite3.SQLITE_TOOBIG}
		return slices.Contains(refusals, failure.Code()&primaryCode)
	}
	return errors.Is(err, errWouldCascade) || errors.Is(err, errUndo)
}

func isFromATrigger(refusal error) bool {
	if failure, ok := errors.AsType[*pgconn.PgError](refusal); ok {
		// An index's clash has a context too, if a trigger's statement met it or the database logs parameters.
		return failure.Where != "" && (clashOf(refusal) == "" || failure.Routine == raiseRoutine)
	}
	failure, ok := errors.AsType[*sqlite.Error](refusal)
	return ok && failure.Code() == sqlite3.SQLITE_CONSTRAINT_TRIGGER
}

// clashOf names the constraint and the value, if the refusal is of a kind that PostgreSQL can defer.
func clashOf(refusal error) string {
	const foreignKey, unique, exclusion = "23503", "23505", "23P01"
	failure, ok := errors.AsType[*pgconn.PgError](refusal)
	if !ok || !slices.Contains([]string{foreignKey, unique, exclusion}, failure.Code) {
		return ""
	}
	return failure.Message + failure.Detail
}

func isTooLong(refusal error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](refusal)
	return ok && failure.Code == "54000"
}
