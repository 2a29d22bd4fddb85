# Word of a higher epoch that nobody held was never forgotten, and kept the swarm from converging

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a depot that had forked, or was stolen, and was then wiped or removed.

## How it showed
After the forked disk was wiped, its replacement searched for the vanished epoch for ever. A sound depot never heard of the true next epoch, and each one that restarted caught the false word again.

## The cause
A node kept the highest epoch that it had ever heard of, and passed it on. That hid every true epoch below it.

## The fix
A node stops believing and passing on an epoch that it has refused. It also gives up one that no node in touch is on: after 15 s if every voter is in touch, and after ten minutes if a majority is.
It then takes the highest that its neighbours are on or speak of. It believes the word again if a node on that epoch turns up.

## What it cost
Nothing in a sound swarm. While a voter is away, false word still keeps a node stale for ten minutes.

## The test
`TestWordOfAnEpochThatNobodyHoldsIsGivenUp` in `internal/replica`. It forks a founder that has no peer, since no other does any more.

A review saw the test fail without the fix. It noted that word of a real epoch is given up too, after ten minutes in which a majority cannot supply it, and did not stage that.

`TestAStolenDepotsFalseWordDoesNotOutlastItsRemoval` in `internal/protocol/mesh` stages the stolen depot. It names the highest possible epoch, and says that the others are on it.
