# At a depot that is cut off, a sink whose table has a unique index leaves out each booking that takes a cancelled one's berth, for the whole outage

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault.
Promise: SK1, and docs/formats/rules-tools.md#the-sink: a stale node's deletes wait "while other changes go on". The changelog says
that to skip the keys whose deletes wait gives the right rows.

The depot's own clerk cancels booking 1, and gives its berth to booking 2.
Expected, and so with f4a07a2b: the table has booking 2. Got: it has only the cancelled one, and by the changelog's recipe the
berth is free. `--once` exits 0.

## The cause

a2181265 holds back every delete on a stale page (internal/cli/sink/sql.go, apply), even one that a client made at that
very node, which no later news can undo. The row that stays keeps its unique value. With --control the link stays up.

## The fix

A stale page marks the deletes that other depots' news could undo, and only those wait. A rebooking still waits behind a release with a condition, as any change does that the table refuses.

## The test

`TestSinkDeletesNoRowOnAStaleNodesWord`, in `e2e`. `TestSinkKeepsATableEqualThroughCrashesAndARejoin`, which the first fix had changed, is as it was.
`lab/bugs/testdata/sink-at-a-cut-off-depot-leaves-out-a-rebooking` stages it on real nodes.
