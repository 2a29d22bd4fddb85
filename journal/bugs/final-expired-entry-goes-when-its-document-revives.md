# An `expired` entry is called final, and then goes when a late write revives its document

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a deadline that a depot set before its clock had been checked, a write that raced it, and a third depot that had created the same key while cut off and then gave it longer to live. Nothing is lost: the entry's values show in the document instead.

## How it showed

The scenario `partials` broke P48 and P53 with the seed 3080209, at b0d07492. An increment was listed as `expired` with `"final": true` at three nodes. Once a fourth had returned, it counted, and the entry had gone.
It needs no leaf. Whether 450e2491 does the same has not been tried.

## The cause

A fold leaves a cleared document unended while its deadline is unsure, or a renewal may be waiting, so a later deadline can still revive it. But its entries were called final as soon as an epoch held their writes.
Nothing in the simulator could see that: the model held only claims to their final outcomes, and no tale had an unsure deadline.

## The fix

An entry is final only once a fold has ended its incarnation. That is worked out at each read, so it holds in both formats, and no epoch changes.

The model now requires that a value in a final entry stays listed, on that epoch and all later ones, until a write settles or replaces it (`lab/model/final.go`). In some tales depots cannot check their clocks.
Without the fix, 4 of 1,500 random tales with deadlines broke that rule.

## The test

`TestTalesThatOnceFailed/final-entry-of-a-revived-document` in `lab/sim`.
