# A cut-off depot goes back to its outvoted clock when that is set by a second, and grants a live hold again

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a clock that is 2 to 30 s wrong, and that is set by a second or two during an outage.

**Found by:** a model recording clients on real nodes, with wrong clocks and damaged files. The kind and rank are model-labelled.

## How it showed

A depot knew its clock to be 25 s fast. Set 1 s further, it took on the whole error, read a live hold as absent and granted it again, with no alarm. `f4a07a2b` did the same. That breaks T1, T10 and T11.

## The cause

`readAgainst` in `internal/replica/walltime` went by the raw clock after a step that is too small to count as a leap, and so forgot the error that the neighbours had outvoted.

## The fix

A clock that the neighbours had outvoted by over 2 s, and that is still as wrong, stays outvoted. The depot goes on by their time, plus any sleep that the machine reports. A machine that cannot tell of its sleeps still goes by its clock.

## What it cost

One comparison, in a read of the time that follows a step.

## The test

`TestACutOffDepotsOutvotedClockThatIsNudgedEndsNoHold`, in `internal/replica`.
`lab/bugs/testdata/cut-off-depot-goes-back-to-its-outvoted-clock-when-that-is-nudged` stages it on real nodes.
