# Setting a counter in sight of an increment that was later given up erased another depot's increment

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took damage to every copy of an increment, and a depot that had seen it, set the counter, and stayed away for two epochs.

## How it showed
A review had such a depot set a counter to 0 while another added 8. It ended as 0, and the 8 was listed nowhere.

## The cause
A set notes the totals that it saw. One that an epoch covers, and that is missing, was taken to have joined the sum, so that much of the sum counted as seen. But a total that was given up is missing too.

## The fix
A total has joined the sum only if the sum names an increment of that writer's that is as late. No plain total of a writer with a hole [joins a sum any more](recovered-increments-count-twice.md).

## What it cost
One more lookup for each such reading.

## The test
`TestASetThatSawALostIncrementTakesNoOtherInItsPlace`, in `internal/replica`.
