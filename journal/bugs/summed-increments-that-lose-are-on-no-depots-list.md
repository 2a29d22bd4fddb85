# Increments that an epoch had summed are on no depot's list of lost writes, if a late value beats them

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a counter that an epoch has summed, and a depot that was away and gave that field a value that is no integer. The amount is under the document's `conflicts`, but names no depot and has no id. Nothing is lost; write the amount again.

**Found by:** a developer, while fixing [the same for increments that were beaten first](epoch-takes-beaten-increments-off-their-depots-list.md).

## How it showed

The conflict had no writer, so no depot's outcome listed it.

## The cause

An epoch adds a counter's increments into one sum, and forgets who made how many.

## What failed

[A patch](../patches/summed-increments-that-lose-are-on-no-depots-list.patch) has a sum of format 10 name each writer's last increment, as format 8 did. It passes the reproduction, though the conflict still has no id.
It was measured with 600 writers and not kept. `tideline-lab bench rig --seed 11` gave these, once each, as bytes repeat exactly:

| A difference after three hours, MB | As it is | With the patch | With the patch, multiplied up |
|---|--:|--:|--:|
| `freight`, at a tenth of its size | 2.07 | 4.00 | 40 |
| `scatter`, at a fiftieth | 1.28 | 24.6 | 1,230 |

That last takes 98 s on a link of 100 Mbit/s. So every return under such a load would miss the 60 s, which is a worse bug than this one. It is the cost that [short sums](../190-short-sums.md) removed.

## What is left to try

No fold can know which counters will lose later, so the names must be kept somewhere for all of them. Each depot could keep its own, in a local table of the counters that it has added to. They would then go with its disk, and be on no other depot's copy of its list.

## The test

`lab/bugs/testdata/summed-increments-that-lose-are-on-no-depots-list` is expected to fail.
