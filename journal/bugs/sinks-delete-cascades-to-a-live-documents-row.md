# A sink's delete cascaded to the row of a live document

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a foreign key with `ON DELETE CASCADE` from a sink's table in PostgreSQL. No document was affected.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

One batch moved a booking to another ship, swapped its unique crane, and deleted the first ship. The booking's row was deleted and inserted again, with the default in the office's own column. Nothing was logged.

## The cause

The booking waited with its old row, which still referred to the ship. The database does not refuse such a delete, so the sink made it.

## The fix

Before a delete, the sink looks for cascading foreign keys that lead to any sink's table in that database, directly or through other tables. While a row that is not being deleted refers by one of them, the delete waits and is reported, as it would without `CASCADE`. The same holds for the deletes after a 410.
A cascade that reaches only the office's own tables works as before.

## What it cost

One query of the catalogue for each page that has deletes, and one more for each such foreign key. The row of a deleted document stays while it is referred to in that way, even by an office's row that leads no further.
If the sink may not read the table that refers, every delete waits.

## The test

`TestSinksDeleteNeverCascadesToALiveDocument` in `e2e`.
