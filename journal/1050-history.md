# The history of a document

2027-01-10

**Status:** in use. [The manual](../docs/history.md) has the promises, and [the format](../docs/formats/history.md) the bytes. Nobody but its author has yet tried to lose a record.

**Summary:** a record is logged with its write, sealed into a blob within a second, and merged by its keepers. Each site reports the times between which all its records are sealed, and an answer claims no more than those reports and the segments that it has read.
The merge of documents, and the protocol that moves files, are unchanged. With no history declared, twelve simulated histories of depots and two with leaves tell the same story byte for byte.

## The problem

Nobody could ask who had changed a manifest, or what it said before. Audit rows in the same batch could be rewritten by the writer's token, went to every node, and shared their edit's fate.

## The choices

These were decided by argument, but for the idle reports, which were built three ways.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a record first lives | In its write's record of the log, and from a checkpoint in two small files | A log of its own: a second sync, and a write that could stand without it. Sealing at the checkpoint: a start makes one before it can write a description |
| How it travels | As a blob, described as an upload is | The lists' segments, which are built in memory. A push to the keepers, which would need its own resumption, budget and repair |
| A segment | A LevelDB table, from the library that the indexes use | Our own, with an index of two levels. A search reads each table's whole index, so its time grows with all the records |
| Where a history is declared | Among the rules | A group of its own. The rules already have a cache in the store, a way to partial leaves, and a watershed in the queue of writes |
| A partial leaf's segments | One for each prefix that it may write, described under that prefix | Under its name. Its extract goes by prefixes, and it may be renamed |
| `keep` | Fixed in each record | Looked up at each merge. One mistaken `PUT` would destroy years, and a deleted declaration would leave no answer |
| Erasure | A marker that every read applies, and every keeper | Deleting what the admin's node has seen, as for files. A returning ship would bring the rest |
| What an erasure takes | Up to its time, plus the changes found with later times, less the records that say they follow it | Time alone. A slow clock would lose a later record, and a fast one keep an erased one |
| A gap in a site's recording | Any change in the site's name that its spool has not accounted for | A flag for each cause. This one test covers an old disk, a lost lane and a spell on 0.4.0 |
| A forwarded write | Recorded where it is made, and complete by that node's report | Recorded where it was taken, which does not know `before`, nor always the outcome |

## What failed

- **Idle reports after a quarter of the idle time** kept a leaf with a slow pace from ever being level with its depots, in 1 of 8 histories. Silences now double, and end together at all sites.
- That left an auditor waiting as long as the swarm had been idle: a test of real nodes had not ended after 70 s. A search now prompts the longest silent, and it took 33 s.
- A merged segment that went with its keeper's disk before it was copied would have been a gap for all sites for ever, though its inputs were whole. It is now spare until they are deleted. This was found by reading.
- A backup first failed if the node could not seal its records, which is just when a disk is full. It now counts them as a missing file.
- A backup's hold on merges first ran out by itself, so an erasure just after it took 30 s. The backup now ends it.

## Figures

`go test ./e2e -run none -bench 'RecordedWrite|OneKeysHistory' -benchtime 1x` makes them, on three real nodes of which two are keepers. Documents have about 300 bytes.
These runs shared eight cores of a machine whose load was about 100, so processor time means more than rates do.

| Patches, in turns | Without a history | With one |
|---|---|---|
| 32 clients: µs of processor at the node | 287, 210, 204 | 282, 221, 235 |
| the same, in all three | 326, 232, 228 | 330, 250, 268 |
| writes a second | 3,100, 4,610, 3,842 | 2,764, 4,427, 3,922 |
| 1 client: µs at the node | 2,320, 2,580, 1,907 | 2,417, 2,127, 1,727 |

**Among 10 million records,** in 21 segments and under 400 MB, a key's 100 came back in 15 ms at the median at a keeper, and 27 at the 99th percentile. At the depot that had none it was 20 and 39. That is one run, with the files in the page cache.

## What stands in the way

- A record has its whole document, so a small patch of a large one costs far more than a fifth more. So may a write with `?copies=`, which waits for a segment of its own.
- Nothing over five depots and four leaves has been tried. The pause between seals holds a swarm to about ten segments a second, and a search walks their deleted descriptions until the next epoch.
- A keeper reads all erasures at each pass, and searches every segment for them after a restart.
- The simulator's histories with records are those of `lab/leafsim`. Those of `lab/sim` have more faults of disks, but their oracle knows only its own writes.
- `authors=true` still credits a partial leaf's conditional write to its depot. Only the record names the ship.
