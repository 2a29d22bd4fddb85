# While a long batch edits a document whose old deadline passes, the home expires no other hold, and its scans show them

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (a batch of some seconds in a zone).
Promise: T1 and H9, the home deletes a document at its deadline; Z6, a long batch holds up only writes to its own keys.

A yard has a ttl of 3 s, and a crane one of 4 s. A long batch renews and edits the yard. A client scans the crane at the home.
Expected: it is gone from its deadline on. Got: each scan takes a second and shows it, until the batch ends.

With --control the yard's first deadline is an hour off.

## The cause

e249273e and 1f3c279e are incomplete. There is one expiry job (Homes.tendDeadlines, internal/replica/home/expire.go), and it waits
for the yard's reservation. Node.awaitExpiry then gives up after a second, and the scan does not go by deadlines itself.

## The fix

The home's own jobs wait for no slow write. They leave a document that one is busy with, and look at it again a second later. A scan or a Redis command that reads that very key waits for the batch, as a read by key did already.

To let the other holds expire would have made things worse by itself. An expiry overtakes the batch, which is then drafted again, and would have found its own document past the old deadline. So an edit that was in time for a deadline stays in time for it.

## The test

`TestAnImpatientScriptWaitsForNoSlowOneAndHoldsUpNoOther` in `internal/storage/store`, and `TestAnEditThatWasInTimeIsInTimeWhenItIsDraftedAgain` in `internal/replica/home`.
`lab/bugs/testdata/long-batch-on-an-expiring-document-stops-a-homes-other-expiries` stages it on real nodes.
