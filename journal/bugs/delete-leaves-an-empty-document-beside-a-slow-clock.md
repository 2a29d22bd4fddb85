# A delete can leave an empty document showing at its own depot, after retries beside a slow clock

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** In format 8. The one known case takes a depot whose clock is an hour slow, short deadlines, and two depots that delete and create one key while one of them retries empty entries. The key still answers `{}` after a delete. No value was lost in it.

**Found by:** the simulator, in one of 5,500 fresh tales of retries with deadlines. It shows at `6b3581bf` too.

## How it showed

A depot deleted a document that it showed as `{}`, and then still showed `{}`. So it did not read its own write.

## The cause

A creation that has been cleared away may go by a deadline that lies in another creation. If a delete ends that other one, the deadline goes, the clearing is void, and the first comes back.
`editor.endAll` knew that, and ended those whose deadline lay in the document. Here there were two steps: the creation that showed went by the deadline in a second cleared one, which went by the document's. The delete ended the second, and so uncovered the first.
The slow clock and the retries only served to make such a chain.

## The fix

In format 9 a delete follows the chain to its end (`State.goesByTheDocumentsDeadline`).

Ending every cleared creation that goes by another's deadline is shorter, and was rejected: it would also end those that the delete does not disturb, which a late renewal could still have brought back.

## What it cost

One more End, in such a delete.

## The test

`TestTalesThatOnceFailed/delete-uncovers-a-twice-borrowed-deadline` in `lab/sim`.
