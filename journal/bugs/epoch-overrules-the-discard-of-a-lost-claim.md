# A lost claim that was discarded stands after all, if an epoch has it and lacks both its rival and the discard

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a discard of an entry that is not `final`, at a depot that the next epoch does not hear from, while the claim has reached the majority and its rival has not. Discard only final entries to be sure.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

The discarded claim was final, and its rival was listed.

## The cause

An epoch makes its verdicts final, and this one could not know of the discard.

## What is left to try

To refuse the discard until the entry is final would end it, as it did [for plain writes](discarded-write-comes-back.md). But an application discards its lost claim as soon as it learns of it, as the documents advise, and could then never do so while it is cut off.
The late discard could instead release the claim. It would have to undo the rest of a final batch too.

## The test

`lab/bugs/testdata/epoch-overrules-the-discard-of-a-lost-claim` is expected to fail.
