# A write that was due is listed as expired if its depot writes again in sight of a shorter deadline

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a deadline that was shortened and then renewed, and another depot that wrote both before and after it heard of the shorter one. Nothing was lost.

**Found by:** a tester of the merge, on real nodes.

## How it showed

A document had 30 s to live, and A shortened that to 22 s. B wrote a field before it heard of this, and another afterwards. A, which had seen neither, renewed for 31 s. The first field was listed as `expired`, though B had written it knowing that the document would be gone by then.

## The cause

A writer has one Touch in a document, which says what deadline it knew. The second took the place of the first. It rightly excepted the first write, which had raced the 22 s, but forgot that this was due by the 30 s.

## The fix

With each change or total that it excepts, a Touch keeps the deadline that the Touch before it had accepted for that.

## What it cost

About 16 bytes in a Touch for each such change, and one more byte in any Touch or Expiry that has lists.

## The test

`TestAWriteStaysDueThoughItsDepotHearsOfAShorterDeadline` in `internal/crdt`.
