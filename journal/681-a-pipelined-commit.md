# 681. One group in each file of the log

**Status:** in use. It keeps the two copies of [entry 52](52-two-copies-and-an-inventory.md), and their order.

**Summary:** While one group of writes is synced in the mirror, the next is staged and synced in the main file. The longest wait falls from four syncs to three.
On a fast disk the rate of writes is the same within the noise, since the processor is the limit there.

## The problem

On 600 nodes the slowest writes of a return took 162 ms, against a guard of 50. Traces on one node showed the slowest hundredth spending 66 to 98% of their time in a sync of the log, or behind one.
A group held one lock across both syncs, so a write that just missed it waited for four.

## Options

| | Longest wait, in syncs | |
|---|--:|---|
| Sync both files at once | 2 | After a power cut, damage cannot be told from a tear. Entry 52 refused it, and so do we |
| Only stage the next group early | 4 | It changes nothing on disk, and gains only where staging is slow. Not built |
| Stage early, and overlap the syncs | 4 | A write that comes just after the staging waits for one more group. Not built |
| **Stage once the main file is free, and overlap the syncs** | **3** | Chosen |

The second group takes a view of its own, since a client may have read a peer's change meanwhile. If that view lacks the first group, its entries are laid over it, just as an earlier write of the same group would be.
A group with a claim, a sift or a withdrawal is not overlapped, because entries are not all that it changes. So `contend` gains nothing.

The main file may now be two records ahead of the mirror after a crash. To allow that always would have hidden some damage. So a witness goes between two records that overlap, and only then is the gap allowed. It says how far the mirror was durable, which is as good a check.
The bytes are of the same kinds as before. If 0.4.0 is started after such a crash it raises `damage_found`, and keeps every write.

## What it gains

A store on a simulated disk, with 5,000 writes at random moments, 50 a second as at a depot. Waits are in ms: typical, p99, p99.9.

| A sync takes, ms | Before | After |
|--:|---|---|
| 2 | 4.0, 7.8, 8.0 | 4.0, 5.8, 6.0 |
| 10 | 26, 40, 40 | 20, 30, 30 |
| 30 | 89, 119, 120 | 73, 90, 90 |

So the guard of 50 ms holds on a disk whose syncs take up to 16 ms, where it was 12.

A real node, with `wrk` patching one field of 30,000 documents of 1.3 kB for 4 s, a few of them far oftener than the rest. Three alternating runs, in patches a second:

| Cores | Clients | Before (`910b0149`) | After (`038bdaae`) |
|--:|--:|---|---|
| 1 | 1 | 1,227; 1,231; 986 | 1,171; 1,065; 951 |
| 1 | 16 | 5,681; 5,664; 4,332 | 6,500; 5,275; 4,704 |
| 1 | 256 | 11,751; 11,845; 8,418 | 13,278; 7,491; 10,820 |
| 4 | 1 | 1,224; 1,028; 890 | 1,138; 975; 1,166 |
| 4 | 16 | 8,610; 7,356; 6,000 | 8,775; 7,847; 9,604 |
| 4 | 256 | 28,813; 28,119; 20,878 | 30,535; 23,297; 30,893 |

The machine drifted by a quarter during those runs, which is more than any difference. We had hoped for part of the 35 to 52% that leaving out the second sync gives. A sync there takes 0.3 ms, and much of that is the node's own core.

**What stands between one core and 12,000 patches a second from 16 clients** is spread thin. Of a profile on a crowded machine, 22% staged (13 of them to read the document), 14% wrote the answer, 11% synced, 12% allocated and 8% scheduled.

## What went wrong

- The first version kept each edit's entries for the next group. A batch of 1,000 edits to one wide document then held 87 MiB, and a test of homes caught it. The next group now filters what the first keeps anyway.
- A full disk could have failed the wrong write. If the second group found no room to pad the mirror, that ended the file while the first was on its way into it, and already whole in the main file. The second now overlaps only if there is room for both.
- The simulator has one thread, so it never overlaps groups. The store's tests stall the mirror instead: they fail each step of both groups, cut the power, and compare random histories with and without overlap.
