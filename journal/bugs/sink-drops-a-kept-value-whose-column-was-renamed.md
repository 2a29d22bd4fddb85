# The sink deletes the only copy of a kept value whose column was renamed

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a column that is renamed while a document is away.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The hold came back without its note, and `tideline_kept` was empty.

## The cause

`restoreRows` forgot the kept row although it had passed over a name that the table lacked.

## The fix

Such a row stays for its 30 days, and the log names it. The owner must copy the value: SQLite cannot tell a renamed column from one that was dropped and another that was added.

## The test

`TestColumnsGoOnlyToTheirOwnDocument`, in `internal/cli/sink`.
`lab/bugs/testdata/sink-drops-a-kept-value-whose-column-was-renamed` stages it on real nodes.
