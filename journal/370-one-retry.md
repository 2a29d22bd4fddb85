# 370. A value that was kept aside is retried as a quarantine entry is

**Status:** in use.

**Summary:** a retry of a superseded or lapsed value used to be a read, a plain patch and a mark, in three steps. It is now one change, made under the writers' lock by the code that retries quarantine entries. No format changed.

## The problem

Six bugs had that one cause. A write between the read and the patch was [erased](bugs/bulk-retry-of-lapsed-values-erases-a-new-write.md), a counter [counted twice](bugs/lapsed-counter-retried-twice-counts-twice.md), and the value that was retried last [won](bugs/bulk-retry-of-superseded-values-leaves-the-oldest.md). Retries of quarantine entries had none of them.

## The options

| Option | Outcome |
|---|---|
| Give the patch `If-Match` | Not built. That makes it a claim, which would oust clients' claims, and the second of two depots' retries would be quarantined and could be retried again |
| Check and patch under the lock | Not built. It mends one depot only: nothing tells the merge that two depots' increments are the same |
| A new kind of entry | Not built. It needs a format, so a swarm that is being upgraded would keep the bugs |
| Make the value into a quarantine entry, and retry that | Chosen. Twins, the order of retries in bulk, and deletes that take twins all follow, in every format |

The entry is that of a lost claim by a stand-in, whose id is a hash of the value and its change. The real change will not do: two rivals that one writer left in one field lapse under the same change, and would hide each other as twins.
It must be a lost claim's, since a fold takes any other original that it lacks for overwritten, and forgets its time.

A list now names the incarnation in which a value was superseded. Values that older builds listed do not, nor those that a custodian adds from a homecoming's spool, whose rows older builds must read. For those the document counts as the value's own if it was created no later than the value was written.
That is wrong if a clock was, or if a third depot that was cut off had created the key afresh before the value was written.

A home makes only plain writes. There the retry has a condition, and refuses to add to a counter that the document has again, since a kill between the write and the mark leaves no way to tell whether it was added.

## What it costs

Nothing on the path of clients' writes. A listed value has about 10 bytes more before compression. A retry leaves notes in the snapshot, as that of a quarantine entry does, and a value that it wrote stays a conflict if it is beaten again. None of this was timed.
