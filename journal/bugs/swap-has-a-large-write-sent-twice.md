# A large write crosses a thin link two or three times, and later writes wait behind it for over 10 s

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A depot on a link of some hundred kbit/s that made a write of over 48 kB, above all just before an epoch was committed. Its writes reached the others late. Nothing was lost.

**Found by:** the check against the promises, as a breach of P22 in the scenario `thin` with seed 730139, at `7bc3ddb` and again at `6b3581b`.

## How it showed

On links of 256 kbit/s, a depot stored 200 kB, which needs 5 s. An epoch was committed a second later. The depot's small writes from just before and after the large one took up to 13 s to reach its peers.

## The cause

There were two.

The write was streamed to each neighbour, and they swapped while it was on its way. A node dropped any frame that had been sent on an epoch which it had left, and asked again. So 5 s of each link were wasted.
Meanwhile the next epoch was proposed with that write in its cut. The neighbours lacked it, and fetched the candidate, so the same bytes came a third time.

With that mended the same seed still broke P22, in one run of four. This part came with [the pacing of bursts](thin-uplink-sends-small-writes-to-every-neighbour.md). An uplink that had shown 32 KiB a second was given large writes to stream, but only four seconds of them at a time.
So two neighbours got the write, and the rest waited four seconds for a run. That run had the small writes that followed, too. Those who had just got the large write were handed the same run, and fetched 154 kB for the sake of one.

## The fix

The receiver keeps spans that its swap has overtaken, up to 1 MiB for each link, and applies them once their sender is on its epoch too. They are the very ones that it would have been sent again, so it is still true that no change passes between nodes on different epochs.

Until its uplink has shown itself wide, a depot streams a large write of its own only if all the copies can set out at once. Otherwise that write goes at once as a run by itself, which the neighbours share. The run's blocks are timed, so a wide uplink still gets to show itself.
If more large writes wait behind it, it is rationed like a burst. Nothing on the wire has changed.

On five real nodes with a large write every few seconds and an epoch every five, the slowest small write behind each of 42 large ones took 4 to 9 s. With the first part alone, 11 of 17 took 10 to 24 s.
The slowest are still those of a neighbour that an epoch overtakes while the write is on its way. It fetches that epoch, and so gets the write twice. It is marked stale meanwhile.

To ration every such run was tried. It sent just one copy, but took up to 14 s on those nodes, and a wide uplink never showed itself.

## What it cost

That memory, for as long as a neighbour is on an older epoch. A large write on an uplink of 256 kbit/s to 1.5 Mbit/s takes some round trips more, where all its copies would not have fitted in four seconds, and each block of it costs a ping.
In ten simulated loads on uplinks from 320 kbit/s to 15 Mbit/s, none was slower on the whole. Four large writes at 1 Mbit/s took 12 to 17 s, against 20 to 59.

## The test

`TestALargeWriteThatASwapOvertakesIsNotSentAgain` and `TestLargeWritesThatCannotBeStreamedToAllAtOnceAreShared`, in `internal/replica`, count the bytes.
