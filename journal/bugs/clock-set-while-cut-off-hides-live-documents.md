# A cut-off depot whose slow clock is set reads its own live documents as absent until it meets the others

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a depot that started cut off with a slow clock, a write with a `ttl`, and the clock being set before the link was back. Nothing was lost.

**Found by:** a developer, by reading.

## How it showed

A depot whose clock had stood still took a booking for an hour. Its clock was put forward by three, and the booking read as absent for as long as the depot stayed cut off.

## The cause

The node saw the leap and noted it, but [put its deadlines off](clock-that-stood-still-shortens-a-ttl.md) only once it was sure of the time.

## The fix

It puts them off by each leap ahead at once, since no time to live can have run out in a leap. The new deadline is unsure like the old, and so is corrected in its turn when the true time is known.

## What it cost

A write for each such document at each leap. The document reads as absent from the leap until that write, which is usually a tenth of a second.

## The test

`TestAClockThatIsSetAtACutOffDepotShortensNoTimeToLive` in `internal/daemon/node`. `TestAClockThatIsMendedInTwoStepsTakesNoValueBeforeItsTime` in `internal/crdt` plays random histories of it.
