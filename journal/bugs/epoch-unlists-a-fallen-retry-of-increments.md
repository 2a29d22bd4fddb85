# An epoch took a fallen retry of increments off the quarantine, and the retry was then nowhere

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a lost claim by an increment, which one depot retried while the claim's own depot released the key, and later discarded what was listed of that.

**Found by:** a tester of the merge, in a tale and then on real nodes.

## How it showed

The retry fell and was listed as `lost-claim {"n":1}`. After the next epoch it was not listed, and the increment was in no document.

## The cause

A fallen retry is listed if a discard may have taken its originals. A snapshot keeps every discard of increments for that. But this one's entry had shown none, since the release had taken them, so the fold dropped it. It kept the retry, which readers then saw no reason to list.

## The fix

A fold keeps a discard for as long as a retry's increments are listed because of it (`folder.strandsIncrements`). It asks that by the same rule as readers do.

## What it cost

One more entry in the snapshot, until that retry is settled.

## The test

`TestAnEpochUnlistsNoFallenRetryOfReleasedIncrements` in `internal/crdt`, and the tale `a-discard-of-released-increments-strands-their-retry`.
