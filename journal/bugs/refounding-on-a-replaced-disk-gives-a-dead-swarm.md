# Refounding on a disk that had joined by a waiver gave a swarm that stayed offline

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a lost majority, and refounding on a survivor whose own disk had been replaced.

## How it showed
Both survivors stayed `offline`, and compacting got `no_quorum`.

## The cause
The founder was the only voter, and still waited for a majority of the others before it would count itself.

## The fix
Refounding ends a waiver, and the join of a restored disk. The founder is by definition level with its own swarm, and the followers bring whatever it lacks.

## What it cost
Nothing.

## The test
`TestASwarmRefoundedOnADiskThatNeverCaughtUpIsCurrent` in `internal/replica`.

A review found that the test passed without the fix, since a follower now ends the waiver too. It now also requires that the founder starts with none.
