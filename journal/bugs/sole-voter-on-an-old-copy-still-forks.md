# A sole voter that is put back to before the others joined can still fork the swarm

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Only if a swarm's only voter is put back to before some depots joined, and compacts while nobody that it reaches has heard of those. A copy of its folder is safe, but a snapshot of its whole disk is not. Both sides then raise an alarm, and one command carries the writes over.

## How it showed
The founder of three was put back on a copy made just after `init`. With no `--peer`, and again with an empty disk for its only neighbour, it committed a second epoch 2. A sole voter did the same among `--no-vote` depots that were as far behind.
What the founder then accepted never reached the swarm.

## The cause
No quorum can guard a vote of one. The voter has to find out from its disk or from other depots that it has forgotten an epoch, and in these cases it looked at neither well enough, or neither could tell.

## The fix
What can be prevented now is:

- **Depots with no vote.** [The roll call](founder-votes-before-it-has-a-later-neighbours-roster.md) waits for every member, and for every depot that a member knows of. Those that a refounding gave up for dead are marked so, and are not waited for.
- **A copy of the folder,** by `cp`, `tar`, `rsync` or `tideline restore`. The file `origin` holds its own inode number and time of creation, which no copy can keep. A copy makes no epoch while it is its epoch's only voter, unless an operator vouches for it.
  That outlasts a restart. At first this held only for a copy that knew of no other depot, until a neighbour showed it forgotten writes. A review forked both the other kinds through a laggard that had not heard of a later joiner.
  It also found that [a copy written over the folder could pass](copy-written-over-its-folder-passes-for-the-original.md).
- **An empty disk** that finds itself the only voter of the epoch that it has fetched is held to the same rule. The review forked that through the same laggard.

- **A whole disk or machine.** This was long called a limit, by the argument below, which assumes that a rebooted depot must go ahead. It now waits for a vouch, unless a witness outside the disk shows a mere restart ([journal 381](../381-a-witness-outside-the-disk.md)).

## Why the rest was called a limit

1. A depot goes through `init`, and `serve` with no `--peer`. Its machine is restarted. Nobody has joined, so all its voters are in touch, and it must compact.
2. The same, but an image of its disk is taken while it is stopped. The depot is then joined by two others, and they make an epoch. The image is put back and started, out of their reach. It must not compact.

From that start on, every byte that the program reads, every setting and every frame is the same. So it does the same in both. That holds too of a voter and the depots that it reaches, if none of them has heard of one that joined later.

A second attempt to break this tried each of these:

| Idea | Why it fails |
|---|---|
| The time of day, or the machine's boot id | The first depot may be off for any time, and reboots too |
| A counter in a TPM, or a hypervisor's generation id | These are witnesses outside the disk, and do help where they exist. But a snapshot may take a virtual TPM with it, and a plain machine or a container has neither |
| The founder changes its disk before it lets anybody join | The image is from before that |
| A restarted sole voter waits to meet a node | A lone depot then never compacts after a power cut. We had tried it |
| Joiners make a new swarm, so that the image's epochs are another's | The number 2 still has two hashes under one name, and the writes are just as far apart |
| A sole voter makes only provisional epochs, and keeps its history | A lone depot's disk then grows without bound, and its claims are never final |
| The founder may not grow unless it has a `--peer` | The image's settings are from before it was given one |

So for that case:

- **Nothing is dropped.** Each side refuses the other's epochs, and keeps its data.
- **Both sides raise an alarm.** The side that was ahead used to take the other for a laggard, and said nothing. A node now tells its neighbours which epoch it has refused.
- **There is a way back:** [the runbook](../../docs/runbooks/fork.md) has one command, [`tideline carry-over`](../151-carrying-a-fork-over.md), which makes or lists every write of the forked side.

A second review ran a lone depot on a restored folder and on a copied one. Each had the alarm, and compacted after a vouch; one that had only been killed needed none.

## What it cost
After a sole voter restarts, compaction waits for every member to be heard once, even a ship with no vote, or for a vouch. A sole voter that is moved to another disk, restored or given an empty one needs one vouch before it compacts again, even with every member in touch, and has an alarm until then. That is a lone depot, a founder before the first compaction, or an office whose other depots have no vote.
So does one on a file system that does not keep its inode numbers, after each mount. One small file is written at each start, and the mesh's status has 33 bytes more.

## The test
`TestASoleVoterOnAnOldCopyWaitsForDepotsThatHaveNoVote`, `TestAFounderOnACopyThatKnowsNobodyMakesNoEpoch`, `TestACopyOfASoleVoterMakesNoEpochThoughAllThatItKnowsHaveAnswered` and `TestBothSidesOfAForkRaiseAnAlarm` in `internal/replica`; `TestAFolderShowsWhetherItIsACopy` in `internal/daemon/node`; and `TestRunbooks/fork.md` in `e2e`, which forks real nodes and brings the writes back.
The reproduction is now `TestASoleVoterThatIsPutBackMakesNoSecondSuccessor` in `internal/replica`, and starts the depot with no witness.
