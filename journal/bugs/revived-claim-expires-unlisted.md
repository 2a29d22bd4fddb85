# A claim that loses and then stands again can expire unlisted, by a deadline that it had not heard of

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a conditional write that races a `ttl` and loses to a rival, another write to that document at the same depot, and then the rival's own loss. The claim's values show until the deadline, and then go with the document, where they should be listed as `expired`.

**Found by:** the check against the promises, on real nodes (`deadlines`, seed 1270206). It shows at `6b3581bf` too.

## How it showed

A batch of A's claimed a crane and a slot, and A then gave the slot a `ttl`. B had heard of neither, and claimed the slot too. B heard that it had lost, and patched another field of the slot.
A's batch then lost the crane, so B's claim stood again. After the deadline its value was in no list, which breaks P1 and P59. Without B's patch it is listed, and so it is if it never lost.

## The cause

A write in sight of a deadline leaves a Touch, which accepts that deadline for its writer's earlier values too, but for those that it names. It names only those that are live (`editor.acceptDeadlineIn`). A claim that has fallen for now is not, so it counts as due when it stands again.

## The fix

There are two parts. Whatever a deadline takes now lapses, so a wrong judgement of what was due can no longer lose a value.

And a Touch now excepts its writer's claims that have lost only for now, and that had heard of no deadline, with their increments (`State.mayComeBackUnaware`).
To name them all would make each write as large as its depot's backlog of lost claims. So it names the last in each field that shows, which is the one that takes that field if the run of them stands again.
A first try named the last in every field. But the cache moves fields that do not show to its annex, and a write then differed from one to the whole document.
Any other claim that stands again is listed as `lapsed`, and not as `expired`.

The encoding is unchanged, so this holds in format 8 too.

## What it cost

One dot in a Touch for each field with such a claim, until an epoch decides it.

## The test

`TestAClaimThatStandsAgainIsQuarantinedByADeadlineThatItHadNotHeardOf` and `TestATouchDoesNotGrowWithItsWritersLostClaims` in `internal/crdt`.
