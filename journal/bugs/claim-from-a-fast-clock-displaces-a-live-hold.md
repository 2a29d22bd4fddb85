# A claim from a depot whose clock is ahead displaces a final hold that has not expired, until the next epoch

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a hold with a `ttl`, and a claim on it at a depot whose clock is ahead and has no witness; if the hold would run out before the next epoch, its holder loses it for good.

## How it showed

Ada's hold was final, with ten minutes to run. A depot whose clock was months ahead claimed the key, and every depot then showed Bea, and listed nothing.
Ada cannot renew what does not show. So an epoch ten minutes later finds the hold expired, and makes Bea's claim final.

## The cause

This is what is left of [the fast clock](fast-clock-destroys-live-documents.md). All depots must give a claim one verdict, so only an epoch's time can refute it.

## The fix

A node that has a witness for its clock looks at every tick for takeovers whose deadline is still ahead, and whose timestamp is over a minute in the future. It writes a *rebuttal*: a record that it held that writer's changes at this time (`crdt/deadline_rebuttal.go`).
Those claims then fall on every depot, whatever its own clock says, and with them all that built on them. The holder can renew again. A fold applies the same test, so it also catches a hold with under a minute to run.

The claim still shows, as provisional, between its arrival and the rebuttal: one tick and one sync of the disk. To hide it sooner, each depot would have to judge by its own clock. Depots with the same changes would then disagree, and a batch would show in part.
Where no node has a witness, as with two depots whose clocks differ, nothing can say which is wrong, and the epoch decides. A claim that first arrives after the deadline is like an honest one made at the deadline.

The model excused any such claim until an epoch. It now does so only at a depot that does not know the time, and only writes that found the document absent can vouch for a deadline.

A review found that [a few slow depots felled honest claims](slow-depots-rebut-honest-claims.md), and narrowed the rule. It saw no way for a rebuttal to undo a final claim, or to make replicas differ.

## What it cost

A new kind of Record, of some 40 bytes, from each depot that gets such claims before it gets another's rebuttal. One more item in the replay for each takeover.

## The test

`TestADepotThatKnowsTheTimeRebutsAClaimFromAFastClock` in `internal/replica`, and `rebuttal_test.go` in `internal/crdt`. It has the merge alone, so it was given a step for the node's tick.
