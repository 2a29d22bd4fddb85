# A retry of lapsed values by filter merges an expired document's fields into a new document with the same key

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. A retry of lapsed values by filter merges an expired booking's {"paid": true} into a new booking with that key, though the runbook says it skips a document that has other values.

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: K9, "A retry by filter skips any document that has other values by now" (docs/runbooks/quarantine.md#what-expired).
  docs/formats/rules-api.md#values-kept-aside promises less, only that it changes no value that shows.
What a user does: depot0 puts booking/1 = {"ship": "Ada"} with a `ttl`, and depot1 patches in {"paid": true}. It expires. The berth is then booked for
  another ship: PUT booking/1 {"ship": "Bea"}. To bring back other bookings, the operator retries each depot's lapsed values by filter, as the runbook says.
Expected: booking/1 is skipped, and stays {"ship": "Bea"}.
Got: depot0's entry is refused, but depot1's is applied. Bea's booking reads {"paid": true, "ship": "Bea"}, for good, and the entry is off the list.

## The cause

internal/daemon/lists/lapsed.go, Lists.reviving and field.wouldChange, compare only the entry's own fields. They do not ask
  whether the document that shows is one that a retry brought back, or a new one.
Shown in 4 runs of 4. With --control the new booking has "paid": false, and both entries are refused.

## The fix

A retry is now one change, which is checked, written and settled under the writers' lock, by the code that retries quarantine entries (`crdt.Change.RetryKept`). [Journal 370](../370-one-retry.md) has the options and the cost. By filter it writes only to an absent key, or to a document that has nothing but copies from the same expired one.

## The test

`TestARetryInBulkLeavesALaterDocumentAlone` in `internal/crdt` states the rule.
`lab/bugs/testdata/bulk-retry-puts-lapsed-values-into-another-document` stages it on real nodes.
