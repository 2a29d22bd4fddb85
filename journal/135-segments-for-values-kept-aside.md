# Values are kept aside in segments that never change

**Status:** in use. It replaces the storage and copying of [66](66-beaten-values-go-home.md) and [109](109-local-tables-on-a-bad-disk.md).

**Summary:** a depot's list was a LevelDB with mutable copies: 4,400 lines, 40 bugs, and never simulated. It is now a union of sorted segments, named by their hashes. The catalog and the marks that settle values are ordinary replicated data.
Listing takes about a third of the processor time and a seventh of the disk, and sending needs no encoding. A read that finds a listed value takes about three times as long. The simulator runs all of it.

## The problem

Each discard had to chase every copy. That needed editions, serial numbers, fellows, notices and hand-backs, and each had bugs of its own. Three ways for a settled value to come back were still open. Lapsed values, spent claims and what a fold drops were all about to need lists too.

## The design

[The format](../docs/formats/superseded.md) has it. Two rules do most of the work. Nobody is told to keep or drop anything: each node compares its disk with the catalog. And a list is only a union, so two nodes may make any decision at once.

| Question | Chosen | Why not the other |
|---|---|---|
| How is a value settled? | A mark, which is one of the swarm's documents, and later a tombstone | A bitmap of a segment's rows dies with the segment, so a settling races every merge. Rewritten at each write, its traffic is also quadratic |
| Are marks fields of one document? | No, a document each | Removed fields stay until the next fold, and each write would resolve them all |
| What moves a segment? | Parts, by `ask`, paced by the uplink's bucket | `transfer` works only over a link. Two depots behind NAT never have one, and a new disk must reach holders that are no neighbours of its own. So `ask` is needed anyway, and one way is less code than two. A depot that can be dialled prefers its neighbours as keepers |
| Who has which segment? | Holders are asked | In the catalog it is three more changes for each segment, and untrue once a disk is replaced |
| Does a list need a segment as soon as it is named? | No: it is a draft first | Otherwise the loss of one disk would refuse a list for want of values that are still in their documents |
| How does a value age? | By a count of hours in the catalog, from the first hour after it was listed | An old disk does not know the count, and would let its new values go early |
| A renamed depot | Its list is read together with the old one | To copy the values means settling each in two lists |

## Figures

`BenchmarkBacklog` in `daemon/lists`, and the same in the old package, with 200,000 short values. The machine was busy, so times are good to about a third.

| For each value | Before | After, blocks of 4 KiB | With blocks of 16 KiB |
|---|--:|--:|--:|
| processor, to list it | 3.6 to 4.1 µs | 1.4 µs | 1.0 µs |
| processor, to encode it for each keeper | 10 to 11 µs | none | none |
| the owner's disk, both files | 232 B | 34 B | 29 B |
| the link, for each copy | 20 B | 17 B | 14 B |
| a read of a key that has values | 15 to 17 µs | 45 µs | 91 µs |
| a read of one that has none | 0.3 to 0.4 µs | 1.0 µs | 0.7 µs |

A hit decompresses a block, opens a file and looks for marks. A cache of blocks would win most of that back, and has not been tried.

Three copies, in simulated time (`TestALongListIsCopiedAtTheSpeedOfItsLink`). The old lists could not be simulated, so they have no figure here.

| Values | The owner's uplink | Took | The owner sent | The link alone needs |
|--:|---|--:|--:|--:|
| 200,000 | `leo`, 15 Mbit/s | 8.9 s | 10.3 MB | 5.5 s |
| 50,000 | `geo`, 3 Mbit/s | 35 s | 2.6 MB | 6.9 s |
| 5,000 | 64 kbit/s | 34 s | 0.26 MB | 33 s |

One part is asked for at a time, so on `geo` the round trip sets the time.

**What every depot hears.** 64 listings took 170 changes, merges included. At about 100 bytes each, 600 depots that each list once an hour cost every node about 0.2 MB an hour, and their lists' ages 30 kB. That is arithmetic, and was not run on 600.
A write over a listed value has one more row, of about 50 bytes, and a later change deletes that. Each value can be settled only once, but a swarm in which one write in ten does so would send about 0.3 MB/s more to each node. That is the price of never listing a settled value again.

## What the simulator and the tests found

- A check of the files queued one job for each, and no decision is made while a job runs. On a slow disk nothing was ever copied.
- A purge ran before the marks had been folded, so a discarded value could stay on disk for 40 hours.
- Parts shrank whenever a round trip took over 2 s, so a page across several geostationary hops came at 1 KiB a time.
- A node that had been alone went on believing so, and let go of values that no other disk had.
- A folder did not say whose it was until a moment after its first segment, so a depot that stopped then and was renamed did not inherit.

## What is left

- A backup has whole segments. In a list of over 64 KiB, a settled value's bytes can be in a new backup for up to 20 hours, though it is never listed.
- A holder fetched one segment of a list at a time, and one part of that. On `geo`, a new disk with some 40 segments to a list was still fetching a minute after the heal in 2 of 400 histories. It [now fetches four](bugs/new-disk-fetches-a-list-one-segment-at-a-time.md).
- The two releases cannot read each other's lists, so during an upgrade a list must be asked for at a depot of its owner's release.
- A list of the previous release is carried over by each of its holders, so it is sent a few times over before merging drops the repeats.
- A backup of the previous release names its segments only when it is restored. So it can still list values that were settled over 30 days before.
- The code is no smaller. We guessed that 1,800 lines would go. The protocols of editions did, but a file format, its repair and a catalog came, and 500 lines that read the old format.
