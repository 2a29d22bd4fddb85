# A compaction has a large write cross a thin link twice, and later writes wait behind it for over 10 s

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot on a link of some hundred kbit/s that made a large write a few seconds before an epoch was committed. Its writes reached the others late. Nothing was lost.

**Found by:** the check against the promises, as a breach of P22 in the scenario `thin` with seed 730139, at `7bc3ddb` and again at `6b3581b`.

## How it showed

On links of 256 kbit/s, a depot stored 200 kB, which needs 5 s. An epoch was committed a second later. The depot's small writes from just before and after the large one took up to 13 s to reach its peers.

## The cause

The write was streamed to each neighbour, and they swapped while it was on its way. A node dropped any frame that had been sent on an epoch which it had left, and asked again. So 5 s of each link were wasted.
Meanwhile the next epoch was proposed with that write in its cut. The neighbours lacked it, and fetched the candidate, so the same bytes came a third time. The pacing of sends had no part in it.

## The fix

The receiver keeps such spans, up to 1 MiB for each link, and applies them once their sender is on its epoch too. They are the very ones that it would have been sent again, so it is still true that no change passes between nodes on different epochs.
Nothing on the wire has changed. In the simulator, a write of 200 kB to four neighbours at 512 kbit/s takes 9.6 s with a compaction in its midst, as it does with none. It took 19 to 24.

## What it cost

That memory, for as long as a neighbour is on an older epoch.

## The test

`TestALargeWriteThatASwapOvertakesIsNotSentAgain`, in `internal/replica`, counts the bytes.
