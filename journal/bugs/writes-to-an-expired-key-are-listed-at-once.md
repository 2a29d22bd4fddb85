# After three creations with different deadlines, a key reads as absent and a plain write to it is at once listed as expired

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: three depots must create one key at once, one must make two of those permanent, and another find a different two expired; nothing is lost.

## How it showed

A shrunk tale. A patch of an absent key was acknowledged, and the key stayed absent, with the patch listed as `expired`.

## The cause

A reader goes by the creation's own deadline, which has passed. Its clearing is judged by the write that lifted that, and so is void. That write lies in a creation which was cleared by a third one's deadline, so it is not inherited.

## The fix

Each incarnation now has one Expiry that it goes by, wherever that lies (`State.assignExpiries`). Its clearings are judged by it, and a reader goes by the latest of those among the incarnations that stand.
A write that finds the document expired names that one, so its clearings always hold at its own depot. A fold that ends the creation in which an Expiry lies copies it into those that still go by it.

A review took out the reader's half of the fix, and then the fold's. The test fails without either.

## What it cost

Nothing.

## The test

`TestACreationKeepsADeadlineThatLayInOneThatIsCleared`, in `internal/crdt`.
