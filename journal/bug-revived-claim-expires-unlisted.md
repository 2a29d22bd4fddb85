# A claim that loses and then stands again can expire unlisted, by a deadline that it had not heard of

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a conditional write that races a `ttl` and loses to a rival, another write to that document at the same depot, and then the rival's own loss. The claim's values show until the deadline, and then go with the document, where they should be listed as `expired`.

**Found by:** the check against the promises, on real nodes (`deadlines`, seed 1270206). It shows at `6b3581bf` too.

## How it showed

A batch of A's claimed a crane and a slot, and A then gave the slot a `ttl`. B had heard of neither, and claimed the slot too. B heard that it had lost, and patched another field of the slot.
A's batch then lost the crane, so B's claim stood again. After the deadline its value was in no list, which breaks P1 and P59. Without B's patch it is listed, and so it is if it never lost.

## The cause

A write in sight of a deadline leaves a Touch, which accepts that deadline for its writer's earlier values too, but for those that it names. It names only those that are live (`editor.acceptDeadlineIn`). A claim that has fallen for now is not, so it counts as due when it stands again.

## What is left to try

A trial also named the writer's fallen claims, which is one line, and the reproduction passed. It came too late to be tested further, so it was not kept.
It needs the tales, and a look at counters and at the lost claims that the cache moves to its annex. A Touch must also not grow with every claim that its writer has lost.

## The test

`lab/bugs/testdata/revived-claim-expires-unlisted`, on real nodes, is expected to fail.
