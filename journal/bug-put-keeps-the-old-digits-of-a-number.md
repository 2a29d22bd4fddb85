# A put that gave a number other digits was acknowledged, and the old digits stayed

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen to a client that put `1.50` over `1.5`, or `1` over `1.0`.

## How it showed

A review of [comparing values by meaning](bug-saving-a-document-undoes-edits-to-non-ascii-fields.md) put `1.50` over `1.5`, and read `1.5` back. A field of `1.0` could not be made a counter by a put. That fix had brought the bug in.

## The cause

A put left alone every field whose value was equal, and numbers are equal whatever their digits. But numbers must keep their exact digits.

## The fix

Such a put writes the digits. The node cannot tell whether the client meant them or its JSON library chose them, so the write is dated one millisecond after the value that it respells. Any other edit since then beats it, and it replaces no conflict that differs.
Writing it with the present time was rejected: a JavaScript client would again undo edits to numbers that it had not touched.

## What it cost

If a library respells a number while another depot edits it, the respelt number is listed as a conflict. If another depot removes it, the respelt number stays, as any write does that a removal had not seen.
A respelt counter, or a number from a clock that is ahead, is written with the present time.

## The test

`TestAPutKeepsItsDigitsAndUndoesNoEdit` in `internal/crdt`.

A review found that the respelt number does not lose to every edit, and can replace a conflict: [this fix brought in a worse bug](bug-put-that-respells-a-number-undoes-other-writes.md).
