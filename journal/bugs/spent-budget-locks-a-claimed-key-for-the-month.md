# A linked partial leaf whose budget is spent refuses every plain write to a key that it has claimed, for the rest of the month

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (--monthly-budget, spent; one conditional write).
Promise: L2, L8 and PL6; docs/leaves.md#the-budget: its own writes are "never held back".
Expected: the hold can be released.
Got: the claim gets 202, and never shows. Each plain write to its key gets 503 after 5 s, while the link is sound, and the leaf says that its next update is next month.

--control gives the leaf a budget that lasts.

## The cause

3553b8e7. The write waits for the claim to show (store/awaited.go), and Hurry sets aside the budget's wait, but not its room
(leaf/pace.go, setTerms), so no update comes. Before that commit the write got 200, and raced the claim.

## The fix

A write that waits for a claim to show has the leaf fetch that, whatever its budget. So claims that are released by plain writes can take a leaf past its budget, by an update each.

## The test

`TestAClaimCanBeReleasedThoughTheBudgetIsSpent` in `lab/leafsim`.
`lab/bugs/testdata/spent-budget-locks-a-claimed-key-for-the-month` stages it on real nodes.
