# At sea, after one urgent write, a ship's sink no longer applies an ordinary batch that swaps two unique values, until the link is back

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to hung disks, ballots and erasure on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault; a leaf with --urgent that is cut off, and a table with a unique index.
Promise: CHANGELOG.md, of a feed that ends in 503: "Ask again with the same cursor, as the sink does: other changes still come".
Expected, and so on f4a07a2b: the rows have their new berths. Got: the old ones, for the whole voyage, while later changes are applied.

With --control there is no urgent write.

## The cause

new with 8d8522ac. Leaf.Changes (internal/daemon/urgent/feed.go) never says "more": false at sea, and Sink.apply
(internal/cli/sink/sql.go) calls writeWaiting only after such a page. So whatever is in tideline_waiting stays there.

## The fix

The sink also tries its waiting changes when the feed ends in 503 `unavailable`, as it would at a stale node. `--once` still fails then, since the table lacks the urgent write.

## The test

`TestRowsSwapThoughTheFeedCannotEnd`, in `internal/cli/sink`.
`lab/bugs/testdata/sink-at-sea-never-swaps-two-rows-after-an-urgent-write` stages it on real nodes.
