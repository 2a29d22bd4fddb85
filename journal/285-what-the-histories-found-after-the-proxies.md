# What the histories found after proxies, surveys and the one-pass fold

**Status:** in use.

**Summary:** five faults were fixed: lost writes that were still on their disk, a wrong digest, bundles that passed for one another, a healthy depot that stayed stale, and a refused compaction. Three checks were wrong. One slow homecoming is open, and two leads have no reproduction.

## Fixed

| History | What went wrong | The fix | Test |
|---|---|---|---|
| 9 at `c62e351b` | A store with a damaged snapshot cannot tell which writes were given up, so it saved all that it had just read as such. Damage then took their other copies. It reported them as lost, and kept the file for an epoch that could never have them | It takes back from that file the writes of a loss that it has on record | `TestLostWritesAreTakenBackFromAFileOfGivenUpOnes` |
| 25000545 at `281df16b` | The one-pass fold counted an object in the digest, though an older member had implied it already. The epoch's digest was wrong for good, and in format 8 its hash would not have been the previous release's | Such a document goes the long way | `TestTheShortCutAgreesWithTheLongWay`, which had never made an object after its members |
| 28500645 at `b0400048` | A bundle was named by its clock alone. Two proxies sealed the same changes in different runs, so folders disagreed, and a sound depot was blamed. By our reading, a slice from an earlier call could also have lacked records that a verdict needed | The name includes a hash of all the slices. Pieces name their writers by place, which pays for those bytes | `TestASliceOfAnotherSealingDoesNotStandIn` |
| 3 with a thin uplink, at `281df16b` | One more offer of a slow run ended [the shortcut](155-whose-link-is-at-fault.md) beside it, and then no neighbour was asked again | An offer leaves it alone, and each neighbour may be asked once | `TestAnotherOfferOfTheRunDoesNotEndAShortcut`, `TestAShortcutThatFailsIsTriedAtAnotherNeighbour` |
| 1703 at `04ce8fe2` | A call had outlived its ballot, and kept another from opening. A request to compact was refused at once, for want of a quorum | The request waits for the call | `TestARequestOutlastsACallThatKeepsItsBallotFromOpening` |

The first fix does not reach a loss that an operator has cleared meanwhile, since the store then no longer knows which holes it had filled. The file stays.

## Checks that were wrong

| History | What the check required | Now |
|---|---|---|
| 28500289 at `b0400048` | That the earlier of two honest writes win. A lone voter had restarted, and its epoch's time was 80 s early, with as much doubt | An honest timestamp within the doubt must keep its place |
| 2025 at `281df16b` | That a claim is not spent if a batch that stays has removed, with no condition, a field that the document never had | Such an edit writes nothing, like an empty patch |
| 13 with deadlines, on a branch | That a dropped entry is a client's write | It may also be its depot's postponement of that document's deadline |

## Open

- [Many small shards outlast the minute](bugs/many-small-shards-outlast-the-minute.md): 2720 at `281df16b`. Histories 89 and 97 had missed the minute with 16 to 20 small shards, when nearly all had a survey round. With that round forced, both pass now, but they are other histories by now.
- [In format 8 a removed value comes back](bugs/removed-value-comes-back-in-format-8.md): 3702. It passes if format 9's rule is forced.

Two more were seen once each, on commits that are not kept.

- A fold changed the `change` of an empty `expired` entry, and nothing else. `inheritedBy` had copied a later deadline of the same writer's into that creation, with the later change's number. Neither a retelling nor 20,000 varied tales showed it again.
- Damage took both files of a log, after an earlier start had mended them. The alarm said "1 acknowledged write, and perhaps more", and the story shows three. The check held that more could have been counted. It was not traced.

## Fresh seeds

These were played at `b0400048`, before most of the fixes.

| | First seed | Played | Failed |
|---|--:|--:|--:|
| histories | 28500000 | 1,000 | 3 |
| tales | 500000000 | 16,000 | 0 |
| tales with deadlines | 500000000 | 16,000 | 2 |
| tales of retries, without deadlines | 500000000 | 4,000 | 0 |
| tales of retries, with deadlines | 500000000 | 4,000 | 2 |
| variations on the tales that once failed | 2000000 | 100,000 | 5 |

Two of those histories are above, and the third met [a lost delete that lists part of a batch](bugs/lost-delete-lists-part-of-a-batch.md).
The tales' seeds are [those of the last sample](291-samples-from-the-simulator.md), two of whose failures were mended, so they flatter us. Their messages are all of known kinds.
