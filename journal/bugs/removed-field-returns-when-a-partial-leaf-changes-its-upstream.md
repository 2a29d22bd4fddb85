# A field that a cut-off depot has removed comes back everywhere, in silence, because a partial leaf that had put the document earlier moved to another upstream

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an upstream that is cut off from the swarm a little before it loses its leaf. No disk is lost.
Promise: D5, D2, B7.
The depot sets a crane, the ship puts the order with that crane, and the depot, having seen that put, removes the crane. No two clients' writes race.
Expected: no crane once the depot is back, as before.
Got: crane 7 at every node, with no conflict and no entry. The same if a put with If-Match left the crane out.
If the depot sets another crane, 7 shows as a conflict; if it deletes the order, {"crane": 7} is quarantined as the ship's.

With --control the ship patches the order.

## The cause

044ae550, a regression. The leaf restates whenever its new upstream lacks a change, though the old one is only away (extract/apply.go, lackedBy).
The restated value has a new dot, which no write that had seen the original names, so it does beat what the original would not.

## The fix

The change that caused it was taken back. [The bug that it had mended](partial-leaf-loses-half-of-its-put-with-its-upstream.md) has another fix.

## The test

It has no test in Go.
`lab/bugs/testdata/removed-field-returns-when-a-partial-leaf-changes-its-upstream` stages it on real nodes. The leaf now rightly takes no update there, so the script also goes on once it has that alarm. Its verdict is as it was.
