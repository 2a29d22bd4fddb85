# A PostgreSQL trigger that refused one row stopped the sink for good

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a trigger on the sink's table that raises an exception.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

A trigger refused bookings without a crane. The page with one failed at every try, and no later document arrived.

## The cause

The sink tells a refusal from an outage by the error's class, and took PL/pgSQL's class for an outage.

## The fix

That class is a refusal, so the change waits in `tideline_waiting` and the sink goes on.

## What it cost

A trigger that fails for every row now makes every change wait, which is logged.

## The test

`TestATriggerThatRefusesARowDoesNotStopTheSink` in `e2e`.
