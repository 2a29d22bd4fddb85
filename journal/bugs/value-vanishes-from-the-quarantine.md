# In two rare races, an acknowledged value ended up neither shown nor listed

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It could happen if one field held both a string and increments when its document was deleted, or if a conditional batch lost and then stood after all.

## How it showed

In the first race, one depot had both a string and increments in one field of a deleted document, or one sum lay above another. Only one of the two was listed.
In the second, a depot's batch lost, and it sent another that wrote the same field. A third depot removed that field, having seen the first value only in the quarantine. Then the verdicts changed places, and the first value had gone.

## The cause

An entry is laid out like a document, and left out what was beaten there.
And a causal context names all of a writer's changes up to one, so it covered an earlier value that was not in force.

## The fix

Increments that would clash with their writer's other values have an entry of their own (`crdt/quarantine_apart.go`).

A write that replaces a value which may yet fall, with such an earlier one behind it, names it in a `Removal` that lists what it spares (`crdt/merge_sparing.go`). That has a slot of its own, so no two lists are ever joined. A claim that falls with the value needs none, so a contested key pays nothing.
Letting a name cover only its own transaction was rejected: a fold makes the first value plain, and a late removal would then cover it.
The model's excuse for the second race is gone.

A review undid both parts of the fix, and saw a test fail for each. It tried no variants.

## What it cost

The id of an entry that is listed apart has one more byte. It changes when the rest of its writer's values are settled, and the old id still finds it. Listing a deleted document that has increments takes one more pass.
A `Removal` may now have a value and a tag.

## The test

`TestIncrementsHideNoValueInTheQuarantine` and `TestAWriteSparesAValueThatItSawOnlyInTheQuarantine` in `internal/crdt`.
