# Just before it swaps to a homecoming's epoch, a depot lists a value as superseded that it still shows

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes `--homecoming`, and a read at a returning depot between its listing and its swap. The value has really been beaten, in the epoch that is about to show. Nothing is lost.

## How it showed

In history 4037 a depot on epoch 3 answered with a value, and had the same value in its superseded list. Nothing that it held had beaten it.

## The cause

[The fold drops a backlog's beaten values](212-a-fold-drops-beaten-values.md), so `Store.Adopt` lists them before the depot shows that epoch. Otherwise they would be missing from its reads for a while.
But the list shows them at once, while reads go by the old epoch until the swap.

## What is left to try

The order is the safe one. A listed value could carry the number of its epoch, and be left out of answers from an earlier one.

## The test

`lab/bugs/testdata/value-is-listed-as-superseded-while-it-still-shows` is expected to fail.
