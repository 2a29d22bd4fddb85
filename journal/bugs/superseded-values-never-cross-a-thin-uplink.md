# A depot's superseded values could fill a thin uplink for minutes, and not reach their keeper

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took an uplink of 256 kbit/s or less, and over about 100 kB of superseded values.

## How it showed

On real nodes with `--uplink 256kbit`, a returning depot sent 3 MB in 100 s before 200 kB of superseded values had a second copy. At 64 kbit/s they had none after three minutes, and nor had its writes.

## The cause

The values went in pieces of 128 KiB. A piece with no answer after 3 s is sent again by another route, so up to seven copies shared the uplink, and all ran out of their 20 s.

## The fix

Pieces begin at 4 KiB, and are sized for each depot to add about a second to a round trip. The asker says how much of the answer it wants at a time. The same trials now take under 20 s and 80 s.

## What it cost

A piece has one more field. The first page to each depot after a start takes about five more round trips. If an uplink grows thin all at once, one exchange fails before the pieces shrink.

## The test

`TestPiecesAreSizedToTheirLink` in `internal/daemon/superseded`.

## The review

Reading found no fault in repeated pieces. But the pieces [stayed small on a route that had grown longer](pieces-stay-small-on-a-longer-route.md).

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestALongListIsCopiedAtTheSpeedOfItsLink`.
