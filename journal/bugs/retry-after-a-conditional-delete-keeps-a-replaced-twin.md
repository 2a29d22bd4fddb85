# A second retry shows a value that a client had replaced, if its depot had retried another for that field and deleted it on a condition

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes two entries for one field, and two depots that are out of touch. One retries the second entry, and a client replaces that value. The other retries the first, deletes the document with a condition, writes the field, and retries the second too. The replaced value shows, and the client's is kept as a conflict.

**Found by:** a developer, in one of about 90,000 tales that were made for retries.

## How it showed

Two retries of one entry are one write, so what replaced the first should have taken the second. It showed instead.

## The cause

Retries that replace each other in a ring could lose every value, so one that may have closed a ring keeps its own (`internal/crdt/retry_rings.go`). This one wrote over a value, and could not tell whether that had come after the deleted copy. A delete with no condition would have ruled it out.

## The fix

The doubt came from a copy that the retry's depot held, and yet it reached every copy in the field, even the twin that this depot had never heard of. Such a retry now says how far it had heard each depot's retries, and its doubt stops there. It cannot have come after a later one unless something that it wrote over names a change that it lacked, and then it is still unsure of all.

To drop the doubt once the delete is final was not tried, since the answer would stay wrong until then.

## What it cost

A retry with such a doubt keeps about 10 bytes more for each writer that had retried a value for its fields.

## The test

The tale `doubt-reaches-no-retry-that-was-unheard`, in `TestTalesThatOnceFailed` in `lab/sim`. `lab/bugs/testdata/retry-after-a-conditional-delete-keeps-a-replaced-twin` (at `ad775b05`) passes.
