# A founder that lagged behind busy members did not vote, so a sound swarm could not make its first epoch

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a swarm that had never compacted, and more writes than its founder could keep up with.

## How it showed
In a simulated history with no faults and slow disks, a request to compact failed with "no quorum of voters". The alarm asked for the founder, which was running, to be brought back.

## The cause
A restarted sole voter [takes in its neighbours' roster before it votes](founder-on-an-old-copy-forks-with-laggards.md). It did so by abstaining whenever it was behind, whatever it lacked.

## The fix
A depot lists itself on the roster. So once the founder has caught up since it met its latest neighbour, it abstains only while it lacks changes of a writer that its roster does not name.
A founder that has never caught up since that meeting still waits, or needs a vouch.

[A roll call](founder-votes-before-it-has-a-later-neighbours-roster.md) has since replaced this rule. It does not depend on how far behind the founder is.

## What it cost
Nothing.

## The test
`TestAFounderDoesNotAbstainForLaggingBehindItsMembers` in `internal/replica`.

A review saw the test fail without the fix. It found [a fork](founder-votes-before-it-has-a-later-neighbours-roster.md) nearby, which shows without this fix too.
