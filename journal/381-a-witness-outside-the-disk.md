# A witness outside the disk

**Status:** in use.

**Summary:** a machine that is put back from a snapshot looks as if it had rebooted. So after any reboot a node now waits before it makes an epoch alone, grants, or makes others fresh. An empty file in `/dev/shm` shows a mere restart, which waits for nothing. `--never-put-back` turns the wait off.

## The problem

A machine that was put back [forked its swarm](bugs/sole-voter-on-an-old-copy-still-forks.md), [made a laggard say fresh](bugs/plain-copy-and-a-laggard-say-fresh.md), and [granted a key twice](bugs/put-back-home-grants-a-key-twice.md).
These were called limits, because no program can tell that from a power cut. But it may wait in both.

## Options

Only the last was built.

| Option | |
|---|---|
| Wait after every start | Tried earlier, for freshness: two survivors of three stay stale after any restart |
| Keep the boot's id in `origin` | Needs no file, and outlasts a new container. But it misses a disk or a volume that is put back under a machine that stays up |
| **A file in memory, named by the identity of `origin`** | That file is made anew at each start, each epoch, and every 10 s while changes come. So an older disk has no witness, with or without a reboot |

A folder with no witness is held to the rules for a copy, but keeps its permit. What ends each wait:

| The node | Waits until |
|---|---|
| Counts toward no majority's freshness | it has caught up with a depot that is fresh, or with every voter |
| Grants nothing | it is current |
| As the only voter, is stale, testifies to nobody and makes no epoch | it finds a later epoch with other voters |

A vouch ends all three, and works offline and at a leaf. A node writes no witness while it waits, so a restart ends nothing.
An older release kept no witness. Its folder passes if `origin` was written since the boot, so an upgrade is a mere restart. It passes only once, which another file in memory records.
At first it always did, and a model that read the change saw that a volume could then be put back to before its upgrade. One that is put back before the new program has ever run on it still passes.

## What failed

At first a sole voter to which a neighbour had shown its forgotten writes was stuck: it could not join without a majority, nor take a vouch while joining. Once its disk is known to be old, it now counts as a copy.

## What it cost

After a power cut, a lone depot is stale and makes no epoch, and a cut-off home grants nothing, until one command is run. After a general power cut all are stale until every voter is back, or a majority is vouched for. A new container counts as a reboot, unless it shares `/dev/shm`.
Each renewal of `origin` makes one empty file in memory and removes one, with no sync. Nothing is on the path of a write, so nothing was timed.

## What is left

A snapshot that includes the machine's memory restores the witness with it. A disk that is put back by under 10 s, under a machine that stays up, may keep its witness. And a home is told only of the grants that reached a depot now in touch.
`lab/sim` still plays its power cuts as with `--never-put-back`. `lab/zonesim` plays both.
