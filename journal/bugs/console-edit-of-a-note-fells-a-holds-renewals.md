# A note that an operator adds in the console fells the renewals of a hold at another depot, so the hold ends early and a rival is granted it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to compaction and the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an ordinary fault (a second without a link).
Promise: T2, and M3: racing writes to different fields merge. The fix's own account of its cost (journal/bugs/
console-save-erases-a-concurrent-write.md) is only that an edit may beat a claim "on the same field".

A client holds a crane, and renews it as the guide says: a patch of {} with a ttl and If-Match. At a depot whose link is down for a
moment, an operator adds a field "note" in the console. Then the client renews for an hour, and the link returns.
Expected, and so with f4a07a2b: the hold has its note and its hour. Got: the renewal is `lost-claim`, the hold ends at its
old deadline, and a rival's claim gets 200. The operator is told only "Saved".

With --control the operator only looks.

## The cause

947cf851 gave each console write if_match (writeIfUnchanged in internal/server/console/static/editor.js). That makes it a
claim, and every claim is a rival of a conditional put, delete or renewal. The comment that it removed warned of this.

## The fix

An edit of a batch may have `check_only`: its condition is judged under the writers' lock, and it then merges as a plain write. All of the console's writes have that.

## The test

"an edit is no rival of another depot's claim", in `e2e/console/quarantine.test.js`.
`lab/bugs/testdata/console-edit-of-a-note-fells-a-holds-renewals` stages it on real nodes.
