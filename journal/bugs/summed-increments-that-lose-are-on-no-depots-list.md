# Increments that an epoch had summed are on no depot's list of lost writes, if a late value beats them

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a counter that an epoch has summed, and a depot that was away and gave that field a value that is no integer. The amount is under the document's `conflicts`, but names no depot and has no id. Nothing is lost; write the amount again.

**Found by:** a developer, while fixing [the same for increments that were beaten first](epoch-takes-beaten-increments-off-their-depots-list.md).

## How it showed

The conflict had no writer, so no depot's outcome listed it.

## The cause

An epoch adds a counter's increments into one sum, and forgets who made how many.

## What is left to try

The sum does name each writer that has ever added to it. But it cannot tell whose increments a set has since replaced, so to go by that would list a loss for depots that had none. To keep a sum for each writer would cost every counter that many amounts, in every snapshot and in every set.

## The test

`lab/bugs/testdata/summed-increments-that-lose-are-on-no-depots-list` is expected to fail.
