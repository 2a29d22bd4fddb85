# At a leaf with --urgent, a WAIT that runs out answers 0, though depots have all of its writes

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. At a leaf with --urgent and one depot of three down, WAIT 3 answers 0 just after WAIT 2 answered 2 for the same write.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: R5, WAIT waits "until that many other depots have this node's writes on disk, and answer[s] how many do" [docs/redis.md#commands].

What a user does: at a ship's leaf with an urgent prefix, while one depot of three is down, sends HSET and then WAIT 3 2000.

Expected: 2, as `WAIT 2` has just answered on the same connection, and as a leaf without --urgent answers.
Got: 0, so the application takes a write that is on two depots for one that has not left the ship.

With --control the leaf has no --urgent. Shown in 3 runs of 3.

## The cause

internal/daemon/urgent/route.go, Leaf.AwaitCopies, lets the lane use up all of the time. It then gives the other node none
in which to ask, and answers with the smaller count.

## The fix

Both nodes ask at once, each with the whole wait. It costs nothing.

## The test

`TestAWaitThatRunsOutCountsTheCopiesOfBothKindsOfKey` in `e2e`.
`lab/bugs/testdata/redis-wait-answers-zero-at-a-leaf-with-urgent-keys` stages it on real nodes.
