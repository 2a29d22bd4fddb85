# The sink makes no swap of unique values, if PostgreSQL logs a failed statement's parameters

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A unique index on the sink's table, with `log_parameter_max_length_on_error` set; or a trigger that copies the field to a table with such an index.

**Found by:** a tester who attacked the fix for [changes that got past a trigger](two-refused-deletes-get-past-the-offices-trigger.md), on real nodes.

## How it showed

Two documents swapped a unique value, and their rows stayed out of date for good. The build before that fix made the swap.

## The cause

A change that a trigger has refused takes no part in a swap. Any error with a context was taken for a trigger's, and that setting gives every error one.

## The fix

A clash that an index or a constraint reports is never taken for a trigger's refusal. The triggers still judge each change on its real row, in the rehearsal.

## What it cost

Nothing.

## The test

`TestSinkSwapsWhateverContextTheDatabaseGivesAClash` in `e2e`, and `lab/bugs/testdata/sink-makes-no-swap-if-postgresql-logs-parameters` (at `ad775b05`).
