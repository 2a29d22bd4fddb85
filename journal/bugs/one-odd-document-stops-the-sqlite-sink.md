# One odd document stopped the SQLite sink for good

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took an index on a sink's table whose expression can fail, such as one on a nested field. No document was affected.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

With an index on `doc ->> 'ship' ->> 'name'`, the document `{"ship":"unknown"}` failed its page at every try with "malformed JSON". No later document arrived, and a restart did not help.

## The cause

The sink took only a broken constraint for a refusal by SQLite. An expression that fails gives SQLite's general error code, which the sink took for an outage.

## The fix

A change that gets the general code waits in `tideline_waiting`, like any other that is refused. A busy, full or damaged database has codes of its own, and still fails the page.

## What it cost

SQLite gives the same code if the table has been altered so that no row can be written. Every change then waits, and the log says why, where the sink used to stand still.

## The test

`TestNoDocumentStopsTheSQLiteSink` in `e2e`.
