# After damage to a few writes, a depot's later writes stay hidden for as long as any one depot is away

**Status:** open

**Rank:** 2, broken promise

**Exposed:** If damage destroys both copies of a write that no other depot has, the later writes of that depot show only once every depot has been in touch, or has been removed.

## How it showed
Five of 1,000 writes were destroyed while one depot was away. A minute later none of the 900 sound ones showed, and their depot refused scans. Clearing the alarm hid all of this.

## The cause
The hole before the sound writes may be filled only when every member has said that it lacks the lost ones.

## The fix
One part is fixed: clearing a loss no longer ends its alarm while sound writes wait behind it.

The wait remains. We considered recording, before anything is sent, how far a writer's changes may have left the depot. That does not help with the first writes of an outage, which are sent into links that are already dead, and it would fill holes sooner, which makes
[a restored backup](bug-restoring-a-lost-write-splits-the-replicas.md) split the replicas more often. What is left to try is the fix for that bug, after which nobody need wait for an answer at all.

## What it cost
Nothing.

## The test
`TestClearingALossDoesNotHideWritesThatWait`, in `internal/replica`, covers the part that is fixed. The reproduction is `lab/bugs/testdata/sound-writes-wait-for-every-depot/run`.
