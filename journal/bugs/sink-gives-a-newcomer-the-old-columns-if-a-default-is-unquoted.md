# The sink gives a new document the old one's columns, if a SQLite column's default is a bare word

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a column such as `note DEFAULT unpaid`, and a key that is used again while its delete waits. No release resets such columns.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The new row kept "paid".

## The cause

SQLite reads a name as text after `DEFAULT`, but as a column in the sink's `UPDATE`, which it then refused.

## The fix

The sink quotes such a default.

## The test

`TestEverySpellingOfADefaultIsGivenToANewcomer` in `internal/cli/sink`.
