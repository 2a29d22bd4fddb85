# A value that lost to an object is destroyed by any depot's increment or patch of a member of that object

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the core on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: K1 (docs/promises.md#superseded-values): a superseded value stays for 30 days, "unless an operator discards it, or a client
of that depot deletes the document, or writes that field again". M5 makes it superseded, and it is none of the values that
docs/formats/rules-kept.md says never move to their depot's list. Also S2.

What a user does: a cut-off depot replaces the object `cargo` with a text. The majority edits a member of it a little later, and
wins. After the link returns and two epochs, the text is a conflict. A third depot then increments cargo.scans.

Expected: the text stays in its depot's reads, or on its list.
Got: it is in no read, conflict or list at any node, nor among that depot's lost writes.

With --control the third depot increments a field outside that object.

## The cause

State.isHopeless (internal/crdt/aside_withdraw.go) takes only a Value for a rival, so a value that an object beats is never
listed. editor.assertObject (write_field.go) then writes the object again over it, at any edit beneath it.

## The fix

From format 10 on, an edit leaves the conflicts of a field that it does not change. A put passes over a member that is absent already, and an edit beneath an object outranks what that has beaten without replacing it (`editor.assertObject`). The value stays under `conflicts` until a patch names its field, or [its own depot patches a member](own-depots-patch-of-a-member-erases-its-beaten-value.md). `lab/model` checks the rule.

## What failed on the way

At first a depot's edit left its own beaten value too. A delete then listed its members, and could not list the value beside them.

## What it cost

Such a conflict stays in the document, on every depot.

## The test

`TestAnEditLeavesTheConflictsOfFieldsThatItDoesNotChange`, in `internal/crdt`. `lab/bugs/testdata/increment-of-a-member-erases-another-depots-value` stages it on real nodes.
