# A put that gave a number other digits is acknowledged, and the old digits stay

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It happens to a client that puts `1.50` over `1.5`, or `1` over `1.0`; a patch writes the digits that it is given.

## How it showed

A review of [comparing values by meaning](saving-a-document-undoes-edits-to-non-ascii-fields.md) put `1.50` over `1.5`, and read `1.5` back. A field of `1.0` could not be made a counter by a put. That fix had brought the bug in.

## The cause

A put left alone every field whose value was equal, and numbers are equal whatever their digits. But numbers must keep their exact digits.

## The fix

The first try wrote the new digits as a value, dated just after the old one, and [brought in a worse bug](put-that-respells-a-number-undoes-other-writes.md). It was taken back.

Now the put leaves a note on the value that it respells (`crdt/merge_spelling.go`). The note changes how that value is shown, and its version, and nothing else. So it races no other write, and goes when the value does.
A note on a counter lasts until the next increment. Once `1.0` has been respelt, increments add to it as to `1`, unless it was already in conflict with some. A random search showed that those would otherwise change what the put had written.

A review played 1,500 stories of respelt numbers with increments, deletes, retries and folds. Each put showed its own digits, and all depots agreed.

## What it cost

One more entry for each respelt field, for as long as its value lasts, and such a document takes the long way through a fold. A client whose library respells numbers now changes their digits when it saves a document, as it asked to.
A value that is quarantined is listed with the digits that its own writer gave it.

## The test

`TestAPutsDigitsShow` and `TestOtherDigitsAreAnotherVersion` in `internal/crdt`, `TestAPutsDigitsReachEveryDepot` in `internal/storage/store`, and the reproduction.
