# A confirmed value that raced the removal of a counter is destroyed by any later put that changes only some other field

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. A value that raced a counter's removal stays a conflict with no winner and never moves to its list; any depot's put that changes only another field then destroys it, unlisted.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: M7, a value that raced a removal "is kept: it shows, or else is listed as superseded" [docs/promises.md#concurrent-writes];
K1, it is kept for 30 days, and "a put that leaves the field as it shows does not count" [docs/formats/rules-kept.md]; M4, a put writes only what it changes.

What a user does: `fee` has once been incremented. A cut-off depot sets it to 50. Another depot, a little later, removes it. After
the link heals the document has no fee, and 50 is under `conflicts`, through epochs. A client at a third depot reads the document, changes `ship`, and puts it back.

Expected: 50 shows, or is still listed, as it is when it lost to a value.
Got: it is in no read, conflict or list, at any depot.

With --control the other depot sets the fee to 0 instead. Shown in 3 runs of 3.

## The cause

internal/crdt/write_field.go, editor.put, calls removeFields for every member that the body lacks, whether or not that shows, and this
names the beaten value. And aside_withdraw.go (hopeless, isHopeless) never moves a value to its depot's list if what beat it was a counter's removal.

## The fix

From format 10 on, an edit leaves the conflicts of a field that it does not change. A put passes over a member that is absent already, and an edit beneath an object outranks what that has beaten without replacing it (`editor.assertObject`). The value stays under `conflicts` until a patch names its field, or its own depot writes there. `lab/model` checks the rule.

## What it cost

Such a conflict stays in the document, on every depot.

## The test

`TestAnEditLeavesTheConflictsOfFieldsThatItDoesNotChange`, in `internal/crdt`. `lab/bugs/testdata/put-of-another-field-erases-a-value-that-raced-a-removal` stages it on real nodes.
