# A put that gave a number other digits is acknowledged, and the old digits stay

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It happens to a client that puts `1.50` over `1.5`, or `1` over `1.0`; a patch writes the digits that it is given.

## How it showed

A review of [comparing values by meaning](bug-saving-a-document-undoes-edits-to-non-ascii-fields.md) put `1.50` over `1.5`, and read `1.5` back. A field of `1.0` could not be made a counter by a put. That fix had brought the bug in.

## The cause

A put left alone every field whose value was equal, and numbers are equal whatever their digits. But numbers must keep their exact digits.

## The fix

One was tried and taken back. It wrote the new digits, dated just after the old value, and [brought in a worse bug](bug-put-that-respells-a-number-undoes-other-writes.md).
To write them at the present time would again let a JavaScript client undo edits to numbers that it had not touched.
What is left to try is to keep the new digits as a note on the value that they respell, which shows only while that value does.

## What it cost

Nothing yet.

## The test

The reproduction, which is expected to fail.
