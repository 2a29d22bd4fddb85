# A removed field comes back with its older value, if another depot retried the same two entries in the opposite order

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes two depots that are out of touch and retry the same two entries for one field in different orders, and a removal at one of them before they meet.

## How it showed

One depot retried `{"x":3}` and then `{"x":4}`, and removed `x`. Another retried 4 and then 3. The document ended as `{"x":3}`, though the removal had seen both values. In any other order it holds for both retries.

## The cause

A copy that was overwritten in [a ring](bug-retries-in-opposite-orders-lose-both-values.md) never takes its twins, even once the value that overwrote it has been removed.

## The fix

None yet. A write that is no retry, and replaces a ring's last copy, could count as replacing all the copies that lead to it. That must not hold if a later retry has named it, or the field may lose every value again.

## What it cost

Nothing.

## The test

The reproduction is `lab/bugs/testdata/removal-is-undone-by-a-ring-of-retries`.
