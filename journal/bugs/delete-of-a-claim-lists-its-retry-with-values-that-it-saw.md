# A delete of a claim's document lists that claim's retry, with values that the delete had seen

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a claim that loses and is retried, then stands after all and is deleted, and then loses for good. The retry is listed as `deleted`. Discard that entry, since a retry of it brings the deleted document back. Nothing is lost.

**Found by:** a tester of the fix for [a deleted claim that came back](deleted-claim-comes-back-by-its-retry.md), which leaves it.

## How it showed

One depot made the retry, read the document, and deleted it. After the next epoch the quarantine had `deleted {"by":"b"}`, the very value that it had read. P40 says that an entry holds nothing that the delete had seen.

## The cause

The delete ends the creation that the fallen retry had made, as it does any that has lost and may yet stand (`editor.keepOut`). Such an End takes no values, since as a rule its writer was not shown them. Here it was shown their originals.

## What had been thought before

No fix has been tried. The End could name the retry in its causal context, and reset its counters. That replaces the copies of the retry's twins too, so it must also end their documents, although the retry had fallen when it was written. A mistake there would drop values, where this lists some too many.

## The fix

From format 10 on, that End names the retry, and lists it as taken, so that its twins end too (`editor.keepOut`). Increments that the retry copied are still listed.

## What it cost

Two dots in such an End.

## The test

`TestADeleteOfAClaimTakesTheCopiesOfItsRetry`, in `internal/crdt`. `lab/bugs/testdata/delete-of-a-claim-lists-its-retry-with-values-that-it-saw` stages it on real nodes.
