# A founder on an old copy can fork the swarm in the moment after it meets a second laggard

**Status:** open

**Rank:** 1, lost data

**Exposed:** Only if a founder is put back on a copy from before the first compaction, catches up with one depot that missed that compaction, and then meets another that also missed it but knows of more members, while all who have the later epoch are out of touch.

## How it showed
Of five depots, b and c missed epoch 2, and only c knew of d and e. The founder was put back on its copy, caught up with b, and rightly waited for c.
Then c came into reach, with a backlog and over a thin link. Asked to compact, the founder committed a second epoch 2 before c's roster had arrived. With no backlog and a fast link it did not.

## The cause
A restarted sole voter [should take in its neighbours' roster before it votes](bug-founder-on-an-old-copy-forks-with-laggards.md). It goes by the relay's `CaughtUp`, which by design stays true through a new link. So c counts as heard at once, while the members that c knows of are still unknown.
It shows alike with and without [the change that lets a lagging founder vote](bug-lagging-founder-never-votes.md).

## The fix
None yet. Two trials each made the reproduction pass, but came too late to be run through the simulator:

- `meet` calls `relay.Doubt` on a restarted sole voter. The founder's other tests pass with it. It makes that node stale for a moment at each new link.
- `mayLackMembers` looks at the relay's offers even while the node is caught up. That leaves the moment before the new neighbour's clock has come.

Neither covers a member that is heard of only through another depot, ahead of its changes. That was not staged. A full fix would count a member as heard only once the founder holds what that member held.

## What it cost
Nothing.

## The test
`lab/bugs/testdata/founder-votes-before-it-has-a-later-neighbours-roster`, which is expected to fail.
