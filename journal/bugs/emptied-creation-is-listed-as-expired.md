# A creation whose values had all been removed is listed as an empty `expired` entry

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes two creations of one key that merge, a put that removes all the values of one, and a write at that one's depot after its `ttl`, before it has heard of the other. Discard the empty entry. Nothing is lost.

**Found by:** one of 60,000 mutated tales.

## How it showed

C created a document for a second. B, which had created it too, took that in, removed C's value, and gave it a longer deadline. C found its own expired, and wrote to the key again. After B's next write, C's creation was listed as `expired`, with nothing in it.

## The cause

An Expiry does not name its own writer's earlier ones, since that writer's last word speaks for them. B's next deadline became its last word. So its earlier lifting of the deadline seemed to have raced the one by which C's creation was cleared, and contested it.

## The fix

From format 10 on, no Expiry contests a later one of its own writer's in its incarnation (`State.contests`).

## What it cost

Nothing.

## The test

Its tale is in `lab/sim/testdata/tales`.
