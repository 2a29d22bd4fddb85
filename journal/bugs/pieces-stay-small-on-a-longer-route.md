# Once the route to a depot had grown longer, superseded values went to it at 4 KiB a round trip until a restart

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Only builds that sized those pieces to the link, on routes that grew by over a second. No release did.

## How it showed

A depot was one satellite hop away, and then three. A page of 256 KiB and its answer needed 83 round trips while the pieces shrank, and every later one would have needed 128.

## The cause

The round trip was taken to be the quickest ever seen, so a longer route looked like a thin link.

## The fix

If even the smallest piece seems too slow, the next has 1 KiB, and its time is taken as the round trip.

## What it cost

On a link of under 4 kB/s, every other piece is such a short one. This was not tried on real nodes.

## The test

`TestPiecesGrowAgainOnALongerRoute` in `internal/daemon/superseded`.

A review read the fix and saw its test fail without it. It found nothing more, and tried no variants on real nodes.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestALongListIsCopiedAtTheSpeedOfItsLink`.
