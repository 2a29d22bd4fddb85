# A cut-off depot whose clock is set up to 30 s ahead reads a live hold as absent, and grants it again

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a clock that was set 2 to 30 s ahead during an outage. Holds then ended that much early at that depot, with no alarm.

**Found by:** a model testing the fixes to clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, T10, T11, T15. The depot granted a claim on a live hold. That claim then stood everywhere, and the quarantine was empty.

## The cause

With no neighbour to ask, `readAgainst` took a step ahead of under 30 s for a sleep. It did not ask the machine how long it has slept, as it does for a longer one.

## The fix

Where the machine can say how long it has slept, a step ahead of over 2 s beyond that is a leap: the node keeps its neighbours' time, and raises the alarm. Other systems than Linux cannot say, and still take any step ahead for a sleep.

## What it cost

A virtual machine that is paused for 2 to 30 s while cut off keeps a slow time until it hears a neighbour, as after a longer pause. Holds last that much longer there.
A node that restarts with its clock so set waits up to 5 s to hear its neighbours' time. No write does more work while the clock is right.

## The test

`TestACutOffDepotsClockThatIsSetALittleAheadEndsNoHold` in `internal/replica` fails without the fix. `lab/bugs/testdata/cut-off-depot-gives-away-a-live-hold-if-its-clock-is-set-under-30-s-ahead` plays it on real nodes.
