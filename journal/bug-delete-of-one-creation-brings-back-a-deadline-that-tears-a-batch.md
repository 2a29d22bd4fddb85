# A batch with a condition stands in part, if a delete takes the creation whose deadline it went by

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes two depots that create one key with different `ttl`s, a batch with a condition that edits the merged document, and a delete at a depot that has only the longer-lived creation. The batch's edit is listed as `expired` at the earlier deadline, while its other parts stand. Nothing is lost; retry the entry.

**Found by:** a developer, from a tale in which retries did the same.

## How it showed

A gave a slot a minute to live, and C, which had not heard of that, a day. A heard of C's, and booked the slot and a crane. C deleted the slot, which took only its own creation. A minute later the booking was in quarantine, and the crane was still held.

## The cause

An edit of a merged document lies in one of its creations. A batch falls to a delete of that one, and to an earlier deadline that it had not seen. It does not fall to the delete of the creation that holds the deadline which it went by.

## What is left to try

No fix has been tried. It will not do to count that creation as edited, since a delete that had seen the batch names it only where it has entries, and would fell it too. A write with a condition could instead put its values in the creation that holds the deadline. Claims, counters and the cache all expect it to take the first.

## The test

`lab/bugs/testdata/delete-of-one-creation-brings-back-a-deadline-that-tears-a-batch` is expected to fail.
