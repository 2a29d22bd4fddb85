# An entry that had been retried or discarded came back, empty, when its document expired

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Rare: an operator must settle an `orphaned` creation that has a `ttl`, whose missing change then arrives, and whose deadline is contested.

## How it showed

Seven tales in which a fold added an `expired` entry with no values.

## The cause

The Settle named the creation by its transaction, which a fold forgets. The fold's End left the Create alone, as one that had raced the deadline.

## The fix

A fold's End takes all that is no longer live (`editor.leavesListed`).

## What it cost

Nothing.

## The test

The tale `retried-orphan-is-listed-again-by-expiry`, in `lab/sim`.
