# A sink's delete cascades to a live document's row that row-level security hides from it

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took `ON DELETE CASCADE` between two sinks' tables, and row-level security on the one that refers. The row lost the columns that the office added. No document was lost.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

The sink found no row that referred to the one that it was deleting. The cascade took a hidden one.

## The cause

`checkCascades` counted the rows that the sink's role could see, and a cascade takes no notice of row-level security.

## The fix

If row security applies to the sink in the table that refers, the sink cannot tell what a delete would take. So the delete waits, and is logged.

## What it cost

Every delete waits in that case, even if the policy hides nothing. They are made once the sink's role has `BYPASSRLS` or owns that table.

## The test

`TestSinksDeleteWaitsForATableThatItCannotSeeWhole` in `e2e`.
