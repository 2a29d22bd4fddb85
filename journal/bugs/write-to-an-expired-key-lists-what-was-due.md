# A write to an expired key has the old document listed, if an earlier creation with longer to live has lost

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a plain creation with a long `ttl` that lost to a claim and was still listed, a later document of that key which expired, and then any write to the key. Nothing was lost.

**Found by:** a tester of the merge, on real nodes.

## How it showed

B's creation, for an hour, lost to A's claim. A deleted its document and put another for 3 s, which expired with nothing listed. When A wrote to the free key, that document was listed as `expired` at every depot, though it had raced nothing.

## The cause

A reader leaves a creation that has lost out of the document, so its deadline contests nothing. But once a write has left a clearing, a loser did contest. That is on purpose, for one that was part of the document when it was cleared and lost only later: a fold must not take that listing away.

## The fix

A clearing names the creations that its writer saw lost. Those contest nothing for as long as they stay lost, so the write leaves the list as its writer found it.

## What it cost

One more byte in a clearing, and about 10 for each writer that has such a loser.

## The test

`TestAWriteToAnExpiredKeyListsNothingOnAccountOfALoser` in `internal/crdt`.
