# What histories 1 to 9,600 found after format 9

**Status:** in use.

**Summary:** four faults were fixed: a loss in `protocol/aside`, a conversion that old depots could not have read, a node that refused to start, and a missing alarm. Six histories meet five open bugs of the merge, and `lab/sim/testdata/open.txt` names them.

## Fixed

| History | What went wrong | The fix | Test |
|---|---|---|---|
| 919, 1626 | Damage took the change that named a new segment. `Kept` went by the catalog, so it said yes with no copy made | The node remembers each draft until it sees it owed. One that leaves the catalog sooner counts as lost, and is added again | `TestValuesWhoseNameIsDamagedAreNotTakenForKept` |
| 2486 | A node that could not read the roster had an empty one, in which nobody lacked format 9, and proposed that | It keeps the format until it has read the roster | `TestANodeThatCannotReadTheRosterProposesNoNewFormat` |
| 1191 | A spool of lapsed values changed places with an overlay table. Both end in the same footer, so it passed for a table of an unknown version | Another version counts only if the table's number follows it | `TestAnotherKindOfFileInATablesPlaceIsDamageAndNoOtherVersion` |

Histories 919, 1626 and 2486 are those of `16e2f626`. A [lost candidate](bugs/damaged-candidate-stops-compaction-for-good.md) is also followed by the next ballot at once.

We could have named a forgotten segment again, in place of adding its values again. That would also save values from `AddUnshared`, which have no other source: if damage takes their name before any copy is made, their sound file is swept an hour later. It was not built.

History 3 of `TestHistoriesWithAThinUplink` showed a fourth. A depot whose full uplink made it fetch every epoch slowly was fresh in between, and raised no alarm, since only time on its neighbours' epoch counted toward the 30 s.
The alarm now needs 30 s in all, of which 10 s on that epoch. When the depot may propose is unchanged.

## Open

- [A fold changes the deadline that a cleared creation goes by](bugs/fold-changes-a-cleared-creations-deadline.md): 4167 and 5112.
- [A removed value comes back with its retry](bugs/removed-value-comes-back-with-its-retry.md): 9518.
- [A first retry outlives a put over the second](bugs/first-retry-outlives-a-put-over-the-second.md): 8067.
- [A write on a beaten creation is listed as `deleted`](bugs/write-on-a-beaten-creation-is-listed-as-deleted.md): 8952.
- [A lost delete lists part of a batch](bugs/lost-delete-lists-part-of-a-batch.md): 5250.

## Slow, on earlier commits

- History 575 at `5848842e` never got a page of a list. Over a route of 2.6 s, each part was halved down to 1 KiB. It passes with the present sizing of parts.
- A holder fetches [one segment at a time](135-segments-for-values-kept-aside.md), which on geostationary links can outlast the minute in which a swarm must converge. That is why a node that is fetching lists is not yet stale in the simulator.
- History 1 of `TestHistoriesInAStar` at `2807ba37` missed that minute by seconds, with no hang. On geostationary links it needed a repair, a new term, an epoch, a filled hole and another epoch, one after the other. Nothing was changed for it.
