# A document that was deleted before its deadline is listed as lapsed for good, and a retry by filter brings it back

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: K13 (docs/promises.md#lapsed-values): only what a deadline took is listed as lapsed. M7 and S9: what a delete had seen
never comes back.

What a user does: a cut-off depot cancels its own booking, with a plain delete, before the deadline. The majority compacts after the
deadline. The link returns, and another epoch passes. The operator brings back that depot's lapsed bookings by filter.

Expected: the cancelled booking is not among them, as it is not if the delete arrives before the epoch.
Got: it is listed as lapsed and final, at the very depot that deleted it, and the retry restores it on every node.

With --control the majority does not compact during the outage.

## The cause

the fold hands the values out (editor.endByDeadline, internal/crdt/deadline_lapsed.go), and nothing takes an entry off the
list when a write that had replaced or deleted them in time arrives later (internal/protocol/lapsed).

## The fix

A late delete that meets its document's epitaph gives a retraction, which travels to the list as a lapsed value does, and hides what the delete had seen. A page works it out as soon as the delete arrives, and from format 10 on a fold stores it.
To write marks with every offline delete of a document that has a deadline was rejected, since it would double the rows of a backlog of locks. So was a search of the backlog at each adoption, which is on the path of a rejoin.
It does not help once the epitaph has gone. A retraction stays for `--keep-lapsed`, so a value whose `ttl` was longer is listed again after that. Both are [an open bug](cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused.md).

## The test

`TestADocumentThatWasDeletedInTimeLeavesTheListOfLapsedValues` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/retry-of-lapsed-values-brings-back-a-cancelled-booking` stages it on real nodes.
It used to compact once, and so passed without the fix when that epoch left the booking alone. It now waits until an epoch has taken it.
