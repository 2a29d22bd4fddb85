# A sole voter that is put back to before the others joined can still fork the swarm

**Status:** given up

**Rank:** 1, lost data

**Exposed:** Only if a swarm's only voter is put back to before some depots joined, and compacts while nobody that it reaches has heard of those. A copy of its folder is safe, but a snapshot of its whole disk is not. Both sides then raise an alarm, and a runbook carries the writes over.

## How it showed
The founder of three was put back on a copy made just after `init`. With no `--peer`, and again with an empty disk for its only neighbour, it committed a second epoch 2. A sole voter did the same among `--no-vote` depots that were as far behind.
What the founder then accepted never reached the swarm.

## The cause
No quorum can guard a vote of one. The voter has to find out from its disk or from other depots that it has forgotten an epoch, and in these cases it looked at neither well enough, or neither could tell.

## The fix
What can be prevented now is:

- **Depots with no vote.** [The roll call](bug-founder-votes-before-it-has-a-later-neighbours-roster.md) waits for every member, and for every depot that a member knows of. Those that a refounding gave up for dead are marked so, and are not waited for.
- **A copy of the folder,** by `cp`, `tar`, `rsync` or `tideline restore`. The file `origin` holds its own inode number and time of creation, which no copy can keep. A copy makes no epoch while it is its epoch's only voter, unless an operator vouches for it.
  That outlasts a restart. At first this held only for a copy that knew of no other depot, until a neighbour showed it forgotten writes. A review forked both the other kinds through a laggard that had not heard of a later joiner.
  It also found that [a copy written over the folder could pass](bug-copy-written-over-its-folder-passes-for-the-original.md).
- **An empty disk** that finds itself the only voter of the epoch that it has fetched is held to the same rule. The review forked that through the same laggard.

What is left cannot be. Take a new depot that has been through `init` and `serve`, and either is alone or is joined by empty disks. It must compact, since all its voters are in touch.
Now take an image of its disk from the same moment, put back after a swarm has grown and compacted, and cut off from all who know of that. Every byte that the program reads, every setting and every frame is the same, so it compacts too.
The time of day may differ, but a new depot may be started at any time. The same holds of a voter and the depots that it reaches, if none of them has heard of one that joined later.
Only a witness outside the disk could tell the two apart, and a depot that is alone has none. We tried making every restarted sole voter wait to meet a node: a plain `init` and `serve` then never compacts.
A reboot is no such witness: a lone depot must compact after a power cut.

So for that case:

- **Nothing is dropped.** Each side refuses the other's epochs, and keeps its data.
- **Both sides raise an alarm.** The side that was ahead used to take the other for a laggard, and said nothing. A node now tells its neighbours which epoch it has refused.
- **There is a way back:** [the runbook](../docs/runbooks/fork.md) carries the forked side's puts and deletes over, and sets aside whatever both sides have changed.

A second review ran a lone depot on a restored folder and on a copied one. Each had the alarm, and compacted after a vouch; one that had only been killed needed none.

## What it cost
After a sole voter restarts, compaction waits for every member to be heard once, even a ship with no vote, or for a vouch. A sole voter that is moved to another disk, restored or given an empty one needs one vouch before it compacts again, even with every member in touch, and has an alarm until then. That is a lone depot, a founder before the first compaction, or an office whose other depots have no vote.
So does one on a file system that does not keep its inode numbers, after each mount. One small file is written at each start, and the mesh's status has 33 bytes more.

## The test
`TestASoleVoterOnAnOldCopyWaitsForDepotsThatHaveNoVote`, `TestAFounderOnACopyThatKnowsNobodyMakesNoEpoch`, `TestACopyOfASoleVoterMakesNoEpochThoughAllThatItKnowsHaveAnswered` and `TestBothSidesOfAForkRaiseAnAlarm` in `internal/replica`; `TestAFolderShowsWhetherItIsACopy` in `internal/daemon/node`; and `TestRunbooks/fork.md` in `e2e`, which forks real nodes and brings the writes back.
The reproduction, `lab/bugs/testdata/sole-voter-on-an-old-copy-still-forks`, puts a whole disk back, and is expected to fail.
