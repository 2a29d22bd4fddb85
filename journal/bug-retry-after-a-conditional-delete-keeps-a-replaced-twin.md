# A second retry shows a value that a client had replaced, if its depot had retried another for that field and deleted it on a condition

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes two entries for one field, and two depots that are out of touch. One retries the second entry, and a client replaces that value. The other retries the first, deletes the document with a condition, writes the field, and retries the second too. The replaced value shows, and the client's is kept as a conflict.

**Found by:** a developer, in one of about 90,000 tales that were made for retries.

## How it showed

Two retries of one entry are one write, so what replaced the first should have taken the second. It showed instead.

## The cause

Retries that replace each other in a ring could lose every value, so one that may have closed a ring keeps its own (`internal/crdt/rings.go`). This one wrote over a value, and could not tell whether that had come after the deleted copy. A delete with no condition would have ruled it out.

## What is left to try

[The doubt is now kept to one field](bug-doubt-about-one-field-brings-back-a-value-in-another.md), which does not help here. It could also be dropped once the delete is final. To drop it too soon would lose a retried value, which is worse.

## The test

`lab/bugs/testdata/retry-after-a-conditional-delete-keeps-a-replaced-twin` is expected to fail.
