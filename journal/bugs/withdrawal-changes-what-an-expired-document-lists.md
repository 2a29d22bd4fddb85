# Withdrawing a superseded value changed what an expired document listed in the quarantine

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a value that lost to a write with a `ttl`, and had not seen that write. Nothing was lost.

**Found by:** a tester of the core, on real nodes, from a breach of P34 and P53 in the scenario `heavy`.

## How it showed

A value raced the write that set its document's deadline, and lost. At the deadline every node listed it as `expired`. Seconds later the entry left the quarantine by itself, and the value was only `superseded`.
If the value had set a counter, the next epoch listed an increment that it had replaced.

## The cause

A depot withdraws its beaten values once an epoch holds the winner, and took no notice of a deadline. But expiry lists what raced the deadline, beaten or not, and leaves out the increments that any set took.

## The fix

A depot withdraws no value on which its document's expiry depends: one that would be listed, or a set of a counter. A value that goes with its document is withdrawn as before.

A depot that has not heard of the deadline may still withdraw one. The value is then in its list of superseded values, and every node agrees once the two changes have met.

## What it cost

Such a value stays a conflict on every node, until its field is next written or the deadline is gone. A renewal that has seen it frees it too, unless it is a set.

## The test

`TestAWithdrawalDoesNotChangeWhatADeadlineLists` in `internal/crdt`.
