# Runs are read in place

**Status:** in use on epochs in format 9. It overturns an option that [entry 114](114-runs-become-tables.md) rejected.

**Summary:** to take in a backlog, a node looked up every key, and decoded, spelt out, merged and compressed every row, at about 1,500 ns a row. It now checks the run, stores it as it came, and notes which places it has.
Rows are decoded when somebody reads them, which for most is once, in the next fold.

## The problem

On `freight`, a returning node takes in 3.65 million rows from 600 writers. They come as 24 MB, and became 319 MB of rows and 137 MB of tables.
A profile of one full-size node gave 1.9 to 2.6 processor seconds for looking up keys, 3.2 to 5.4 for making tables, 0.5 for telling watchers, and 1.8 to 2.7 for merging those tables afterwards.
That was over half of its return. The next epoch threw all of it away.

## The options

| Option | Gain |
|---|---|
| A heap for merging the runs | 18% of making tables, and 11% of merging them |
| A cheaper entropy coder | At most 0.6 s of 4.4 |
| **Static codes, a fresh start every 16 keys, and an index by place** | A spike took 90 to 135 ns a row, without checks, and without the 6% of rows that it could not take |

## What was decided

- **The format is the gate, and not each link's version.** An epoch is in format 9 only once every member has upgraded. So no run is ever packed twice, or converted for a neighbour.
- **A kept run lies in an ordinary table,** after its blocks. A file kind of its own would have needed its own listing, damage, salvage and extents.
- **Only plain edits are kept.** Creations, deletes, deadlines and transactions go in a run of the old kind beside them, so the judge sees what it always did.
- **Every row is checked on arrival.** That is a third of what is left. Without it, a malformed run would be found by a client's read, long after its sender could be blamed.
- **A run that outlives its epoch holds the old snapshot on the disk,** until a merge has spelt it out. Converting before the swap would have held up the swap. The price is that damage to the old snapshot then costs
  those tables, which are fetched again; and while the adopted snapshot is damaged, the node cannot pack those writers' changes afresh.
- **The bytes stay on the disk,** with a checksum in memory for every 512. The spike's index took 8 bytes for each key of each run and 4 for each key of the snapshot. A radix sort makes that 2, and 4 for every 256.
- **Watchers are told of the keys under their own prefixes.** A reset for each table would have had every client scan again fifty times in a return. A watch that was disconnected meanwhile is reset.
- **The scrub also waits while runs are taken in,** for ten minutes at most. It costs 16.6 s at full size.
