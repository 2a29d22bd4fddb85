# In a rare race, an acknowledged value ends up neither shown nor listed

**Status:** open

**Rank:** 2, lost data

**Exposed:** It can happen only if a conditional batch loses and then stands after all, and meanwhile another depot has written over or removed a later value that the same depot put in that field.

## How it showed

There were two races. In the first, one depot had both a string and increments in one field of a deleted document, or one sum lay above another, and only one of the two was listed.
In the second, a depot's batch loses, and it sends another that writes the same field. A third depot removes that field, having seen the first value only in the quarantine. Then the verdicts change, and the first value has gone.

## The cause

An entry is laid out like a document, and left out what was beaten there.
And a causal context names all of a writer's changes up to one, so it covers an earlier value that was not in force.

## The fix

The first race is fixed. Increments that would clash with their writer's other values have an entry of their own, whose id has one more byte. `TestIncrementsHideNoValueInTheQuarantine` in `internal/crdt` shows that.

The second is not, and no code was tried. A `Removal` needs a list of the changes that it spares, as an `End` has, and a value must leave such names to a `Removal`. Two `Removal`s in one slot must join in any order, so a second list must say which changes were named after all, and the fold must carry both.
On a contested key every write would list its rival's lost claims, so a range would be better than a list. Letting a name cover only its own transaction does not work: a fold makes the first value plain, and a late removal then covers it.
The model's `goneWithItsSuccessor` excuses the second race, and must go with it.

## What it cost

For the first race, a pass over the values of a deleted document that has increments.

## The test

The second race has none in the ordinary suite yet. The reproduction is `lab/bugs/testdata/value-vanishes-from-the-quarantine`.
