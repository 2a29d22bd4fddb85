# Three needless waits that redrawn tests found

**Status:** all are fixed.

**Summary:** changes elsewhere moved the simulator's timing, and three tests then failed for faults in the relay's newest parts. None lost anything.

| What was seen | The cause | The fix |
|---|---|---|
| A backlog of 1.9 MB had not crossed a thin link after five spells, in which 3.5 MB came | Two neighbours had packed runs that ended one change apart. A run that had been begun always went on, so each took half of the link | A run gives way to a rival that is nearer its end and still coming, if it would fill the link for 5 s. That redrew 1 of 40 histories |
| Two depots reached an epoch 45 s late | Both sought its remainder, and all that were ahead had refused. Each took the other for a neighbour that might yet supply it | A fellow straggler counts as no hope |
| A new disk on a geostationary link missed the 60 s to converge | It sought a remainder for 24 s, until both neighbours refused. The difference had under 6 kB | If the difference has 32 KiB at most, a remainder gets 5 s |

To drop the further run outright would be simpler. It was rejected, since neighbours may be getting that run through this node, and the nearer one may yet lose its source.
We did not time the first fix in a storm. It should seldom act there, since a run is far less than 5 s of a busy downlink.

The tests are `TestABacklogCrossesInSpellsWithLongOutagesBetween` in `replica`, and those of `remainder_test.go` in `relay`.
