# The sink deletes the row, and so the user's own columns, of a hold that was renewed at a depot which is cut off

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an outage at the holder's depot that lasts for over 45 s past the old deadline.

**Found by:** a model mending [a bug of the same kind](sink-deletes-a-renewed-holds-row-in-a-short-outage.md). The kind and rank are model-labelled.

## How it showed

The holder's depot lost its link, and renewed the hold in time. When the link returned, the hold showed everywhere, and its row came back without its note.

## The cause

The sink's node is current all the while, so the sink's doubt (`internal/cli/sink/doubt.go`) ends after 45 s. But a renewal can bring the document back until an epoch has taken it.

## The fix

The sink [keeps the owner's columns](../500-a-row-that-comes-back.md) of a row that is not deleted for good, and gives them back when that document returns.
The row is still absent for as long as the document is, at the sink's node.

## The test

`TestSinkGivesADocumentThatComesBackItsColumns`, in `e2e`, for both databases.
`lab/bugs/testdata/sink-deletes-a-hold-that-a-cut-off-depot-renewed` stages it on real nodes.
