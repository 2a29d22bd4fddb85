# With the overlay's list of tables lost, a table from another swarm was taken in

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a table from another data folder in `overlay/`, and the loss of `overlay/tables`.

## How it showed
It was read from the code, and a test then showed it: the node held another swarm's writes as if a peer had sent them.

## The cause
Only the list could tell a foreign table, by its checksum. Without the list, every table in the folder was salvaged.

## The fix
Each table now has its folder's number, as the logs do. One with another number is renamed `.stray`, and is not used.

## What it cost
Eight bytes in each table, whose format is now version 4. The tables that a restore makes have no number until they are merged, and are trusted.

## The test
`TestWithTheListLostOnlyThisFoldersTablesAreSalvaged`, in `internal/storage/store`.
