# A PostgreSQL trigger that refuses a row with an error code of its own stops the sink

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a trigger on the sink's table with `RAISE ... USING ERRCODE`, a row-level policy, or an index whose expression failed with an unusual code.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

With the codes 45000, U0001, 55000 and 42501, the page with the refused row failed at every try.

## The cause

`isRefusal` knew a refusal by a list of error classes, and a trigger may raise any.

## The fix

The list is now of outages, such as a deadlock, a timeout or a full disk. Any other error is a refusal, and so is whatever a trigger raises. Three things keep that safe:

- Before each page the sink has the database plan its statement. A missing right or column fails there, and is reported as before.
- Waiting changes are tried every five seconds, even if no document changes. So a fault that was taken for a refusal holds them up no longer than it lasts.
- If a change cannot be put in `tideline_waiting`, the page fails. Before, a constraint or trigger on that table would have dropped the change. Only a key that is too long for an index is still passed over, with an error in the log.

## What it cost

One more statement for each page. While changes wait, they are tried and logged every five seconds. A trigger that fails for every row makes every change wait, and `--once` then logs that and succeeds.

## The test

`TestARefusalWithAnyCodeDoesNotStopTheSink`, `TestSinkTakesNoFaultOfTheDatabaseForARefusal` and `TestSinkTriesAWaitingChangeOnAQuietFeed` in `e2e`.
