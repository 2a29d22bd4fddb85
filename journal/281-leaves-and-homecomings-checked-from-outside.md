# 281. Leaves and homecomings are checked from outside, by the old rules

**Status:** in use.

**Summary:** in `lab/promises` a leaf is one more node, with the same clients and rules. That found three wrong answers. Drills found a write that counted twice, and a home that closed for no cause. Homecomings broke no promise.

## The choice

A drill knows each answer, but tests only what its author thought of. The old rules know what any write may do to any other, so leaves run under those, and drills cover only what they cannot judge.

- A partial leaf's share has every other key of the batches, and one key in three of the locks. So most of its verdicts depend on keys that it lacks.
- Its conditional writes are a drill, since the judge takes a write to be made where it was sent.
- Five nodes fold a homecoming in one shard. Most runs therefore used a build with `shardRows` at 1,500, `leastShardRows` at 100 and `DefaultCommonNotices` at 8, made with `go build -overlay`. It has seams, surveys and crossing batches under a small load.

## What it found

| Fault | How |
|---|---|
| A partial leaf's status had a clock without what its updates had brought | The judge narrows by that clock, and so reported hundreds of values as lost |
| For some milliseconds of a swap, that status named an older epoch than a read had | P12 |
| An answer was fresh, with a `Tideline-As-Of` that was 16 s old | P94, in about one request of a run |
| A write that was repeated after `--urgent` had changed counted twice, since its key stayed in the other store | The scenario `urgent`, at the first change |
| A leaf whose folder had once been copied closed its zones at every later start, since only a vote's proof cleared that mark | The scenario `leafhomes`. The test is `TestALeafThatBeganOnACopyStaysAHomeThroughRestarts` |

By hand, leaves also kept their writes across a change of format, a refounding, and a second machine that ran a copy of their folders. While depots took 2 MB under other keys, in batches that also wrote its own, a partial leaf was sent 514 bytes.

## Rules that were wrong

Each was changed after it had failed. [A second reading](#a-second-reading) follows.

| The rule | Why it asked too much |
|---|---|
| An epoch holds only what was there when somebody asked for it | Nobody asks for a homecoming. It now counts from the first status that names one |
| Some answer names every epoch | All nodes may skip one that another follows at once |
| A write crosses a sound link in 10 s | Two depots that only dial out have no link. The scenario `hubs` had been let off altogether, and no longer is |
| A node that calls itself fresh has what a majority had 3 s before its links returned | A leaf is fresh if it is 12 s behind a current upstream, which P94 tests |
| An old disk denies no write that another node has | If only a leaf has it, no depot can know. The leaf must still hand it back |
| `status --wait` returns at the last depot on the old release | Nobody can take a copy of its superseded values. It must now return once that depot is upgraded |
| Of two claims, the later is listed as lost | Not if the earlier one's depot was cut off before the epoch. The drill now spares that depot |
| A home that is cut off lists what it has expired | A leaf keeps no list. A full node must list it once the leaf is back |
| The quick search of a zone puts every answer after a take-over in the new term | A deposed home's are in the old one. The full search is unchanged |
| A node takes a write at the instant that it is started | `astray` now waits until it listens |
| Each entry in a zone that was taken over is the old home's | Its deletes are listed under the new one, as `docs/homes.md` says |

## A second reading

This is by a reader who wrote none of those changes, in the table's order. Nine stand, and two were laxer than they had to be.

| The rule | Verdict |
|---|---|
| When an epoch was asked for | Stands. If no status names the homecoming, the rule is as strict as before |
| Skipped epochs | Stands. P10, P12 and P13 use only epochs that some answer names |
| 10 s to cross | **Tightened.** It asked nothing of a leaf's writes, or between depots that only dial out. It now does, while every full node and its links to both are sound |
| A leaf that calls itself fresh | Stands, since the leaf's promise is P94. That asks only for what all full nodes held |
| A write that only a leaf has | Stands. The write is still owed at rest |
| `status --wait` on the old release | Stands. That depot must still become current before it is upgraded |
| The later of two claims | Stands. Either may win if the first misses the epoch, and the `lock` clients test that just one does |
| A leaf's lapsed values | Stands. A home that is a depot must still list them while cut off |
| The quick search | Stands. Any order that it finds is one for the full search too |
| Entries after a take-over | **Tightened.** Any `recovered` entry passed. It must now have no values, and the deposed home must have been able to grant a delete or a put of that key |

The search that did not end, of `takeover` with the seed 3080220, took every granted repeat near a take-over for a write that may take effect at any time. But one that names its first change did nothing, and one that names a new change took effect before its answer.
That is stricter, and leaves 65 doubts of 129. The zone is linearizable, and the search takes under two seconds.

## Not checked

The upstream's guard met only a leaf whose prefixes had been narrowed, and no altered program. The budget, paces of over a second under load, and pauses of a whole machine were not tried.
