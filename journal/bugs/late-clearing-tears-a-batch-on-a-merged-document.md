# A batch with a condition stands in part, if another depot had found its document expired as part of a merged one

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes two creations of one key, one with a `ttl`, and two depots that write to the key after that deadline, of which only one had seen them merge. A third then edits it in a batch with a condition. That edit is listed as `expired`, while the batch's other parts stand. Nothing is lost; retry the entry.

**Found by:** a developer, in one of about 15,000 fresh tales with deadlines.

## How it showed

B and C created one key, C with a second to live. Both then wrote to it. B had both creations and found both expired, while C had only its own. A heard of C's write and not of B's, so B's creation still showed there, and A edited it in a batch. When B's write arrived, that edit was quarantined alone.

## The cause

A batch falls to a deadline that it had not seen, but A had seen this one, on a creation that was gone. Only B's clearing says that it applies to the other too, and the replay does not look at the clearings of plain writes.

## What had been thought before

No fix has been tried. The replay could take such a clearing for a deadline on its incarnation. It would have to know when the clearing is void, which today takes the whole document. To fell the batch whether or not it is void would be safe. But the clearing must then name the batches that it saw, and a batch the void clearings that it saw, or it would fall at its own depot.

## The fix

From format 10 on, a clearing that goes by another creation's deadline repeats it, and the replay takes that for a deadline of the cleared incarnation (`internal/crdt/deadline_borrowed.go`). A renewal that displaces such a deadline writes such a clearing. So the batch falls whole. See [journal 361](../361-what-may-come-back.md).

## What it cost

About 14 bytes in such a clearing.

## The test

Its tale is in `lab/sim/testdata/tales`.
