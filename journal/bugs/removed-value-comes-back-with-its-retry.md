# A value that a client has removed comes back, if another depot had retried it and the original then loses

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a depot that has received a retry but not yet the claim that made the original lose, and a client there that removes or replaces the value meanwhile.

**Found by:** history 9518.

## How it showed

B's batch set a field, and lost a claim to D. C saw that and retried the entry. A received the retry before D's claim, so the original still stood there. A client at A put the document without that field. Once D's claim arrived, the field showed again.

## The cause

A's removal names the original alone in its causal context, although A held the retry too. That takes the retry only for as long as the original stands.

## The fix

In format 9, a write that removes or sets a value also names each copy of it that its depot holds and does not count: one whose retry waits, has fallen, or was taken over by a later retry (`takeLeaveOfUnshown` in `crdt/retry_farewell.go`).
It uses the farewell that already took a copy's original, so reading and folding are unchanged. A document with no retries pays nothing.

The same history with an increment in place of the value failed too, and still did after the first fix. Increments have no names, so the write takes the copy's running total, if all that this copied is in force in the document.

## The test

`TestTalesThatOnceFailed` in `lab/sim`, with the tales `removed-value-comes-back-with-its-retry`, `removed-object-comes-back-with-its-retry` and `removed-increment-comes-back-with-its-retry`.
