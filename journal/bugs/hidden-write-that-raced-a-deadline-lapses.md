# A write that raced a deadline is listed as lapsed, and not quarantined, if a verdict hid it while its depot wrote again

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a write that had not heard of a deadline, a verdict that hides it and is later reversed, and another write to that document at its depot in between. Nothing is lost: look among that depot's lapsed values.

**Found by:** short random races, judged by the rules of the check from outside. It fits the one breach of P1 and P42 that the scenario `deadlines` had shown, whose record is gone. The kind and rank are model-labelled.

## How it showed

B patched a field while A gave the document a minute to live. B then removed that field with a condition, and patched another. The removal lost, so the field came back. When the minute was over it was in no `expired` entry.
It is the same if B's first write is a claim that seemed to have lost, and that stands after all.

## The cause

A writer has one Touch in a document, which says what deadline it knew, and speaks for its earlier writes too. It excepts those that had raced the deadline, but only if they show, or are the last lost claim on a field that shows (`editor.acceptDeadlineIn`).
So B's last Touch made the hidden value due. [A due write that is listed](longer-deadline-gets-a-due-write-listed.md) is the other side of the same cause.

## What is left to try

To except every hidden write would need no new format, but each Touch would then grow with every claim that had lost or been replaced since the last epoch, and each write would need a busy document whole.
An exact fix has a Touch say from which change on it speaks, which changes what a fold makes of it: see [journal 610](../610-why-deadlines-kept-failing.md). Neither has been built.

## The test

`lab/bugs/testdata/hidden-write-that-raced-a-deadline-lapses` is expected to fail. `lab/promises/known.go` takes a value that is gone at rest for this bug only if it is listed as lapsed.
