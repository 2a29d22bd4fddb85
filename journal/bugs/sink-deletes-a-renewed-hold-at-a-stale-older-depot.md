# The new sink deletes the row of a renewed hold on a stale node's word, if that node still runs the release before

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: SK2; docs/formats/rules-tools.md#the-sink, "while the node is stale, only a delete with no condition removes a row".

Expected: the row keeps its note. Got: the sink logs that deletes wait, deletes the row, and later puts it back without the note.

With --control the depots run the new program.

## The cause

since 00f01e90, apply (internal/cli/sink/sql.go) holds back only what is marked may_return, which an older node never says.

## The fix

The mark now vouches for a delete (`for_good`), so a node that says nothing is doubted. At an older node every delete [waits](sink-deletes-a-renewed-holds-row-in-a-short-outage.md).

## The test

`TestARowOutlastsADeleteThatMayBeUndone`, in `internal/cli/sink`.
`lab/bugs/testdata/sink-deletes-a-renewed-hold-at-a-stale-older-depot` stages it on real nodes.
