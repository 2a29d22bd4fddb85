# A trigger that refused a row with `RAISE(ROLLBACK)` stopped the SQLite sink for good

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took such a trigger on a sink's table in SQLite. The table then stayed out of date, and no document was affected.

**Found by:** a developer, by reading, and then on a real node.

## How it showed

The page with the refused row failed at every try, with "no such savepoint".

## The cause

The sink finds a refused change by trying parts of a page, each under a savepoint. This kind of refusal ends the whole transaction, savepoints and all.

## The fix

The sink notes which try ended the transaction, begins the page again, and takes that try as refused without making it. The page and its cursor still land in one transaction.

## What it cost

The page is begun again for each such refusal, so the work grows with the square of the changes that wait for that reason. `RAISE(ABORT)` has no such cost.

## The test

`TestATriggerThatRollsBackDoesNotStopTheSQLiteSink` in `e2e`.
