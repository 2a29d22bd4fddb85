# A hold that expired while its depot was off comes back if that depot boots with a reset clock

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a hold that a depot granted after it had started cut off, and a reboot that reset its clock before it had met anybody.

**Found by:** a tester of the fixes for wrong clocks, on real nodes.

## How it showed

C granted a hold for 20 s by a right clock. It was off for 23 s, and booted in touch, an hour slow. Every depot then showed the hold for 20 s more, and refused a claim.

## The cause

After the reboot C went by the time at which it had last run, so its time leapt by the length of the stop when it heard the others. It took that as proof that it had been so slow before the reboot too. That was so for long stops from the first, and for short ones since [a later fix](slow-clock-at-a-quick-restart-shortens-a-ttl.md).

## The fix

A depot that had no cause for doubt, and boots with its clock reset, counts later leaps only as a doubt about what it wrote before. A doubt revives nothing.
That does not help [if the clock stands still](clock-that-stands-still-revives-an-expired-hold.md).

## What it cost

After a stop of over 30 s, such documents are [listed when they expire](right-clock-is-doubted-and-expired-values-are-listed.md). If the clock really was slow before, with nothing to show it, they are listed early where they used to be put off. A byte for each range in the file `time`.

## The test

`TestAClockThatIsResetAtABootRevivesNothingFromBefore` in `internal/daemon/node`.
