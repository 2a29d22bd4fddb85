# A stock of 97 that expires comes back as -3, if the increment reached the swarm after the epoch that took the document

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: K9 (docs/formats/rules-api.md#values-kept-aside): "A counter is one number, in the entry of the depot that set it", and
K7: what a deadline takes can be restored. D4: no node shows a value that nobody wrote.

What a user does: a depot puts a stock of 100 with a ttl, is cut off, and takes 3 in time. The majority compacts after the deadline.
The link returns, and another epoch passes. The operator retries that depot's lapsed values by filter.

Expected: 97.
Got: -3 on every node. The entry with 100 is refused, and its retry by id would give 100.

With --control the majority does not compact during the outage.

## The cause

each fold hands out what it finds (State.handOut, internal/crdt/deadline_lapsed.go), so the set and the late increment are two
entries. A retry by filter takes the newest first, and Lists.reviving (internal/daemon/lists/lapsed.go) then refuses the base.

## The fix

A retry by filter now joins a set and increments that lapsed with one document, in either order. That came with the fix for [merged creations](lapsed-counter-is-added-to-a-set-that-had-lost.md). They stay two entries, and a retry of the set by its id replaces what shows, as any such retry does.

## The test

`TestARetryInBulkLeavesALaterDocumentAlone` in `internal/crdt` has both orders.
`lab/bugs/testdata/retry-of-a-lapsed-counter-restores-only-its-late-increment` stages it on real nodes.
