# The second check from outside

2027-01-05

**Status:** a record. [Entry 122](122-the-third-check.md) repeats the check on later code, and has the present verdicts.

**Summary:** after the redesign, a new recorder and checker were written from the project's brief and its public documents, before any of the code was read. They watched real nodes under load and faults,
on one machine and on five VMs with three million documents and real power cuts. They found two ways to lose an acknowledged value in silence, and several wrong answers. Those are fixed.
[Seven departures from the brief remained](#what-remains), and have since been fixed or narrowed.

## How it works

The [first check](../docs/check.md) gives each kind of edit its own keys. This one mixes them all on shared keys: puts, patches, removals, increments, deletes, conditions, batches, times to live, retries and discards.

- **Every value is unique,** so it can be traced. Each increment of a counter is a different power of four, so the total shows which increments counted, and whether any counted twice.
- **Each write has a read and the node's clock on either side of it.** These bound what it can have seen. A value may then vanish only if some write that may have seen it replaced it.
- **A key takes 3 to 19 operations,** over 50 ms or over the whole run. So a failure comes with a history that is short enough to read.
- Other clients write conditional batches, ask for copies, read with `Tideline-After`, compare queries with scans, follow the change feed and watches, count by the Redis protocol, and edit the imported documents in bulk.

The faults are kills, pauses, silent and one-way partitions, wiped disks, old copies of disks, damaged files, full disks, and clocks that are off by 45 s to 400 days.
Scripted stories cover what chance does not reach: tokens, removed depots, empty disks, refounding, limits, every file damaged in turn, and superseded values over twenty minutes.

To show that the checker can fail, 32 flaws were planted in a real record, one at a time. It caught all 32. A first attempt caught 31, as its record had no partition long enough to test staleness.

The checker is not kept in the repository. Each fix has a regression test that is.

## What it found

| Finding | Found by | Fix |
|---|---|---|
| **A power cut soon after a start emptied the list of superseded values, and ended every cursor of the change feed.** goleveldb 1.0.0 does not sync a new manifest. 27 values were lost in one run | real power cuts; kills had never shown it | `1c03399` |
| **A write vanished, unlisted, under a deadline that it had never seen.** One depot wrote `ttl=1s`. Another, cut off, created the same key later with `ttl=never` | shared keys | `7cbcf6b` |
| A put that left a field unchanged wrote it again, if a provisional claim had set it. A removed value came back | shared keys | `7cbcf6b` |
| A conditional renewal ousted a rival who had claimed the expired key | a story | `7cbcf6b` |
| A depot whose clock was an hour slow acknowledged documents that had expired already | a story | `2b774bf` |
| One flipped bit at the end of the superseded list emptied it, with no alarm. Damage to the indexes raised none either | damaging every file | `5b1f8f7` |
| A depot on a new disk listed no superseded values for its first minute | a story | `5b1f8f7` |
| Damage to LevelDB's list of files cost all superseded values, though their own bytes were sound | damaging every file | `74e4b3b` |
| An increment took a superseded value off its depot's list | shared keys | `4669c87` |
| A put that left an object unchanged dropped a conflict on it, if two depots had created the document | shared keys | `242599a` |
| After a clock was put back, a query by an index missed documents that a scan showed | a full-size run | `d18385f` |
| `tideline-lab check orphans` still required a timer that had been deleted, and no test ran it | running it | `a888be2` |

## Every run

A run on one machine had 3 to 7 nodes, 20,000 documents and 60 to 120 s of load. A run on the VMs had five two-core nodes, 3 million documents (4.2 GB of JSON) and 4 to 8 minutes of load. No seed was run twice.

| When | Runs | Failed some check | Why |
|---|---|---|---|
| While fixes were landing | 23 on one machine | 20 | the findings above and below, and mistakes in the checker |
| | 4 on the VMs, with 25 power cuts | 4 | the same |
| On `956016a` | 6 on one machine, and 1 on the VMs with 7 power cuts | 7 | items 1, 2, 3 and 5 [below](#what-remains), and one mistake in the checker |
| On `85db19d`, two fixes later | 3 on one machine, and 1 on the VMs with 3 power cuts | 3 | item 1 alone |
| On `ad63f0a`, one fix later | 1 on one machine, of only 35 s, and the story of merges and expiry | 0 | |

The eleven runs on `956016a` and `85db19d` had 517,000 acknowledged requests. The stories were repeated on both commits, except the damage to every file and the twenty minutes, which ran only on `956016a`.

The checker was wrong too, and was corrected each time after the history had been read against the brief. For example, it took a change that a node held for one that it showed, though the change was waiting.
It took equal versions before and after a query for proof that nothing had changed, though a claim can oust a version and let go again. That happened once in 544,499 comparisons, and is the likely cause, not a proven one.
Half of the keys now have no claims, and are judged with no such excuse.

## The promises

These verdicts are for those eleven runs and their stories.

| Promise | Verdict |
|---|---|
| 1. Nothing acknowledged is silently lost, and nothing counts twice | Held, but for one write: item 2. A replaced disk took only writes that no other depot was known to have |
| 2. One successor | Held |
| 3. A rejoining node keeps serving, is marked stale, and mixes no epochs | Held |
| 4. Read your writes | Held |
| 5. Convergence in 60 s | Held, on fast links, within 2 s of the last answer to a write |
| An empty disk answers `joining`, and counts toward no majority | Held |
| Damage costs only what lay in the damaged bytes, and always raises an alarm | No document's write was lost to damage in one file. Items 4 and 6 are exceptions |
| The table of concurrent writes; only a race is quarantined | Held, but for the reason given: item 3 |
| A batch shows as one unit; one with a condition falls whole | The first held. The second fails in one case: item 1 |
| One claim stands, and a final claim is never undone by a claim | Held |
| Superseded values are listed and restored from any node, and outlive a disk after ten minutes | Held |
| An entry that is retried at two depots takes effect once | Held |
| Expiry | Held, but for items 2 and 7 |
| A wrong clock raises an alarm, and does no lasting harm | Held for a node with two neighbours: item 7 |
| An `Idempotency-Key` holds across crashes and power cuts, for ten minutes | Held |
| `copies` and `Tideline-After` | Held, also when a disk was wiped just after a power cut on four of the five nodes |
| An index changes no answer; the feed and watches leave no gap; a cursor lasts | Held |
| A full disk refuses writes and serves reads | Held, but for the feed: item 5 |
| Tokens, removed depots, backups, refounding, limits and bad input | Held |

## What remains

1. **A batch with a condition can stand in part.** A depot creates a booking with no condition. It then sends a batch that patches the booking and claims a crane. If another depot's claim to the booking's key wins, the patch is
   quarantined as `lost-claim`, and the claim on the crane stands. The brief says that such a batch "stands or is quarantined whole, its plain edits included", and also that "other races are settled document by document".
   The merge follows the second sentence, and this check the first. Ten of the eleven runs met it. **Fixed:** see [entry 97](97-a-batch-and-a-creation-that-loses.md).
2. **A write with no `ttl` can expire with its document, unlisted.** If it was made before a deadline that it had not seen, it expires like any earlier edit. That also happened once to a document that was created again after
   a conditional delete, when the delete later lost its claim. The checker excuses the first case, and reported the second. *Fixed: see [entry 100](100-what-expiry-may-take.md).*
3. **A quarantine entry may give the wrong reason.** A late write with a `ttl` is `expired` though its document was deleted, and a lost claim may be `deleted`. The values are right. *Fixed: see [entry 100](100-what-expiry-may-take.md#reasons).*
4. **Superseded values are in one file until they are copied,** which takes about a minute on a depot that is in touch. One flipped bit can then cost all that were listed together, with an alarm. *Fixed since: see [109](109-local-tables-on-a-bad-disk.md).*
5. **The change feed answers 507 while the disk is full.** Its cursors stay good. *Fixed since, for up to 400,000 changed documents: see [109](109-local-tables-on-a-bad-disk.md).*
6. **Some damage that costs nothing raises no alarm.** It was seen in the last records of the second copy of a node's own writes, in one small pack, in an empty list of overlay tables, and in LevelDB's manifest and count of commits.
   **Fixed** wherever damage can be told from a crash: see [entry 106](106-a-repeat-after-the-keys-are-lost.md#damage-that-costs-nothing).
7. **A node with fewer than two neighbours has only its own clock.** If that is wrong, so are the deadlines that it writes. *Fixed wherever the node has met anybody to ask: see [entry 100](100-what-expiry-may-take.md#clocks).*

The last mistake in the checker was left uncorrected until [entry 122](122-the-third-check.md). It reported increments that showed again after a set had replaced them. A later set had not been shown them, as they were waiting, so the brief adds them to it.

## What it does not cover

- More than seven nodes, slow or lossy links, depots behind NAT, and upgrades. So it says little about the 60 s.
- The full write rate. The VMs took about 10,000 edits a second, not 30,000.
- A snapshot that is altered on the way, damage to both copies of one write, and more than one forgetful disk in a run.
- Periods of days: the cursor's seven, and the superseded values' thirty.
- A reordering of writes to the disk. The power cuts dropped what had not been synced, but tore no block.
