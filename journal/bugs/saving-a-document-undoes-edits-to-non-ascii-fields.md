# Putting a document back rewrote the fields that the client's JSON library spelt differently

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It could happen wherever two JSON libraries wrote one document, with values such as `Tromsø`, `A&B` or `1.50`.

## How it showed

A Python client changed only `slot` and put the document back. Its `Troms\u00f8` beat another depot's `Bergen`. Equal strings were listed as a conflict, and such a put erased a superseded value.

## The cause

Values are kept as the text that was sent, and were compared as bytes.

## The fix

`crdt.SameValue` compares by meaning: strings by their characters, numbers by their exact value, and objects inside arrays whatever the order of their members. A put, the list of conflicts and the list of superseded values all use it.
Giving each string one spelling as it is written was rejected. It would not cover numbers or members, and would make every value that is stored already look changed.

A review found that a put now [keeps the old digits of a number](put-keeps-the-old-digits-of-a-number.md), which is open.

## What it cost

A put that only respells a value leaves the stored spelling. A patch writes the spelling that it is given. Two values that differ are parsed once more, unless they are strings with no escapes.

## The test

`TestValuesAreComparedByMeaning` and `TestAPutDoesNotWriteWhatItOnlyRespells` in `internal/crdt`, and `TestAPutThatRespellsAFieldLeavesItsSupersededValueListed` in `internal/daemon/superseded`.
