# Two epochs after a plain write has beaten a partial leaf's conditional write, a read at that leaf neither shows nor lists the acknowledged value

**Status:** open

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

## The test

`lab/bugs/testdata/partial-leaf-forgets-that-its-claims-value-was-beaten` stages it on real nodes.
