# The sink deletes the rows of documents that exist, and so the user's own columns, on the word of a stale node

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault. Pointed at a cut-off depot, or when its own node is put back from a copy during an outage, the sink sweeps on pages marked stale: it deletes the rows of committed documents that nobody deleted, and they return without the user's own columns (15 of 20).

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: SK2, "The sink never deletes the row of a document that exists, so your columns keep their values"
[docs/changes.md#a-table-in-sql]. Both cases are provided for [docs/formats/rules-tools.md#the-sink; rules-swarm.md#an-empty-or-old-disk].

What a user does: keeps 20 bookings, all in a committed epoch, in a table with a column `note` of their own. Then either
1. the sink's node fails, and they point the sink at another depot, whose link has been down since the fifth booking; or
2. the node's folder is put back from a copy, made after the fifth booking, while its link is down. The sink just goes on running.
The link then comes back. Nobody ever deletes a booking.

Expected: all 20 notes are still there. Every page of the feed said `"stale": true`.
Got: the sink deletes 15 rows. They come back when the node has caught up, but their notes are gone for good.

With --control the link stays up, and in 2 the node is only restarted. Shown in 3 runs of 3, in both cases.

## The cause

internal/cli/sink/sink.go, step, takes a pass for complete at `more: false` and never looks at the page's `stale`.
So sweep (sql.go) deletes every row that this node has yet to hear of.

## The fix

The deletes that a stale page marks `may_return`, and the rows that a stale pass did not meet, wait in `tideline_waiting` as refused deletes do.
A later change of the key takes it off that list. The rest are deleted when the feed ends on a page that is not stale.

Holding back only the sweep was not enough: a cut-off depot also reports as deleted a document whose renewal it has missed.
The cost is that a sink at a cut-off depot keeps the rows of documents that have really expired, or were released with a condition, until the link returns. The first version held back every delete, which was [a bug of its own](sink-at-a-cut-off-depot-leaves-out-a-rebooking.md).

## The test

`TestSinkDeletesNoRowOnAStaleNodesWord`, in `e2e`, for both databases.
`lab/bugs/testdata/sink-deletes-live-rows-on-a-stale-answer` stages it on real nodes.
