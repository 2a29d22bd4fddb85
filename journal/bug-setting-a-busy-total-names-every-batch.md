# Setting, deleting or claiming a total that many batches have added to costs more with each of those batches

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen to a depot that has had no epoch for hours, if it sets, deletes or puts a condition on a counter that its conditional or waiting batches add to.

## How it showed

After 800 bookings that each added to a total, one write that set the total was over three times as large as after 200. By that measure it passes the 64 MiB of a row after about four million, and is refused. It reads the whole document meanwhile, while other writes wait.

## The cause

Each transaction's increments are a running total of their own, since it may fall. A set lists every total that it saw. A claim on the field rests on every one that may fall.

## The fix

The cache adds those totals up, but such a write must have them apart, and so does without it. Finding each dependency was quadratic, and is no longer.

What is left to try: let a set or a claim name a writer's totals by a range, with the exceptions, as an End's witness does. That changes how sightings are united and folded.

## What it cost

Nothing so far.

## The test

It has none in the ordinary suite. The reproduction is `lab/bugs/testdata/setting-a-busy-total-names-every-batch`.
