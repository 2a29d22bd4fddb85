# Where only one depot can be dialled, returning depots hold back their changes for 15 s in vain

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes `--homecoming`, a large return, and a swarm with a single hub. Converging takes 15 s longer, or a multiple of that if depots return one after another. Nothing is lost.

## How it showed

In history 89 of `TestHistoriesInAStar`, three depots waited 15 s once the faults had ended, and then a fourth did. All were current after 55 s, and their clocks still differed after 60.

## The cause

A call needs two folders that can be dialled, so no node asks for a ballot. A returner offers without looking at that, and gives up only after `callWithin`.

## The fix

A returner now offers only if it knows of two depots that can be dialled. And where too few of those have stayed, the call is general, so that any can fold ([journal 251](../251-a-homecoming-where-nobody-stayed.md)).

## The test

`TestNobodyWaitsForAHomecomingWhereOnlyOneDepotCouldFold` in `internal/replica`.
