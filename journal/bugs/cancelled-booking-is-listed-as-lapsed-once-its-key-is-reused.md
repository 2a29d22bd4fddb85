# A document that was deleted before its deadline stays listed as lapsed if its epitaph has gone, and a retry brings it back

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A cut-off depot must delete a document in time, and return after an epoch has expired it and its epitaph has gone, as when that key has expired again. Look through lapsed values before you retry them by filter.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

A cut-off depot cancelled its booking in time. The others expired it, used the key for another booking, and expired that too. After the depot's return, a retry of its lapsed values brought the cancelled booking back.
K13 says that only what a deadline took is listed. It showed in 2 of 2 runs.

## The cause

A late delete [retracts the lapsed value](retry-of-lapsed-values-brings-back-a-cancelled-booking.md) only if it meets its document's epitaph (`State.retract`, `internal/crdt/deadline_lapsed_shown.go`). [An epitaph can be missing in several ways](late-write-is-listed-once-its-epitaph-has-gone.md#the-cause).

By reading, there is a second way. A retraction has no `ttl`, so it is kept for `--keep-lapsed`, while the value is kept for its `ttl` if that is longer (`internal/protocol/lapsed/listing.go`). The value is then listed again.
That has not been staged, since `--keep-lapsed` is at least an hour.

## The fix

Any late delete of a document that an epoch has forgotten gives a retraction, which names the incarnation. A final value names its own too, unless its writer created it. A retraction is kept for as long as any value that its list has.
No hash changes. A value in another writer's document takes about 12 bytes more. A delete that comes an epoch after another delete of the same document now adds a retraction to the list of each writer that it had seen. That was not measured.

## The test

`TestADeleteInTimeRetractsOnlyItsOwnDocumentThoughTheEpitaphHasGone` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused` stages it on real nodes. With `--control` the key is not used again, and the booking stays deleted.
