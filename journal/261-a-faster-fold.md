# A faster fold, and less of it on a homecoming's path

**Status:** in use. The aim of 4 s for an hour of `freight` is missed.

**Summary:** a homecoming's shard, with its spool, takes under half as long, and is no longer folded twice. A returning depot lists its dropped values in 0.3 s after the commit, where it took 2.7.
An hour of `freight` at full size takes 7 to 9 s where it took 10 to 12, on a busy machine. About 3.4 s of that is in the kernel, hashing and compression.

All times are processor seconds on one core of a shared machine, whose speed varied twofold. Old and new ran in turn on one prepared store of the rig (seed 11).

## The problem
`crdt.Folder` had a short cut for documents with no conflict. One conflict, withdrawal or creation sent the whole document the long way, with its counter's hundreds of totals. In a homecoming that is nearly every document.

## The changes

| Change | Its own gain |
|---|---|
| The short cut takes rivals, removals, new fields and creations, and drops beaten values itself. It looks writers up in `clock.Memo`, not in four maps | `freight` at 0.3: 4.7 to 6.0 s became 2.4 to 3.4. `scatter` at 0.04: 4.4 to 5.2 became 2.4 to 2.6. In a homecoming at 0.02, merging fell from 2.5 s to 0.26 |
| A spool has beaten values as plain rows under S2, not as segments | In that homecoming, 1.1 s became 0.2, and 27 MB became 34 |
| Phrases are matched in a double array | 10 ns a byte became 6 |
| A fold takes the block that was just read for a kept run's keys | Reading records fell from 8.3% of the profile to 4.6% |
| Numbers that differ in a digit are not respelt | 2.4% became 0.6% |

The first row's `freight` had too many conflicts, from a fault in the rig that was mended meanwhile. The full size below does not.

| | Before | After |
|---|---|---|
| `freight`, full size, 59 minutes and the backlogs | 12.2, 9.9, 11.2 | 6.8, 8.8, 8.0 |
| the same, with the machine at its busiest | 14.5, 13.5, 13.9 | 13.5, 13.2, 11.1 |
| `scatter` at 0.04, likewise at its busiest | 5.5, 6.1, 5.4 | 3.3, 3.4, 3.1 |
| a homecoming of `scatter` at 0.02, which is 1.28 full-size shards, with 967,000 values spooled | 5.9, 5.4 | 2.5, 2.2 |

## The limit
This is one profile of the full size, of 8.5 s.

| Part | Seconds |
|---|--:|
| reads and writes, in the kernel | 1.1 |
| S2, both ways | 1.0 |
| phrases: coding new values, cutting old parts, and expanding deleted ones for the digest | 0.9 |
| SHA-256 | 0.4 |
| reading the overlay, without its share of the above | 1.4 |
| merging | 1.4 |
| decoding, comparing and encoding documents, and the rest | 2.3 |

The first four rows are what this format costs while a creation or a delete rewrites its block. No function of ours outside them has 3%. To reach 4 s takes a format in which a new document leaves its neighbours alone.

These were weighed, and not built:
- **Folding only the edited fields** would save about 0.8 s. But a fold also tidies the other fields of a document that it visits, so it needs a second rule for what a fold is.
- **Patches in folds** would save S2's time in every other fold. A patch's base cannot be a patch, so a rebuild would pay for it, and that has a rejoin waiting.
- **Tidying cold parts less often** only puts the work off.

## Off the critical path
**A shard was folded twice in every real homecoming that we looked at.** We guessed that the key before it had been deleted, and let each shard look for that itself. It happens, but the next run folded one twice all the same.
The swarm's own documents name their members after depots and segments, so the last shard always listed new paths, and depended on any other that did. They now list none. They would also have filled the 1,024 places, and left a client's new field with no cell.

**Slices were unpacked three times,** once the judge looked for transactions among a shard's own rows. It now does so only for a bundle that is divided.

**The join** takes 0.1 s of processor for 64 shards, at 0.3 of full size. It waits for samples, which now go by the parent's phrases: 750 kB in place of 1,010.

**The listing** of 194,000 values at full size took 2.7 s between the commit and the swap. Comparing now goes on while ranges arrive (0.7 s), and the look for later writes skips the layers inside the cut (1.3 s saved). What is left is 0.3 s, mostly for making segments.
A stayer's search takes 2 to 3 s, multiplied up from 0.02, and is nearly all done while it fetches.

Unpacking slices is now a third of a shard's fold.

## What went wrong
The wider short cut put an object into the digest twice, if a write made it where an old member had implied it. 1.5 million random documents had missed that, since none added an object, and a simulated history found it.
`TestTheShortCutAgreesOnEveryShapeOfDocument` now tries every shape of four nested paths.
