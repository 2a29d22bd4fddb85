# After a slow write, the counts of lost and of unshared writes can be too high by a thousand or more

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a batch that runs for some tenths of a second while other writes go on at its depot. A loss's alarm, the count of unshared changes and a backup's summary may then overstate, and never understate. No document is affected.

## How it showed

A review of [slow writes](bug-batch-on-a-wide-document-stops-all-writes.md) found it by reading. In the reproduction a depot makes 242 writes, and after damage counts 5 as lost and 1,163 as stranded.

## The cause

A slow write is drafted aside, and leaves change numbers free for the writes that overtake it. Those that they do not take stay unused. All three figures subtract one change number from another.

## The fix

None has been built. These were worked through:

- **Number the draft afresh when it is logged.** Entries, claims and a transaction's record all hold its numbers, some inside their values.
- **Remember the unused numbers in memory.** That mends the count of unshared changes until the next restart, and so not a loss, which is found at a start.
- **Store them.** The log's witnesses and the store's inventory would each need a count of writes beside each writer's last number, since the span that skipped may be the very one that is lost. That would do, and changes both formats.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/skipped-change-numbers-are-counted-as-writes/run`, which is expected to fail.
