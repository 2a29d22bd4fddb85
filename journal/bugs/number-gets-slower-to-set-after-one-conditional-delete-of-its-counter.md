# After a counter's document is deleted once with If-Match, every later patch or put of that field costs more than the one before

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: only plain use at one node.
Promise: D20 and Z7.

Expected: each patch costs the same, as just before these commits. Got: about 4 ms of processor time more for each 1,000 patches.

Cause (by reading): replaceDeleted (internal/crdt/write_hidden.go) leaves a plain Reset in the old incarnation, which mayReturn then counts.
So every edit does it again, and adds a Taken with a tag of its own. Probably the cause of tally-that-is-put-and-drained-gets-much-slower-each-time too.

With --control the delete has no condition.

## The cause



## The fix

It is that of [the drained tally](tally-that-is-put-and-drained-gets-much-slower-each-time.md). After 1,800 patches one took 2.5 ms, against 2.4 on another key, on a busy machine.

## The test

`TestAPutDoesNotReplaceAHiddenCounterTwice` in `internal/crdt`. `lab/bugs/testdata/number-gets-slower-to-set-after-one-conditional-delete-of-its-counter` stages it on real nodes.
