# Setting, deleting or claiming a total that many batches have added to costs more with each of those batches

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It could happen to a depot that had had no epoch for hours, if it set, deleted or put a condition on a counter that its conditional or waiting batches add to.

**Found by:** a developer, by measuring writes after a long outage.

## How it showed

After 800 bookings that each added to a total, one write that set the total was over three times as large as after 200. By that measure it passed the 64 MiB of a row after about four million, and was refused. It read the whole document meanwhile, while other writes waited.

## The cause

Each transaction's increments are a running total of their own, since it may fall. A set listed every total that it saw. A claim on the field rested on every one that may fall.

## The fix

Once a writer has eight such increments in a field, it marks its next totals as a *series* (`crdt/counter_series.go`).

- A set, a delete or a deadline names a prefix of the series: its last total, their amount, and those that had lost. The cache gives that without reading the document again.
- An epoch may have added part of that prefix to the counter's sum before the set arrives. So a series joins the sum in order, and the sum keeps how far each has come. From that follows how much of the sum the set saw.
- A batch's record says which series it adds to. A claim names a range of them, and the replay spells out the dependencies for itself (`crdt/counter_series_claim.go`).

An earlier half of the fix stays. A claim names only the batches since the claim that it follows (`crdt/counter_totals.go`), and a write that must read a long history is drafted outside the queue.

### What failed on the way

A range with exceptions does not do by itself: a depot that has summed part of the range, and lacks the rest, cannot tell how much of the sum the set saw.

The first form of the series had three faults, which were mended before it was merged.

- The fold's short cut wrote the sum without its account of the series. A late set then took none of the bookings that it had seen. The simulator found that once its depots began a series at the first increment.
- One total that stayed out of the sum held up all of its writer's later ones, for weeks if it had raced a deadline. A writer now goes on in another series. A total that an operator has settled joins the sum like the rest.
- A set listed every lost booking, even if it was shorter to list those that stood. It now takes the shorter way.

## What it cost

The formats of sums, sightings and records have changed. A counter keeps about 15 more bytes for each series, for as long as it lives. The cache keeps each writer's first eight totals apart.
Totals that follow one which waits or raced a deadline stay out of the sum with it, up to the epoch that shows this to their writer.

A write still grows with the bookings that have *lost* since the last epoch, or with those that stand if they are fewer. That is [another bug](lost-claims-and-claimed-members-slow-a-document.md).
A retry or discard still names each total in its quarantine entry.

## The test

`TestAWriteToABusyTotalDoesNotGrowWithItsBookings` in `internal/crdt`, and `TestWritingOverABusyTotalCostsNoMoreAsAnOutageGoesOn` in `internal/storage/store`.
`TestASeriesCountsAsItsTotalsDoOneByOne` plays each random story with series and without, and compares every count and verdict. The other tests in `crdt/counter_series_test.go` are for the faults above.
Half of the writers in the simulator and the tales begin a series at once.
