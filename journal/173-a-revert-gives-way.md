# 173. A revert gives way, and a carry-over counts once

**Status:** in use.

**Summary:** After it has written, `tideline revert` looks for good writes that were still on their way and lost to it, and puts them back. `tideline carry-over` lists a counter whose increments the forked side retried, if the kept side has had them too.

## A revert undid good writes

Three local nodes had 100,000 spoilt documents, and a client at each went on writing while the revert ran. Of the 34,899 documents that those clients wrote to, 16 ended with the backup's value in place of a good one.
A condition is checked against one node's view. A good write at another depot that has yet to arrive is older than the revert's, so it becomes a conflict, and an epoch later a superseded value. On satellite links that window is hundreds of times as long.

| Option | |
|---|---|
| Date the revert's write just after the mistake, so that all later ones beat it | It would cover depots that are away too. But a change has one time, which also orders claims and deadlines, so it needs a new rule in the merge. Not tried |
| Refuse unless every depot is in touch | In a fleet some never are, and it leaves the window open |
| **Look afterwards** | Chosen. Three seconds after its last write, it asks what has newly lost to this node. Where that is in a field which still shows the revert's value, it patches the loser back, on a condition, and looks again |

The same trial then had 0 wrong of 39,937. It took 43 s both times, on four busy cores that also ran the nodes and the load, and the plan alone took 7 to 8 s.
A write that arrives later still loses, and is listed. So the command names the depots that are out of touch, and refuses a stale node, where it had run before.

Two guesses went as well:

- A key that had been deleted and used again got fields of the earlier document, such as another booking's ship. The two must now share a creation.
- A booking that somebody had since renewed and paid for got the backup's short deadline back, and would have expired with their work. A nearer deadline is now restored only if nobody else's later write shows. A renewal that wrote no field leaves no trace, and is still missed.

## A carry-over counted twice

An entry with an increment of 5 was in the quarantine when the sides parted. Both retried it, and the carry-over made 10. If only the forked side had, the entry stayed listed at the kept one, beside the carried 5.
A retry notes whose increments it copied, so the counter is now listed if the kept side knows that writer. To subtract only the shared part would need the merge's own weighing of copies, across two histories.

An increment that would pass 64 bits stopped every run at that key, with 148 of 300 counters not carried. It is now listed.
