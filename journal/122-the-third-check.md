# The third check from outside

2027-01-05

**Status:** a record.

**Summary:** the recorder and checker of [entry 93](93-the-second-check.md) were made stricter, and taken where they had not been: slow and lossy links, hubs, twelve nodes, upgrades, overload, and damage to both copies of a write.
They ran again and again while the storage and the protocols were being changed, and five times with three million documents and real power cuts.
They found four new faults, of which three are fixed. [What remains](#what-remains) says which of the brief's sentences still do not hold.

## What changed in the check

The promises were listed afresh from the brief and the public documents. The recorder's clients write down all that they send and get back, and the checker judges that record afterwards. These parts are new:

- **No excuse for expiry.** A value may go with its document only if it had a `ttl` itself, its writer had seen a deadline, or the deadline's writer had seen the value. Before the fix in [entry 100](100-what-expiry-may-take.md), up to 51 values in a run failed this.
- **No excuse for a damaged list** of superseded values.
- **Reading one's own write** by a scan, an indexed query, the change feed and Redis. Where a read lists quarantine entries, one of them must really hold the missing value.
- **Redis transactions** that move amounts between three keys. Every view must add up to zero.
- **Every depot setting the same fields** of 1,000 documents, some to long values. That is what makes a returning depot [withdraw its beaten values](113-one-change-withdraws-a-backlog.md).
- **New faults:** clean stops, rolling upgrades, restores from backups that were taken under load, and 30 clients that write as fast as the nodes answer.
- **New networks:** real packets with a round trip of 600 ms, 1% loss and 5 Mbit/s, and dial-only depots behind two hubs.

To show that the checker can still fail, 44 flaws were planted in a real record, one at a time. It caught 43. That record had wrong clocks, which turns off the test that a document expires on time, and the last flaw was caught in another record.

## What it found

| Finding | Found by | Now |
|---|---|---|
| A change feed and a watch never reported four documents that had expired. A rejoin had made the node forget their deadlines, and the next epoch dropped them before it looked again | a run with a full disk | fixed in `79f2b1b` |
| A write that damage had destroyed was acknowledged again when it was resent with its `Idempotency-Key`, since its receipt had survived | damaging both copies | fixed in `5556803` |
| A node that was frozen for five seconds refused the writes that were in flight, as if it were overloaded | a run with pauses | fixed in `34197fc` |
| An increment is quarantined although the delete had seen it | a run with partitions | **not fixed:** item 1 [below](#what-remains) |

The simulator found more in the same hours, two of them losses in the new way of withdrawing values. This check passed on builds that had those. So it is no substitute for [many histories](98-the-long-tail-again.md).

## Every run

A *small* run has 3 to 12 nodes on one machine, 5,000 to 20,000 documents, and 70 to 110 s of load. A *set* is seven or eight small runs, one for each kind of network and fault. No seed was run twice.

| Commit | Small runs | Failed | Why |
|---|--:|--:|---|
| `2135002` to `abd1d55`, before the known faults were fixed | 8 | 8 | entry 93's items 1, 2, 3 and 5, the first finding, and mistakes in the check |
| `7e0f191` | 8 | 2 | mistakes in the check |
| `d5277a1` | 7 | 0 | |
| `3d7290f` | 8 | 2 | the third finding, and a mistake in the check |
| `fa77a47` | 8 | 0 | |
| `179ce4d` | 8 | 1 | a mistake in the check |
| `5c54f17` | 8 | 3 | the fourth finding, and two mistakes in the check |
| `ac60e31` | 8 | 0 | |
| `0063de8` | 8 | 1 | a mistake in the check, left uncorrected |
| `73d120f` | 1 | 0 | |
| `18b5df5` | 2 | 0 | |

A *full-size* run has five two-core VMs, 3 million documents (4.2 GB of JSON), and 270 to 360 s of load with partitions and kills. Each cut the power of all five nodes at once, and of single nodes besides.

| Commit | Also | Bulk edits a second | Acknowledged requests | Power cuts | Outcome |
|---|---|--:|--:|--:|---|
| `2135002` | lossy links, damage, wrong clocks | 19,000 | 114,748 | 8 | failed: entry 93's items 1, 2 and 4, and mistakes in the check |
| `c64a793` | hubs, wiped or restored disks, overload | 31,000 | 115,390 | 7 | failed: entry 93's item 2 |
| `179ce4d` | damage, wrong clocks, overload | 37,000 | 114,516 | 6 | one mistake in the check |
| `5c54f17` | lossy links, damage, wrong clocks | 23,000 | 118,846 | 7 | two mistakes in the check. One of them also left this run with no indexes |
| `ac60e31` | hubs, wiped or restored disks, damage, overload | 34,000 | 120,538 | 7 | passed |

The rates are averages over the whole run, with the time that nodes were down. The records of the runs on `179ce4d` and `5c54f17` passed once the check was corrected.
Fixes from `bfe810a` on came after the last full-size run, so they have had only small runs.

### The mistakes in the check

Each time, the history was read against the brief, and no new run took the failed one's place. The check was corrected for all but the last. Most were races that the check had not foreseen:

- A node held a change but did not show it, because it lacked an earlier one. This was also the mistake that entry 93 left uncorrected.
  It came once more on `0063de8`: an edit was rightly quarantined, as it had raced a conditional put that was still waiting at its node.
- A quarantine entry gained a value between being listed and being retried, so the retry wrote that value too.
- A rival creation of a document arrived just ahead of its own delete. So a query missed a document that had the same version before and after.
- A vote that was left over from a partition committed late, and expired two values by their own `ttl`.
- A depot's disk was restored, and it then raced its own earlier claim.
- Two of five voters had damaged vote files, and a third had restarted, so an epoch needed an operator to vouch.
- The rest were in the rig. For example, one run's set-up read the previous run's swarm, and one fault was planned for after the faults had ended.

One check was narrowed on argument. A part of a conditional batch may be quarantined alone if a delete or a deadline raced it. The batch may be final before that delete arrives, and the brief then requires both that the claim stays and that the delete wins.

## The promises

These verdicts are for the runs on `5c54f17` and later, and for 13 scripted stories. Those cover what chance does not reach, such as tokens, refounding, every file damaged in turn, and 16 trials of damage to both copies.
Twelve of them ran on `5c54f17`, `ac60e31` and `0063de8`, and all passed but the one that finds item 2. The thirteenth follows superseded values for over twenty minutes, and passed on `5c54f17`.

| Promise | Verdict |
|---|---|
| 1. Nothing acknowledged is silently lost, and nothing counts twice | Held. A replaced disk took only writes that no other depot was known to have |
| 2. One successor | Held |
| 3. A rejoining node keeps serving, is marked stale, and mixes no epochs | Held |
| 4. Read your writes | Held, by all five ways of reading |
| 5. Convergence in 60 s | Held. These outages last under a minute, so [the results](../docs/results.md) say more about it |
| An empty disk answers `joining`, and counts toward no majority | Held |
| Damage costs only the unshared writes in the damaged bytes | Held, also with both copies damaged |
| Damage always raises an alarm | Not always: item 2 |
| The table of concurrent writes; only a race is quarantined | Held, but for item 1 |
| A batch shows as one unit, and one with a condition falls whole | Held, as narrowed above |
| One claim stands, and a final claim is never undone by a claim | Held |
| Superseded values are listed and restored from any node, and outlive a disk after ten minutes | Held |
| An entry that is retried at two depots takes effect once | Held |
| Expiry | Held |
| A wrong clock raises an alarm, and does no lasting harm | Held, for a node with neighbours |
| An `Idempotency-Key` holds across crashes and power cuts | Held. After damage to every copy of a key, the repeat is refused |
| `copies` and `Tideline-After` | Held |
| An index changes no answer; the feed and watches leave no gap; a cursor lasts | Held |
| A full disk refuses writes and serves reads | Held |
| A merge past the size limit stays readable, raises an alarm, and only shrinks | Held for six depots' additions, but see item 3 |
| Redis commands count once, and a transaction shows whole | Held |
| A swarm is upgraded one depot at a time | Held, between this build and itself with its version numbers raised |
| Tokens, removed depots, backups, refounding, limits and bad input | Held |

## What remains

1. **A quarantine entry for a counter can hold too much.** It takes a delete and a set of the counter that race, each having seen increments that the other had not, and an epoch that adds those increments into one sum before the delete arrives.
   The entry then includes an increment that the delete had seen, so a retry would bring it back. Nothing is lost. One run met it, and a script repeats it. An exact fix needs each writer's total in the snapshot.
2. **Some damage that costs nothing raises no alarm.** It was seen in the last record of a LevelDB manifest, where it looks like a crash, and in `derived/SPARE`, a file that only holds room.
3. **An oversized document's alarm can be late.** A node raises it when it reads the document, or at the next epoch. Its memory grows with the document, and has no fixed bound ([entry 103](103-oversized-documents.md)).
4. **A depot that is cut off may deny a write of its own whose every local copy was damaged,** even if another depot has it. It raises an alarm, but cannot know the write's key.

## What it does not cover

- More than twelve nodes, and outages of more than a minute.
- An upgrade between two real releases, and a snapshot that is altered on the way.
- More than one forgetful disk in a run.
- Periods of days: the cursor's seven, and the superseded values' thirty.
- A reordering of writes to the disk. The power cuts dropped what had not been synced, but tore no block.

The checker is not kept in the repository.
