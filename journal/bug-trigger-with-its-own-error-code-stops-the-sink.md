# A PostgreSQL trigger that refuses a row with an error code of its own stops the sink

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** It takes a trigger on the sink's table with `RAISE ... USING ERRCODE`. The sink reports the error, and goes no further until the trigger or the document is changed.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

With the codes 45000, U0001, 55000 and 42501, the page with the refused row failed at every try.

## The cause

`isRefusal` knows a refusal by a list of error classes, and a trigger may raise any.

## The fix

None has been tried. It could list the classes that mean an outage, and take all others for refusals.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/trigger-with-its-own-error-code-stops-the-sink`, which is expected to fail.
