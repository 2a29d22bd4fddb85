# A delete by `EXPIREAT` left the document's superseded values listed

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took `EXPIREAT` or `PEXPIREAT` with a time that had passed, at a depot that listed a superseded value of that document. No release had it.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

The document was deleted, but its superseded value stayed listed. A new document of that key then read with a conflict on a field that it never had.

## The cause

Since [an earlier fix](redis-expireat-in-a-transaction-is-late.md), the store decides whether such a step is a patch or a delete. The node still took it for a patch when it cleared the list.

## The fix

The node asks what the step came to, by the time with which the store made it.

## What it cost

Nothing.

## The test

`TestADeadlineThatHasPassedClearsTheListAsADeleteDoes` in `internal/daemon/superseded`.
