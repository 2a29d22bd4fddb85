# One bad bit in an old table made a depot throw away its sound later tables

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took damage to a table at a depot that held the last copy of another's writes.

## How it showed
100 writes were confirmed on two disks, and their writer was wiped. One bit was flipped in an older table of the survivor. The swarm converged with none of them.

## The cause
The overlay kept only the tables before the first bad one, and deleted the rest, on the assumption that peers had it all.

## The fix
The later tables are renamed `.ahead`, and a repair first flushes the memtables so that they are among them. Each writer's changes in them are applied as soon as they follow on from the clock. A file of the log whose changes follow such a gap is kept in the same way.
A repair that ends with fewer changes than were held raises an alarm that counts them, until the next restart.

Peers' changes in the damaged table itself are still given up whole, since nobody can tell whose entries the bad block held.

A review saw the test fail with only this fix taken out. It found that a table which the disk had refused [was not tried again](passing-read-error-keeps-a-depot-down.md) until a restart.

## What it cost
The kept tables take their room until the clock covers them, and for good if a gap never closes.

## The test
`TestSoundTablesAfterADamagedOneAreKept`, in `internal/storage/store`.
