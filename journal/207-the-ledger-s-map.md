# 207. The ledger's map

**Status:** built. The target of 5 µs a claim is missed. [Entry 255](255-quiet-keys-and-grouped-lists.md) goes on from here.

**Summary:** judging a claim in `BenchmarkReplayAfterASplit` takes half as long as it did, and a transaction with no condition two fifths. Real bookings gain 0 to 25%.
The rest is some fifty searches of an ordered map for each claim, and no map will make those cost 5 µs.

## The problem

The replay keeps all that it knows in one `spill.Map`, so that memory is bounded with no epoch, and a fork takes constant time. That made a claim 19 times dearer than with pointers. Three quarters of a profile was the map:
each search began at the root, decoded two lengths for every comparison, and each insertion moved half a page. Most searches were of lists that are empty unless there are deadlines or retries.

## What was changed

All figures are from one core of a machine that was busy with other work, so they vary by a quarter. The two builds were run in turn.

| Change, each on top of the last | Processor µs a claim |
|---|--:|
| Before | 62 |
| A tree for each list, so that an empty one costs nothing; a finger on its last leaf; pages that are only appended to, with eight bytes of each key beside its offset | 39 |
| A list for each sort of lane; the last 16 transactions kept decoded; walks that keep their memory | 32 |
| No seat for a contender that is in a lane; a wide claim's lineups visited in order | within the noise; 756 bytes a claim, where it was 887 |

| | Before | After |
|---|--:|--:|
| `BenchmarkReplayAfterASplit`, µs | 67, 63, 52 | 32, 36, 24 |
| its memory, bytes a claim | 542 | 756 |
| `BenchmarkReplayOfPlainWrites`, µs | 8.4, 9.5, 8.1 | 4.6, 3.1, 3.1 |
| `BenchmarkClaims`, one run, µs: a live booking | 183 | 134 |
| a claim of a backlog | 94 | 104 |
| a claim in a fold | 60 | 47 |
| a claim at a restart | 54 | 46 |

The budget is unchanged, so the larger pages spill about a quarter sooner.

## Wrong guesses

- That the map was slow only in its code. With real keys most of the time is cache misses: neighbouring items share a long key, so their heads tie, and each booking touches a dozen lists in different places.
- That `churn` after a split was slow for judging. On six nodes at a tenth of the size it took 41 s for a floor of 8.3, with no undecided transaction and cores 20% busy. Its uplinks were full:
  each node sent 6 MB for a net change of 1.6, since [deleted documents travel](bugs/deleted-documents-travel-though-nothing-changed.md).

## What would reach the targets

Neither is built. One item for each key, with all its contenders, stakes and ends, would make one search serve a whole turn, but a busy key's item would have to be paged.
And a restart judges everything before it answers, so 5 s allows about 100,000 claims. More needs the verdicts saved at each checkpoint, and writes that do not wait for the replay.
