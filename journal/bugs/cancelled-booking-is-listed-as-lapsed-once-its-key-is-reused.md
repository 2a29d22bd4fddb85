# A document that was deleted before its deadline stays listed as lapsed if its epitaph has gone, and a retry brings it back

**Status:** open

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

## What could be done

Let a retraction name the values by their changes alone, so that it needs no epitaph, and keep it for as long as any value that it hides. Neither has been tried.

## The test

`lab/bugs/testdata/cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused`, on real nodes, is expected to fail. With `--control` the key is not used again, and the booking stays deleted.
