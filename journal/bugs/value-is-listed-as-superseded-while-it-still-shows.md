# Just before it swaps to a homecoming's epoch, a depot lists a value as superseded that it still shows

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes `--homecoming`, and a read at a returning depot between its listing and its swap. The value has really been beaten, in the epoch that is about to show. Nothing is lost.

## How it showed

In history 4037 a depot on epoch 3 answered with a value, and had the same value in its superseded list. Nothing that it held had beaten it.

## The cause

[The fold drops a backlog's beaten values](../212-a-fold-drops-beaten-values.md), so `Store.Adopt` lists them before the depot shows that epoch. Otherwise they would be missing from its reads for a while.
But the list shows them at once, while reads go by the old epoch until the swap.

## The fix

The order is the safe one, so it stays. Such a value now carries the number of its epoch, and a page of the list leaves it out at a node that holds the change and shows an earlier epoch.
Reads of the document needed nothing, since they never give a listed value that equals the one shown. A write in that moment still takes the value off the list.

## The test

`TestAValueIsNotListedAsSupersededBeforeTheEpochThatBeatIt` in `internal/replica`. The first reproduction watched what the store handed to the list, which must go on coming before the swap. It now runs that test, which reads the list.
