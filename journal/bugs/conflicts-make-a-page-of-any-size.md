# One page could take a gigabyte, if its documents had large conflicts or superseded values

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes hundreds of neighbouring documents in each of which a large value has been beaten.

## How it showed

It was found by reading. One page then held all of 20 small documents, each with a superseded value of a megabyte.

## The cause

Superseded values were added to a page after its size had been settled. A query and the list of conflicts did not count any conflicts.

## The fix

Every page counts them, and ends at 16 MiB with a `next`.

## What it cost

Such pages are shorter.

## The test

`TestSupersededValuesCountTowardTheSizeOfAPage` in `internal/daemon/superseded`.
