# An increment that was retried and then deleted comes back, if the creation that it had lost with stands after all

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes an increment that creates a key and loses to a claim, a retry of it, and a delete of the document, all before the next epoch. If that epoch holds the increment and not the claim, the increment shows again. Nothing is lost; delete it again.

**Found by:** the check against the promises, on real nodes (`hubs`, seed 1270222). It shows at `6b3581bf` too.

## How it showed

B created a key by an increment, and lost it to A's claim. A retried B's entry, read the document, and deleted it. An epoch then held B's creation and not the claim, and the key showed `{"n": 1}` everywhere. That breaks P37, P39 and P54.
With a plain value in the increment's place, the value stays deleted, but the key shows `{}`.

## The cause

This is from reading the code, and was not traced. A delete of a claim's document does not end a plain creation that has lost to that claim (`State.mayYetMerge`), so the creation stands if the claim loses. With no retry it comes back whole, since the delete was never shown its values.
The retry falls with the claim. What took the copy of a value then takes its original too, but that does not hold for an increment.

## What is left to try

No fix has been tried. The delete could end a lost creation whose retry it has seen, and reset its counters.

## The test

`lab/bugs/testdata/deleted-increment-comes-back-with-its-creation`, on real nodes, is expected to fail.
