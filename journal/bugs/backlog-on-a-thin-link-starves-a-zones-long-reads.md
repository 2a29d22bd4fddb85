# While a home sends a backlog over a thin link, reads with ?at=home of a document over 16 KiB get 503, though it is in touch

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a backlog on a link of 1 Mbit/s, with no --uplink.
Promise: H7, a read with ?at=home, of up to about 1 MiB; docs/homes.md: home_unreachable means that the home is out of touch.

A home writes 8 MB of ordinary documents. Another depot then reads a document of 24 KB at the home, one read at a time.
Expected: each is answered in a few seconds, as on f4a07a2b. Got: some get 503 after 10 s.

With --control the document has 12 KB.

## The cause

new with 1f3c279e. Ask.emptyOutbox (internal/protocol/ask/outbox.go) lets a long frame in only while the link has under 64 KiB
queued, of whatever traffic, and drops it after 3 s. Sync keeps the queue above that, so the answer never gets its turn.

## The fix

A zone's long requests and answers have 64 KiB of each link's queue to themselves, at every hop. The host counts the bytes that have left a link, which says when that share is free again. So a burst still queues little, and a backlog cannot keep them out.
A higher threshold was rejected: a backlog may hold 384 KiB, and a burst that filled as much would stop live changes.
Other long frames, such as pages of another depot's lists, have no share, and still wait for a short queue.

## What it cost

One atomic addition for each frame that is sent. It was not timed.

## The test

`TestABacklogStarvesNoPressingAnswer` in `internal/protocol/ask` fails without the fix. The test of a burst now plays both kinds of answer.
`lab/bugs/testdata/backlog-on-a-thin-link-starves-a-zones-long-reads` stages it on real nodes.
