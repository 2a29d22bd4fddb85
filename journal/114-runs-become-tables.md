# Runs become tables

**Status:** in use for creations, deletes and transactions, and for all rows on format 8. Other rows are [read in place](195-runs-read-in-place.md). It builds most of what [entry 74](74-deferred-flushes.md) left out.

**Summary:** a long run used to be unpacked whole, logged, hashed into the memtable on the loop, and sorted again by a flush. All the runs that are waiting are now merged straight into one table of the overlay, a block at a time and off the loop.

## The problem

These are a node's processor seconds in 90 s of a return on `scatter`, at full size on 30 nodes. It took in about six million rows meanwhile.

| Work | Seconds |
|---|---|
| its clients, who stand for twenty depots | 32 |
| flushing memtables | 11 |
| live sync | 10 |
| the garbage collector | 10 |
| scanning the overlay to make runs | 9 |
| unpacking runs | 6 |
| logging and applying them | 3 |

A run is in key order when it comes, so most of the flush only undid what the memtable had done. The node's memory peaked at 1.5 GB, and another's at 2.1.

## The design

A job takes the first waiting run of each writer, up to 32 of them, and merges them into a table. The table is listed durably and then shown, so the runs are in no log.
A node that falls behind has more runs waiting, and so makes fewer and larger tables, which its reads then need not look into one by one.

Runs still go through the memtable if they come to under 512 KiB together, if their writer has changes in a memtable, or if they are out of order.

| Option | Verdict |
|---|---|
| Read a packed run in place | Its blocks are 32,768 rows long, and its keys may be named by their places in a snapshot. A read of one key would take milliseconds |
| One table for each run | 200 tables at 600 depots, which would then have to be merged |
| Join one writer's runs too | It would save a third of the rows on 30 nodes, but a run that is made from that table again could not be cut into pieces |
