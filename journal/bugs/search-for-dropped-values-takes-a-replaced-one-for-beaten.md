# A depot's search for its dropped values takes one that was overwritten for beaten, and its list is then refused

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot that stayed through a homecoming, if the epoch before it had a write that replaced one of that depot's values, and lacked the value itself. The document must have had a conflict already. Nothing is lost.

**Found by:** a model reading the logs of `scatter` on 600 nodes. The kind and rank are model-labelled.

## How it showed

13 of 400 stayers found one or two values more than the fold had dropped, and so [waited for custodians](list-of-a-depot-whose-tally-differs-is-refused-for-minutes.md). That this was their cause is an inference: see [journal 1110](../1110-why-14-lists-were-refused.md).

## The cause

The fold leaves a tombstone that names the value which is still to come. The search reads only those documents of the parent that mention its depot. It looked for names in a record, but in a cell only for writers, and that tombstone has none.

## The fix

`Finder` looks for names in the cells too. It had read them already.

## The test

`TestASearchPassesOverAValueThatAWriteInTheParentHasReplaced` in `internal/storage/store`.
