# A founder on an old copy could fork the swarm in the moment after it met a second laggard

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Only if a founder is put back on a copy from before the first compaction, catches up with one depot that missed that compaction, and then meets another that also missed it but knows of more members, while all who have the later epoch are out of touch.

## How it showed
Of five depots, b and c missed epoch 2, and only c knew of d and e. The founder was put back on its copy, caught up with b, and rightly waited for c.
Then c came into reach, with a backlog and over a thin link. Asked to compact, the founder committed a second epoch 2 before c's roster had arrived. With no backlog and a fast link it did not.

## The cause
A restarted sole voter [should know of all the members that its neighbours do before it votes](founder-on-an-old-copy-forks-with-laggards.md). It guessed that from the relay's `CaughtUp`, which by design stays true through a new link,
and it counted a member as heard from gossip, which says nothing of whom that member knows. So c counted at once, while d and e were still unknown.

## The fix
The voter no longer guesses. It calls the roll: it asks each depot that it knows of, over any number of hops, for the newest epoch that this one has heard of and for the depots that it knows. It asks those too, and votes once all have answered.
An answer is made after the voter's start, so no age in gossip matters. It does not wait behind changes, so [a founder that lags](lagging-founder-never-votes.md) votes as well, and that special case is gone.

Two smaller trials, which doubted the relay at each new link, passed the reproduction. They would not have covered a member that is heard only through another.

A review saw the test fail without the roll. A depot of which nobody in reach has heard escapes the roll, so [a copy or an empty disk also waits for a vouch](sole-voter-on-an-old-copy-still-forks.md).

## What it cost
One request to each member, at each start of a sole voter. One that is no neighbour takes a search of the swarm, and its answer lists the members' names: some 3 MB in all at the founder of 600 depots, by reckoning. In one simulated founding of 600, the first compaction was done after 4.5 s against 4.2. Requests between depots have one more byte.

## The test
`TestAFounderOnAnOldCopyWaitsForThoseWhomALaterLaggardKnows` in `internal/replica`, with c as a neighbour and with c behind b.
