# Depots whose only way to the majority is a neighbour that has fallen far behind still say that they are fresh

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Only if a depot reaches the majority solely through neighbours that are catching up on a large backlog, and was never cut off for long enough to notice.

## How it showed
Three depots in a chain were cut off for two seconds, while the majority took 5,000 writes. The first of the chain said `rejoining` until it had them. The other two lacked them for over a minute, and said `"stale": false` throughout.

## The cause
A proof lasts for as long as the lease does, and heartbeats pass a neighbour that changes have yet to reach. Those behind it are level with it, and know of no gap.

## The fix
We tried treating a node that lags by 15 s like [one that cannot store changes](bug-depots-behind-a-stuck-hub-say-fresh.md), so that no lease passes through it. Then one large write on a thin uplink cuts sound depots off, and `TestALargeWriteLeavesOverAThinUplink` fails. In a mass return nearly every node lags.
Left to try: a second lease, used only for the stale mark, that a lagging node signs but does not pass on.

## What it cost
Nothing.

## The test
`lab/bugs/testdata/depots-behind-a-lagging-neighbour-say-fresh`, which is expected to fail.
