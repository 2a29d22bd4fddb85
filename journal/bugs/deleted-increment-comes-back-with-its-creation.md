# An increment that was retried and then deleted comes back, if the creation that it had lost with stands after all

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** In format 8 it takes an increment that creates a key and loses to a claim, a retry of it, and a delete of the document, all before the next epoch. If that epoch holds the increment and not the claim, the increment shows again. Nothing is lost; delete it again.

**Found by:** the check against the promises, on real nodes (`hubs`, seed 1270222). It shows at `6b3581bf` too.

## How it showed

B created a key by an increment, and lost it to A's claim. A retried B's entry, read the document, and deleted it. An epoch then held B's creation and not the claim, and the key showed `{"n": 1}` everywhere. That breaks P37, P39 and P54.
With a plain value in the increment's place, the value stays deleted, but the key shows `{}`.

## The cause

A retry that may yet fall has two names for each thing: the copy and the original. A write that removes a copy of a value leaves a farewell to the original, which outlasts the retry. Two things had no farewell: increments, which have no names, and the creation itself.
So when the retry fell, its Taken fell with it, and the delete had said nothing of B's incarnation but that it had lost, which an epoch overrules.

It was wider than the report. A removal or a set of the counter was undone in the same way. And if B's creation was itself a claim, it came back as an empty document that held the key.

## The fix

In format 9, the rule that to remove a copy is to remove its original holds for both.

- A write that removes, deletes or sets a copy of increments repeats the retry's Taken under its own name (`editor.takeLeave`). A set does so only within its own document, since it may lose with that.
- A plain delete ends any lost creation whose entry was retried into its document, and takes what the retry took (`editor.keepOut`). Whatever else is in that creation stays listed.

Ending every lost creation would have been less code. It was rejected: a creation that wins after all, and that nobody retried, would go to the quarantine for a delete of the claim that it had beaten.
The first form missed a removal of a counter that has only increments, which writes nothing but a Reset. Variations on the tale found that in 4 s.

The model could not see any of this, since it does not know which of two equal values a writer was shown. It now has the rule for values that only one client wrote (`lab/model/copies.go`).

## What it cost

Nothing for a document with no undecided retry. `BenchmarkReplayAfterASplit` has 542.1 bytes and 172 allocations for each transaction, before and after. Over 400 tales of retries, all entries grew by 0.27% and records by 0.03%. That includes [the other fixes](../145-leads-in-the-merge.md) made with it.

## The test

`TestTalesThatOnceFailed` in `lab/sim`: `deleted-increment-comes-back`, `removed-increment-comes-back` and `deleted-retry-leaves-its-claim`. On real nodes, `lab/bugs/testdata/deleted-increment-comes-back-with-its-creation` (at `ad775b05`).
