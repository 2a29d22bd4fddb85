# Two epochs after a plain write has beaten a partial leaf's conditional write, a read at that leaf neither shows nor lists the acknowledged value

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a race, and two epochs.
Promise: S2, S9 and L13: the same read at your node lists your beaten write, for claims too; a leaf's values that lose stay in every node's conflicts.
Expected: "Ada" under conflicts, until the field is written again. Got: conflicts {} and quarantined [].

With --control the leaf's write has no condition.

## The cause

replica/proxy, Depot.write, makes the claim as the depot's own, so the depot sifts the value into its superseded list, which only its own reads consult.

## The fix

A depot withdraws no folded value from a key that it may have written for a partial leaf. That value stays a conflict everywhere, as a leaf's own does.

A fold forgets which values had conditions, so the depot notes the key before it writes, by 16 bits of its hash. The note that `revert` uses covers a whole kind of key, and would have kept most of a hub's beaten values in its documents. A note for each key would grow without bound.

It costs a depot up to 65,536 empty documents, and one more sync for a forwarded write whose note is new. Some of its own clients' beaten values stay conflicts too, the more as the notes fill up. Claims that were made before the upgrade have no note.
A homecoming goes by the epoch's rules, and not by the notes. By the code it spares claims that it folds itself; one that an earlier epoch has folded was not tried.

## The test

`TestAPartialLeafsBeatenClaimStaysAConflict` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/partial-leaf-forgets-that-its-claims-value-was-beaten` stages it on real nodes.
