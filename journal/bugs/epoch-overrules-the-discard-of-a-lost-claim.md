# A lost claim that was discarded stands after all, if an epoch has it and lacks both its rival and the discard

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a discard of an entry that is not `final`, at a depot that the next epoch does not hear from, while the claim has reached the majority and its rival has not. Discard only final entries to be sure.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

The discarded claim was final, and its rival was listed.

## The cause

An epoch makes its verdicts final, and this one could not know of the discard.

## What has been tried

The discard was refused until an epoch held the claim, as it is [for plain writes](discarded-write-comes-back.md). That takes three lines in `CheckDiscard`, and leaves no discard to overrule.
It was left out because it removes a documented feature. The tutorial of `f4a07a2b` discards a lost claim that is not final, and a depot that is cut off could discard none.

Two more were weighed, and not built.

- The late discard could release the claim. But the claim's holder has been told that it is `final`, and the rest of its batch would have to be undone too.
- The discard could wait until a majority holds it. That is the same refusal at a depot that is cut off.

## What is left to try

The entry could stay listed, as one that is being discarded, until an epoch has decided the claim. Nothing would then come back. But programs that expect a discard to empty the list would break.

## The test

`lab/bugs/testdata/epoch-overrules-the-discard-of-a-lost-claim` is expected to fail.
