# A write to a key under @home/ that is sent again across the upgrade takes effect twice

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. An increment of a key under @home/ that 450e2491 took, sent again to the same node with the same Idempotency-Key after the upgrade, gets 503 home_closed and, once the zone is opened, is applied a second time.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: S4 (docs/api.md#sending-a-write-again): sent again to the same node with the same Idempotency-Key, a write takes effect
once and gets the same `change`, for ten minutes and across a crash. Also U1, and H4: after `home_closed` "nothing happened".

What a user does: an application on 450e2491 keeps a counter under @home/depot0/, and increments it with an Idempotency-Key. The depot
is restarted on this release, so the client sends its request again. It gets 503 home_closed until the operator runs
`tideline home open depot0`, as CHANGELOG.md says to, and then it gets 200.
Expected: the first `change`, and a counter of 5. Got: a new `change`, and a counter of 10 on every depot, marked final.

With --control the counter's key is outside @home/. Shown in 3 runs of 3.

## The cause

450e2491 filed the receipt under receipt.KeyOf(key). For a key in a zone this release looks only under Scope.KeyOf(key), whose last three
bytes differ (internal/storage/receipt/scope.go, used by internal/replica/home/grant.go), though the old receipt is still in the book.

## The fix

Before it grants or forwards, a node looks for the same request under the plain form of its key, and answers from that receipt. A keyed write to a zone pays one more lookup in memory.

## The test

`TestAWriteFromBeforeItsZoneIsNotMadeAgain` in `lab/zonesim`.
`lab/bugs/testdata/repeated-write-counts-twice-once-its-zone-is-opened` stages it on real nodes.
