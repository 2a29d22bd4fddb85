# Where only one depot can be dialled, returning depots hold back their changes for 15 s in vain

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes `--homecoming`, a large return, and a swarm with a single hub. Converging takes 15 s longer, or a multiple of that if depots return one after another. Nothing is lost.

## How it showed

In history 89 of `TestHistoriesInAStar`, three depots waited 15 s once the faults had ended, and then a fourth did. All were current after 55 s, and their clocks still differed after 60.

## The cause

A call needs two folders that can be dialled, so no node asks for a ballot. A returner offers without looking at that, and gives up only after `callWithin`.

## What is left to try

A returner could give up as soon as it has heard a majority, and knows of too few depots that can be dialled. That changes other histories too, so all must be played again.

## The test

That history is expected to fail, and `lab/sim/testdata/open.txt` names it.
