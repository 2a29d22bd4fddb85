# Bringing an expired document back by the runbook gives it a value that had lost a race, and refuses the one that it showed

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q8 (docs/formats/rules-api.md#retrying-an-entry): "Where several entries have one field, it leaves the latest value there.
That holds across pages and requests". K9 (a key's newest entry first), and docs/runbooks/quarantine.md#what-expired: "If several
depots had written to a document, retry each one's entry."

What a user does: two depots that are out of touch set a booking's berth. The later, 9, wins. The booking expires by a wrong ttl.
The operator retries each depot's lapsed values by filter, in the order of their names. A filter takes only one depot.

Expected: berth 9, as the booking showed when it expired.
Got: berth 2. The entry with 9 is refused, along with its other field, as "its document has another value by now". Nothing in the
entries tells the loser from the winner but their times.

With --control the second write has seen the first.

## The cause

State.dueIn and byWriter (internal/crdt/deadline_lapsed.go) hand out beaten values among their writer's others, unmarked,
and Lists.reviving (internal/daemon/lists/lapsed.go) takes whatever shows for newer, though a retry of an older entry wrote it.

## The fix

An entry names its fields that had lost, and a retry gives those the earliest time, so that they give way in either order. The entries' own times would not do, since each is that of its writer's last change to any field.
It costs a fold one more layout for each expired document that has several writers, which was not timed. Entries that an older build listed name none, so there the second retry is still refused, and stays listed.

## The test

`TestALapsedDocumentComesBackAsItShowedWhicheverDepotIsTakenFirst` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/retry-of-lapsed-values-restores-the-value-that-had-lost` stages it on real nodes.
