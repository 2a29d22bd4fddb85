# A read a minute at a home that is out of touch makes a full leaf ignore its pace and its budget's spreading, and spend its month in minutes

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (a zone's home is cut off, as a ship often is).
Promise: L8, docs/leaves.md#the-budget: "The leaf spreads what is left over the rest of the month, and slows its pace to fit".
Expected: at --pace 30m, the failed reads cost their own bytes, as before 3553b8e7.
Got: each fetches a whole update of every key. Over 4 MB of 5 are gone in three minutes.

--control leaves the home in touch.

## The cause

3553b8e7, a regression. Homes.giveUp (home/forward.go) sets `lacked` once a minute, and hurryForHomes then calls Hurry, which skips the budget's wait.

## The fix

A failed request fetches nothing. The next one for that zone goes to the upstream, which points to the home that it knows.

## The test

`TestALeafFindsAZoneWhoseOldHomeHasClosed` in `lab/leafsim`.
`lab/bugs/testdata/failed-requests-to-an-absent-home-spend-a-leafs-month` stages it on real nodes.
