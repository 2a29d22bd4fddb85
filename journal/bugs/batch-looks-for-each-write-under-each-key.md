# A large batch with a long `Tideline-After` took 17 s of processor time

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** No release had it. It came with [the wait for a batch's keys](batch-does-not-wait-for-tideline-after.md). Other clients were not held up: their slowest write took 53 ms.

**Found by:** two testers who attacked the fix for [a batch that did not wait](batch-does-not-wait-for-tideline-after.md), on real nodes.

## How it showed

A batch of 1,000 keys that named 2,900 changes took 17 s on a real node, though all had long been shown.

## The cause

Each key was looked up once for each change. A scan likewise went through its prefix once for each.

## The fix

The node reads the header once, keeps each writer's last change, and looks up each key or prefix once for all those writers.

## What it cost

A request that names several writers waits for a moment at which none of them has a change waiting under its key or prefix. Before, each could have its own moment.

## The test

`TestABatchLooksForAllTheWritesThatItFollowsAtOnce` in `internal/server/httpapi`.
