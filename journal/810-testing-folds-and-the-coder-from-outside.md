# Testing slow folds, the new coder and the log's end from outside

2027-01-10

**Status:** done at `1be1c6c3`, by a tester who wrote none of it. One bug is open.

**Summary:** under kills, pauses, outages, floods and changes of release, real nodes lost no acknowledged write and gave no wrong answer.
Damage to four files at once can now [lose writes with no alarm](bugs/log-that-goes-back-raises-no-alarm-once-its-ends-are-deleted.md), where 0.4.0 raised one.

## What is promised

| Change | Promise |
|---|---|
| [The coder](701-coding-by-whole-symbols.md), beside protocol 11 | Every write shows everywhere, and counts once. A depot can go back a release until the format moves |
| [Marks and merges](700-rewriting-the-overlay.md) | A get, a watch and the feed agree about a deadline, after a restart too |
| [A slow fold fetches](710-a-slow-fold-fetches.md) | One successor. A hash that is proposed is finished. What an epoch drops is listed |
| [The fold](720-folding-from-encoded-entries.md), and [fewer conflicts](721-requests-on-busy-documents.md) | Equal bytes on both releases. A depot lists its own beaten values, and one request lists all |
| The inbox, upkeep and [the queues](711-a-share-of-the-core.md) | Every wait ends. A node recovers from any lag. A refusal writes nothing. A write shows at its node after a 200 |
| [The log's end](762-the-end-of-the-log.md), and [saved restatements](771-saving-a-put-before-the-swap.md) | An alarm counts the writes that damage takes. A put that raced a delete is listed whole |

## The record

Each node had a network namespace, and a client that put, deleted, incremented and set deadlines. Twice a second all clients patched one field, and then read whose patches they might have seen.
A request that failed was sent again with its key. Another client kept a copy from each node's feed.

At the end all digests had to be equal, and every node's documents and counters had to be what the record said. So had each feed's copy.
Every expired value had to be listed, and so had every raced value that nobody could have overwritten. These runs made about 41,000 requests, with 1,200 beaten values.

## What was tried

Each was run once, unless it says otherwise, on a machine at a load near 190. A slow node had busy processes pinned beside it.

| Nodes | Faults | Result |
|---|---|---|
| 4, of which 2 slow; 200,000 documents | In the fetch beside a slow fold: nothing; kill -9; both folders killed for 12 s; a pause of 15 s | Clean, and `verify` passed |
| 5, of which 3 slow; twice | Both folders killed in the fetch, and left down | Clean. On a quick link the fetch ended all the same. At 500 kbit/s the folds went on, and the three had swapped 56 s later |
| 4, of which 2 slow, and one of each kind on 0.4.0 | In the fetch, at 500 kbit/s: nothing; an outage of 15 s; kill -9 and back to 0.4.0 | Clean. The commit left the slow 0.4.0 behind after 30 s, and it fetched in 15 s |
| 3 depots, a leaf and a partial leaf; twice | 13 changes of release in both directions, 8 by kill -9, with an outage and epochs between. Then format 11 | Clean. 0.4.0 verified each folder that it took back |
| 3, of which 1 slow; twice | 0.5 and 1.3 million increments, through a compaction, a kill and an outage | Exact. In the second its inbox was in use. It lagged by 33 s, and was current 13 s after the load ended, while still slow |
| 3; twice | 99 deadlines that pass after a restart. In the second, tables of both releases had been merged | Each was in every watch and feed. No watch was over a second late |
| 3 | A put races a delete, and its node is killed 0, 10 and 40 ms after `restatements` appears. Then a restore from an old backup, under load | All entries whole, and the file gone |
| 2, of which 1 slow | 1,500 connections flood one key, batches and reads, through a compaction | All 68,078 answered within 4.8 s. The 6,326 refusals were all of batches, and wrote nothing |
| 3 | 60,681 edits at the coder's edges: odd keys, 9,000 fields, integers about each power, values up to 200 kB | Equal to the model, before and after an epoch |
| 24, a few at a time | 132 conflicts in one document | A get, a scan and a query list 120 and count 12. A depot lists its own |
| 1 | `ends` missing, old, flipped, empty or another file | Nothing lost. An alarm for the last three |
| 1 | Both files of the log put back, with one `ends` sound | The alarm counts all five writes |
| 1 | The same, with both `ends` deleted | **No alarm** |

## Smaller findings

- A patch of a field with 22 conflicts left 19, and a second patch changed nothing. 0.4.0 does the same, since a value names four rivals. The manual said only that a patch settles a conflict, and now gives the limit.
- The alarm for a damaged `ends` said "one of the two superblocks", though it then named the file. That is fixed.
- No metric shows that the inbox is in use. We told it by a profile.

## False alarms

- A partial leaf's lapsed values seemed unlisted. The check had asked the leaf, and not a depot.
- Two `expired` entries were of patches that had really raced a deadline.
- The first slow folds took 23 s, and so rightly fetched nothing. The documents were then trebled.

## Not covered

- Power cuts, and full or failing disks. A kill leaves the page cache, so no order of syncs was tested.
- More than five nodes at once. So no fetch had many sources, and no field had hundreds of writers.
- A homecoming, claims or zones beside a slow fold; a slow leaf; urgent lanes; Redis; tokens as clients of the queues.
- An inbox at its bound of 16 MiB, upkeep put off for its whole ten minutes, and the coder's reset at 48 MiB.
- Going back to 0.4.0 while `restatements` exists. That release will not delete the file, which holds deleted values.
