# A write that damage took, and that an absent depot brings back, is quarantined though it raced nothing

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes damage to both copies of a write at its own depot, while every other depot that has it is away until the next epoch. Nothing is lost: retry the entry, whose reason is `recovered`.

## How it showed

A review of [the fix for writes that were hidden until every depot had been asked](bug-sound-writes-wait-for-every-depot.md) compared it with the promises. A write that raced nothing must land, and `recovered` is not one of the four reasons for the quarantine.

## The cause

Once an epoch has counted a change as empty, no replica can apply it: its number is inside the cut. So the depot that has it lists it, which at least ends the same way everywhere.

## The fix

None has been tried. That depot could retry the entry by itself, if nothing has written to its documents since the write was made. Two depots may both do so, which retries now allow.

## What it cost

Nothing so far.

## The test

The reproduction is `lab/bugs/testdata/given-up-write-that-raced-nothing-is-quarantined`.
