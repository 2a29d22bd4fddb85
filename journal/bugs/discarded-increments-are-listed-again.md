# Increments that an operator had discarded returned to the quarantine

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen if two depots on different epochs each discarded some of one counter's increments.

## How it showed

Two increments raced a delete, and both were discarded. The converged swarm listed one of them again.

## The cause

The two discards were made at different levels of the sum, and only the larger amount was kept.

## The fix

The same as for [increments that the delete had seen](quarantine-lists-increments-that-the-delete-saw.md): sightings are now united exactly. The model holds a discarded increment to be gone under any id. One story in `internal/crdt` had expected the wrong answer, and now expects the right one.

A review ran the reproduction again, which held, and tried no variants.

## What it cost

Nothing more.

## The test

`TestSightingsOfDifferentEpochsAreUnitedExactly` in `internal/crdt`.
