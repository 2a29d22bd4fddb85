# A sole voter counted its writes as shared once it had compacted, though no other depot had them

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Swarms with one voter, such as one that had just been founded or refounded, whose operator went by `tideline_changes_unshared`.

## How it showed

It came up while [the handover](current-depot-has-not-handed-over-its-writes.md) was mended. With the only other depot stopped, a write and a compaction left the count at 0.

## The cause

Whatever an epoch held was taken to be on a second disk. That needs a second voter.

## The fix

With one voter, a change in the epoch counts as shared only once a neighbour is on that epoch or has the change.

## What it cost

`status --wait` does not return at a sole voter while all the other depots are away, since its data is then on one disk. `--timeout` ends the wait.

## The test

`TestAnEpochThatOnlyItsSoleVoterHasIsNoCopy` in `internal/daemon/node`.
