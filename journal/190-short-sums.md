# Sums that name nobody

**Status:** built, in format 9. The past cuts are [never thinned](244-keeping-every-cut.md). `scatter` missed its target until [totals were closed sooner](242-closing-totals-sooner.md).

**Summary:** a counter's sum named every writer that had ever added to it, so differences grew with the swarm's age. Now the manifest remembers each epoch's cut, once for all counters, and a set or delete gives a cut's number.
A difference of `freight` halves, and one of `scatter` falls to a fourteenth. The cost is 1.8 kB of manifest for each epoch, which a returning node does not fetch again.

## The problem
A set, delete or retry leaves a *sighting*: the sum that it saw, and a reading of each open total. To unite two from different epochs, one must know whether a total that the older read is in the newer's sum.
Since 349d9bb7 the sum answered that with each writer's last increment, and every sighting copied the list. Six writers hid the cost. The rig's 600 showed it.

The question needs less. A total is in an epoch's sum if that epoch's cut covered it and its snapshot did not keep it apart, and a sighting lists those that were kept apart. So all that is missing is an old cut.

## The options
| Option | Why not |
|---|---|
| Code the names better | A spike took `freight` from 39.3 to 32.1 MB. It still grows with age |
| Drop them, and guess | That brings back what 349d9bb7 mended. With the newest cut in place of the right one, 114 of 150 random histories list increments that a delete saw |
| Each sighting carries its cut | About 6 kB for each set or delete, and more with each restart. A workload that deletes counters would be worse off than before |
| Name only totals that join late | Those are the returning depots', which are most of them |
| Keep only recent cuts | An untouched document could show something else on the day that its cut goes. Folds would first have to write the answers into every sighting, and into those inside retries' notes |
| Cuts as the swarm's own documents | They would need no memory. But resolving a document would then read another, and could fail, in the replay too |
| **All cuts, in the manifest** | Chosen |

One rule covers the old format and damage: *a sum names the increments that the past cuts do not cover.* Format 8 has no past cuts, so it keeps its bytes with no test of the format.
A writer with a hole stops advancing in them, so its later increments are named, and a total that damage took does not pass for part of a sum.
A sighting made in format 8 has its names and no number, and means what it did. A long sum shrinks when a fold next comes to its document. To shrink all at the conversion would have put every counter into one difference.

## Measured
`tideline-lab bench rig --seed 11`, with `freight` at a tenth of its size and `scatter` at a fiftieth, multiplied up. Bytes repeat exactly. The machine was busy, and times varied by half.

| A difference after three hours, MB | `freight` | `scatter` |
|---|--:|--:|
| long sums, 24 hours old | 45.7 | 1,250 |
| short sums, 24 hours old | 24.1 | 90.5 |
| short sums, 2 hours old | 23.5 | 88.7 |
| short sums, at a fifth of the size and 12 hours old | | 90.2 |
| short sums, if depots leave 6 minutes into an epoch and not 30 | | 71.1 |
| 24 hours old, with tags guessed from the manifest and totals in columns of their own | **23.6** | **88.3** |
| the target | 24 | 64 |

With 600 writers on a counter, the sum, a set's sighting and a delete's were each 5.4 kB. They are 32, 34 and 42 bytes. Each open total still adds a reading.

Rebuilding takes 2.9 to 4.7 s on `freight`, where the aim is 2, and took 5.7 s on `scatter` in one run at a fifth of its size. Short sums took `scatter`'s from 2,360 statements for each changed field to 699.
Making a patch searched all the rest of a part for each changed item. It now looks nearby, and its share of a rebuild fell from 9% and 14% to 6% in two pairs.
The rest is flat: hashing is 15%, decoding cells 12%, reading old records 10%, and decoding new ones 10%. No local change will reach 2 s.

## What is left in `scatter`
- The totals of the depots that left stay open, since their Close never came. They are the 19 MB between the two moments above, and more.
- A sum's timestamp takes 24 bits, which is about what an hour of milliseconds needs.
- Any other change takes 9 bits for its writer, 13 for its number and 9 for its time. Interpolating between past cuts might save a seventh of the difference, by estimate. We did not build it: that gain comes from the rig's writers keeping a steady pace, which real ones do not.

## What went wrong
`tideline carry-over` also read the names, to tell whose increments a sum held after a fork. With none, it passed over summed increments in silence. We had searched for uses of sightings, and not of the sum's context, and its own tests found it only after the change was in.
It now goes by the sum's stamp: a sum that grew after the sides parted may hold anything. So a counter that both sides have summed always needs `--base`, where the names sometimes spared it, and two tests now pass that flag.

## The checks
`TestShortSumsShowWhatLongOnesDo` plays each history both ways, with up to 50 writers, sets, removals, deletes, retries, claims, deadlines and a conversion at any epoch. About 6,400 fresh ones agreed at every step.
`TestTheQuarantineHasJustTheIncrementsThatNoDeleteSaw` holds the merge to a model that knows each increment by name. Both fail if an old cut is answered with the newest.

## Limits
- With 600 busy writers and hourly epochs, the past cuts grow by 16 MB a year, in each manifest on disk and in memory. An empty depot fetches them all.
- A removed counter still keeps its sum, and so [its field's name](bugs/removed-fields-names-stay-in-backups.md). This form does nothing for that.
