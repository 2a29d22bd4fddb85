# In a SQL_ASCII database, one escaped letter stopped the sink for good

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a PostgreSQL database in `SQL_ASCII`, with an index on a field of the sink's table. No document was affected.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

A document with `"Troms\u00f8"` in any field failed its page at every try. No later document arrived, and a restart did not help.

## The cause

[The check of the encoding](sink-garbles-or-stops-in-a-database-that-is-not-utf8.md) allowed `SQL_ASCII`. There `->>` cannot read a document that has an escape above U+007F.

## The fix

The sink refuses such a database at the start, and says that it must be `UTF8`. To let the document wait would have left it out for good, and without an index it would have broken the office's queries.

## What it cost

A table in a `SQL_ASCII` database must move, even if all its text is ASCII.

## The test

`TestSinkRefusesADatabaseThatCannotHoldEveryKey` in `e2e`.
