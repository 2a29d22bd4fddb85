# The sink gives a new document the old one's columns, if a SQLite default is a name such as `ungeprüft`

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes such a default, or one in backticks or double quotes, and a key that is used again while its delete waits.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The new row kept every column of the old one.

## The cause

[The first fix](sink-gives-a-newcomer-the-old-columns-if-a-default-is-unquoted.md) knew only two of SQLite's spellings of a name.

## The fix

It knows all four.

## The test

`TestEverySpellingOfADefaultIsGivenToANewcomer` in `internal/cli/sink`.
`lab/bugs/testdata/sink-still-keeps-the-old-columns-if-a-bare-default-is-not-ascii` stages it on real nodes.
