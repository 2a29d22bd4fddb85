# 731. Live changes pass while a backlog is judged

**Status:** built. It is tested by holding a judgement still, and has not been timed on real nodes.

**Summary:** runs are now judged on a fork while the store goes on applying live changes. The fork then catches up, and only its last step holds them off.

## The problem

The store applied one thing at a time, and the runs that it took together were one thing. Behind a region's 300,000 claims, live changes waited 43 s. With a `ttl` the longest step was 94 s.
[The flat judge](730-the-flat-judge.md) brought that to 14 to 16 s, and the target was 2.

## The options

| | |
|---|---|
| Take fewer runs at a time | The claims of depots that were in touch build on one another. Nearly all would wait for the last part, which would then take as long as the whole |
| Show a judgement in steps | A view would have verdicts that match no set of changes, and so could show a double grant |
| **Judge first, and take the lock afterwards** | Built, in `view/backlog.go`. A swap already prepares its replay in this way |

The fork is told of every record, delete and deadline that shows meanwhile. It judges those, again and again, for as long as it gains. The usual admission then goes on from it.

One thing differs from a swap. A replay ignores the deletes on a key that no batch edits, and reads them from the overlay if one comes to. But the overlay lacks the runs until the end. So the fork keeps those that it would have ignored.

## What is left

- If the store swaps meanwhile, the fork is thrown away, and the runs are judged again while live changes wait.
- So they are if a second set of runs comes while one is being judged.
- A live change that wakes a backlog which was waiting for it is still judged in one step.

`TestLiveChangesPassWhileABacklogIsJudged` stops a judgement at its first read, and meanwhile applies rivals, makes a checkpoint, or swaps.
