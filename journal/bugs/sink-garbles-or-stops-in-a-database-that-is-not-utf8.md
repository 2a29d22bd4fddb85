# In a PostgreSQL database that was not in UTF-8, the sink garbled text or stopped for good

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a database with an encoding such as `LATIN1` or `EUC_JP`, and text that is not ASCII. No document was affected.

**Found by:** a tester of the clients, by reading. A developer then showed it on a real node.

## How it showed

In `EUC_JP`, the key `booking/€` made its page fail at every try. In `LATIN1` the sink took it without a word, and each byte stood for a character of its own.

## The cause

The sink sends UTF-8, and PostgreSQL read that in the database's encoding.

## The fix

Such a database cannot hold every document, so the sink refuses it at the start, and says that it must be `UTF8`. `SQL_ASCII` was allowed at first, [which was a mistake](sink-stops-at-an-escaped-letter-in-sql-ascii.md).

## What it cost

A table in such a database must move, even if all its text is ASCII.

## The test

`TestSinkRefusesADatabaseThatCannotHoldEveryKey` in `e2e`.
