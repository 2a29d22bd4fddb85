# A depot that is restored twice after a homecoming lists overwritten values as superseded

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A depot must be restored from before a homecoming, and lose that disk too in the few seconds before it has settled what it listed in excess. Read its superseded values before you retry them by filter.

**Found by:** a model testing the fixes to lists on real nodes. The kind and rank are model-labelled.

## How it showed

The list had 50 values that had only been overwritten, 45 s after the second restore. A retry by filter wrote them back.

## The cause

There were two, which [the fix for one restore](depot-restored-after-its-word-on-a-homecoming-lists-overwritten-values.md) had left:

- Only the disk that made a search knew that it had listed too much. The next took that search for the original disk's, and spared its values.
- If the first restore died before its segment was copied, the next waited for that draft until it gave up, an hour later.

## The fix

A surplus belongs to the depot, and not to its disk. A search that lists too much says so in the swarm's document `surplus/NAME`, until that has been dealt with. A later disk doubts those searches with its own, and takes the surplus on if it has none.
It does not wait for a draft that every other holder has said it lacks.

A rewrite keeps one copy of a value. If its copies name different searches it now names none, or a later disk could settle a value that did lose.

To have a depot's word name the searches that it rests on, and doubt all others, was rejected. A name that went missing would then lose values, where now it only keeps too many.
So a disk that is lost in mid-search, after some of its values have been copied and before it has counted them all, still leaves those listed.

## What it cost

Two small writes for each search that lists too much, and one read of that document at a start. Neither depends on the number of writers.

## The test

`TestADepotThatIsRestoredTwiceUnlistsOverwrittenValues` in `internal/replica`, and `TestARewriteNeverLeavesAValueToOneOfTwoSearches` in `internal/protocol/aside`. It was not run again on real nodes, where the second restore does not always come in time.
