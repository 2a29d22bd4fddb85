# A stale node's sink deletes a row, and so the user's own columns, for a conditional batch that then loses

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: SK2; docs/formats/rules-tools.md#the-sink, "A stale node may lack ... the rival of a claim", so such deletes wait.

A depot that is cut off, and says stale, moves a booking: one batch deletes the old slot, and puts the new one with if_absent.
Another depot had taken the new slot, so the whole batch falls, and the old booking stands.
Expected: its row keeps its note. Got: the row is deleted, and comes back without it.

## The cause

f8b85ea3, State.MayReturn (internal/crdt/merge_state.go), vouches for any End that has no condition of its own (isPlainDelete),
though it falls with a claim elsewhere in its batch. With --control the delete has if_match "*" too.

## The fix

The exception is gone. The merge already says whether only transactions that may fall have ended a document, and the feed goes by that alone.

## The test

`TestSinkKeepsTheRowOfADeleteWhoseBatchMayFall`, in `e2e`.
`lab/bugs/testdata/sink-deletes-a-row-for-a-move-that-loses` stages it on real nodes.
