# Bringing an expired document back by filter still gives it a value that had lost, if one rival was an object, and refuses all that it showed

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: two depots that create one key while apart, one with text and one with an object in a field, and an expiry.
Promise: K9 and Q8; rules-api.md: a retry by filter "replaces only a value that had lost to its own before the deadline".

Expected: {"berth": {"quay": 9}, "ship": "Ada"}, as it showed. Got: {"berth": "none"}; the winner's whole entry is refused.

With --control the winner is a number.

## The cause

Across merged creations, `State.sharesOf` looked only for a later value at the very same path. So it missed a winner above or below it.

## The fix

It lays out the values of all the merged creations together, as a read does, and marks those that lose. Only the expiry of a merged document does more work.

## The test

`TestALapsedDocumentComesBackWithoutWhatHadLost` in `internal/crdt`. `lab/bugs/testdata/lapsed-booking-comes-back-with-the-text-that-an-object-had-beaten` stages it on real nodes.
