# Two copies of every write, and a list of every file

2027-01-05

**Status:** in use. It replaces the limit that [entry 25](25-mending-the-log.md) accepted. [Entry 53](53-a-hole-in-a-writer.md) says what happens when both copies go.

**Summary:** a depot that is cut off holds the only copy of its writes, and we kept that copy in one file. A write is now acknowledged once it is in two, and the
superblock lists every file that the folder should hold. Damage to any one file costs no write, and is noticed. A lone client's writes are a quarter slower.

## The problem

Three trials on real processes, each with a depot that was cut off, showed the same weakness from three sides.

| Fault | At `d43f095` | At `f49e17a` |
|---|---|---|
| One block of 4 KiB in the log is zeroed | 2,701 of 3,000 writes lost, though the block held 22. The node answered 503 while it was alone | none lost; it serves |
| One bit flips in a table, and one in the own-writes log | every write lost, though each had a sound copy. The node then refused writes while it called itself current | none of 5,500 lost |
| The log's file is deleted while the node is stopped | 500 of 500 lost, with no alarm, and `verify` called the folder sound | none lost; an alarm; `verify` exits with 7 |

The first loss is so large because a clock cannot have holes: once change 301 is gone, change 323 cannot be applied. The second came of one checksum for a whole
file. The third came of trusting the folder's listing, so that a missing file looked like one that had never been needed.

The simulator had met only the second, once. It only flipped bits, and it excused any loss once the node had logged the word `LOST`.

## Options for the log

| | |
|---|---|
| More parity: rebuild a whole block, not a sector | It would cost 4 KiB for each fsync, and does nothing for a file that is deleted or cut short. Not built |
| Each record twice in one file, some blocks apart | One fsync, but the same blind spot. Not built |
| A second file, synced a second later | No delay for clients. But for that second the write has one copy, and a power cut that tears the page it shares with the next record takes it silently. Not built |
| A second file, synced at the same time as the first | After a power cut the second may have a write that the first lacks, without the peers' changes that it builds on. The node cannot tell that from damage. Not built |
| **A second file, synced after the first** | Chosen. A record in the second file proves that the first held it, so "damaged or torn?" has an exact answer |

We meant to fall back on the third if the second fsync cost too much. This is one node on one core, with small patches over HTTP, on a virtual disk, in three alternating runs of five seconds:

| | Before (`79fd69c`) | After (`f49e17a`) |
|---|---|---|
| One client, writes a second | 1,460; 1,552; 1,477 | 1,141; 992; 1,146 |
| One client, median wait | 0.60 to 0.64 ms | 0.79 to 0.91 ms |
| 64 clients, writes a second | 12,046; 10,811; 11,834 | 9,687; 9,823; 12,337 |
| 64 clients, 99.9th percentile | 35 to 42 ms | 29 to 36 ms |

A depot makes about 50 writes a second, so we kept it. On a disk whose fsync is slow, a write waits about twice as long as before; we have not measured one.

## The own-writes log

Once a checkpoint has emptied the log, the node's writes are in the overlay and in the own-writes log. Our first plan was to salvage from both when both are damaged. That cannot be made exact.
A table is sorted by key, so a bad block takes a little of writes from all over it, and nothing says which. A span rebuilt from what is left could differ from the one that a peer holds under the same numbers.

So the own-writes log is stored twice instead, in records of about 4 KiB. The second copy has them in reverse, so that the same damage to both files, such as the loss of their ends, hits different writes.
Receipts are stored twice too, or one flipped bit would let a retried increment count twice.

## The inventory

A checksum cannot show that a file is gone. The superblock now lists each file with its least length, and a clock that the overlay must reach. Each log file starts with a label that names its folder and itself, and
the two files of a segment tell each other once a second how long they are. That costs two more saves of the superblock at each checkpoint.

A test takes every file of a used folder, and deletes, empties, halves, zeroes, or swaps it with each other one. Each time `verify` and the node must notice, and every write must still show.

## The simulator's excuses

The simulator now notes which bytes of which files each write's fsyncs covered, and which bytes it has damaged. A write may be lost only where the two overlap in both files. For the own-writes log the rule is coarser: both copies of a file,
and the overlay. The alarm is no longer an excuse but a further duty. With the own-writes log skipped, and the node duly logging `LOST`, the eleventh history fails.

## What we got wrong on the way

- **A new segment could be dead on arrival.** Its fsync succeeded, the sync marker after it failed, and nobody looked until a client's write seven seconds later. The simulator found this within 1,000 histories.
- **We took a torn second file for proof of nothing.** If one file is damaged and a power cut has torn the other, the node cannot know that it has seen the last write. It now says that writes *may* be lost, which can be a false alarm. We prefer that to silence.

## What is left

If both files of the log are cut short at the same point after a crash, the folder is just what it would be had those writes never been made. No record on the same disk can tell.
