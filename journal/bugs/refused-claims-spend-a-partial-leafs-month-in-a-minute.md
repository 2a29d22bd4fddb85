# A client that tries once a second for a lock that is taken makes a partial leaf spend its whole month's budget at once, after which it takes no updates

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: L8 and L4, docs/leaves.md#the-budget: the leaf spreads what is left over the month. Only the questions themselves are exempt.
Expected: at --pace 10m, a 412 costs its own bytes.
Got: each fetches a whole update of all the leaf's other keys. 3 MB are gone in half a minute, with budget_spent.

--control makes no claims.

## The cause

3553b8e7 mends this only for reads, and says so in reads-at-home-spend-a-partial-leafs-month-in-minutes.md, which is marked fixed.
proxy.Forwarder.send calls Hurry after a refusal, not HurryWithinBudget.

## The fix

A refusal, a depot's or a home's, fetches an update only if the budget would allow one then. [One for a version](partial-leaf-on-a-budget-gets-412-for-hours-for-the-version-it-shows.md) still does at once.

## The test

`TestRefusedClaimsKeepToTheBudget` in `lab/leafsim`.
`lab/bugs/testdata/refused-claims-spend-a-partial-leafs-month-in-a-minute` stages it on real nodes.
