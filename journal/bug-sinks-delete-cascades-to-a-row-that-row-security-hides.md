# A sink's delete cascades to a live document's row that row-level security hides from it

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes `ON DELETE CASCADE` between two sinks' tables, and row-level security on the one that refers. The row loses the columns that the office added. No document is lost.

**Found by:** a tester who attacked the sink's latest fixes, on real nodes.

## How it showed

The sink found no row that referred to the one that it was deleting. The cascade took a hidden one.

## The cause

`checkCascades` counts the rows that the sink's role can see, and a cascade takes no notice of row-level security.

## The fix

None has been tried. A table on which `row_security_active` is true could count as one that the sink may not read.

## What it cost

Nothing so far.

## The test

`lab/bugs/testdata/sinks-delete-cascades-to-a-row-that-row-security-hides`, which is expected to fail.
