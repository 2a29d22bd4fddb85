# Setting, deleting or claiming a total that many batches have added to costs more with each of those batches

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen to a depot that has had no epoch for hours, if it sets, deletes or puts a condition on a counter that its conditional or waiting batches add to.

## How it showed

After 800 bookings that each added to a total, one write that set the total was over three times as large as after 200. By that measure it passes the 64 MiB of a row after about four million, and is refused. It read the whole document meanwhile, while other writes waited.

## The cause

Each transaction's increments are a running total of their own, since it may fall. A set lists every total that it saw. A claim on the field rests on every one that may fall.

## The fix

It is half made.

- A claim now names only the batches since the claim that it follows. That one says which it rests on, by a witness at the end of its value, and the new one falls with it (`crdt/totals.go`). Before, every claim on the total named them all and read the whole document, so their cost grew with the square of the outage.
- A write that must read a long history is drafted outside the queue, so writes to other documents no longer wait for it.

A set or a delete still lists every total, and so does the first claim after a long run of batches.

A range with exceptions was worked through for a set, and does not do by itself. An epoch may have added part of the range to the counter's sum, on a depot that lacks the rest. That depot cannot tell how much of the sum the set saw.
What is left to try: have the sum keep each writer's share, from which that follows. Uniting sightings must then allow for ranges, in Taken and Due too.
For the first claim, the replay would have to know which batches add to which field, and records do not say.

## What it cost

A claim's value may be longer by a dot for each writer, and one for each lost batch. The cache keeps the totals since the last claim apart, up to eight times the square root of their whole number. A claim after more than that reads the document whole.

## The test

`TestAClaimOnATotalNamesOnlyTheBookingsSinceTheLast` and `TestAClaimOnATotalFallsWithEveryBookingThatItSaw` in `internal/crdt`, and `TestAWriteThatReadsALongHistoryHoldsUpNoOther` in `internal/storage/store`, show what is fixed.
The reproduction, which still fails, is `lab/bugs/testdata/setting-a-busy-total-names-every-batch`.
