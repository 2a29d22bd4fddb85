# Two current depots differ in a write that one of them gave up, for as long as the swarm cannot compact

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes damage to every copy of a write, an absent depot that holds it, and a swarm that can commit no epoch when that depot returns, such as two restarted voters out of three. Nothing is lost, and the next epoch ends it.

## How it showed
A review let one of three depots give up a write, stopped the second, and brought back the third, which had the write. Five minutes later both were current, and only one showed it.

## The cause
The marks and the real changes have the same numbers, so the two clocks are equal. Only an epoch decides between them.

## The fix
None has been built. Calling every node with an undecided mark stale was weighed and dropped: it would keep a small swarm stale whenever one depot is away, though nobody differs.
Left to try: the loss's report could name the holes that were filled, and a node that holds the real changes could say that it is stale. To end the difference itself, it could send those rows to the others, since entries merge in any order.

## What it cost
Nothing yet.

## The test
There is only the expected failure. The reproduction is `lab/bugs/testdata/given-up-write-splits-a-swarm-that-cannot-compact/run`.
