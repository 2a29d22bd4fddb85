# A lone depot with a slow clock that is killed just after an epoch loses its last writes with a `ttl`

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a swarm of one depot with a slow clock, a crash within a tenth of a second of an epoch, and the clock being mended before the next start.

**Found by:** a tester of the fixes for wrong clocks, on real nodes.

## How it showed

The depot compacted, took a booking for 30 minutes, and was killed. Once its clock was mended, that booking was absent and in no list, while an earlier one showed.

## The cause

It was a gap in [the fix for lone depots](lone-depot-whose-clock-is-set-shortens-a-ttl.md). The epoch made the node sure of its time, so the deadline was not marked as unsure. But its saved record still called that change unsure. The node went by that account of it, which applies only to marked deadlines, and never reached the one that it keeps as a lone depot.

## The fix

It looks at both accounts, and goes by the slower. If it was alone, the deadline needs no mark.

## What it cost

Nothing.

## The test

`TestALoneDepotsLeapCountsForChangesThatItsRecordStillDoubts` in `internal/replica/walltime`.
