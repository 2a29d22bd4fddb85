# A retry erases increments that an earlier double retry had restored to the same counter

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes two depots that each retry the same two entries of a deleted counter before they hear of each other, while one deletes the document in between and the other adds to it. Retrying that last increment then takes the second entry's out of the counter. Retry at one depot only.

## How it showed

The check against the promises found it in `retries` (seed 297691, at `mix/settle/38/` and `mix/settle/229/`), soon after [two retries of one entry became the same write](bug-delete-after-a-double-retry-is-undone.md).
With the swarm at rest, a counter stood at 1,048,576, and one entry held an increment of 16,384. The retry of that entry left the counter at 16,384, and nothing was listed.

In the reproduction the counter is 10, and a retry of 100 gives 100. That happens in all four orders of the retries, if the depot added before its second retry, and in none if it added afterwards.

## The cause

It has not been traced, nor tried on an earlier build. The depot's second retry wrote its increments into the document that the other had deleted. It seems that to settle that depot's entry there takes those too, though they now count in the living document.

## The fix

None has been tried.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/retry-erases-increments-that-a-double-retry-restored/run`, on three real nodes, which is expected to fail.
