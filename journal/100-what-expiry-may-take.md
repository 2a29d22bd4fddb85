# What expiry may take

**Status:** in use since 2027-01-05, but what it says of clearing a document away, and of clocks that leap, has [given way](bugs/returning-depot-erases-a-renewed-document.md). It corrects the rule for expiry in [entry 67](67-a-long-tail-of-wrong-answers.md), and adds to [entry 56](56-an-agreed-time.md).

**Summary:** a write could vanish with a document whose deadline it had never heard of. Expiry now works like a delete: it takes what the deadline's writer had seen, and what was written in sight of a deadline.
It quarantines the rest. The same work corrected five wrong reasons in the quarantine, and lets a node with one neighbour, or none, correct its clock.

## The problem

Depot A gives a document a minute to live. Depot B has not heard of that, and patches it. B's client expects the patch to last, but it was gone after the minute, and was listed nowhere.
The old rule went by timestamps, and kept only writes made *after* the deadline. [The second check](93-the-second-check.md) met this 20 to 40 times in a run, once it stopped excusing it.

The simulator had missed it for a plain reason. Only leases expired there, and every write to a lease had a time to live.

## The options

Only the last was built. The others were judged by counterexample or by arithmetic.

| How to tell what raced a deadline | Trouble |
|---|---|
| By timestamps, as before | A write before the deadline is lost |
| A write with no time to live cancels a concurrent deadline | A hold would become permanent because somebody edited it |
| List all that the deadline's writer had not seen | Every later patch of a session would be listed, though it raced nothing |
| Each write names all that it saw, like a delete that is dated ahead | On a counter that 600 depots share, each increment would carry 600 readings, or about 9 kB |
| **Each write notes the deadline that it knew. A write that sets a deadline names only what no such note covers** | One more small entry for each writer of a document that expires. Documents with no deadline pay nothing |

Counters need more, because an epoch adds increments into a sum and forgets who made them. So a fold keeps one `Due` entry beside the sum, which says how much of it may go. That took the last free kind of entry.
Where two such amounts overlap in an unknown way, the larger is used. So the error is always to list an increment that could have gone, and never to drop one.

## What the stricter tests found

`TestTalesWithDeadlines` lets any edit set a deadline, and the model now requires a cause both for a write that vanishes and for one that is listed as `expired`. It found two faults in the first draft:

- A depot's new deadline was taken to speak for its own earlier increments. But a concurrent epoch may have summed those already.
- A retry that cleared an expired document away wrote two entries that the fold put in one slot.

Reading the code found one more loss, which was older. A conditional write gives a permanent document a deadline, and a plain write later clears the document away as expired. If the claim then lost, the old values were gone all the same.
The clearing write now waits for that claim, and takes nothing if it falls.

## Reasons

| What happened | Was listed as | Is now |
|---|---|---|
| A write raced the setting of a deadline | `deleted`, or not at all | `expired` |
| A write with a `ttl` raced a delete, and an epoch forgot the document | `expired` | `deleted` |
| A batch lost its claim, and the same fold expired another of its documents | `deleted` | `lost-claim` |
| A batch lost its claim, and a delete had seen its increment | `deleted` | `lost-claim` |
| Two depots took over one expired hold | `expired` | `lost-claim` |

A snapshot keeps no tombstones, so it cannot say how a forgotten document ended. We weighed keeping one until the document's deadline. A hold of 30 days that is put again every ten seconds would leave 260,000 of them.
Instead the late write carries the earliest deadline that it knew of. Before that time only a delete can have ended the document. After it, either may have, and `expired` is true in both cases.

## Watchers

A node looked for deadlines only once it had caught up, to spare its processor. That made no gap, since it later named every key that had expired meanwhile. But the delay had no bound, and the change feed
said that there was no more to read. The search now starts at once, and the feed says `more` until it has ended. It runs only if somebody is watching, and after a rejoin that client reads everything afresh anyway.

## Clocks

A node with fewer than two neighbours had only its own clock. That is every depot of a star with one hub, and every depot that is cut off.

- A heartbeat now says whether the sender's own neighbours bear its clock out. One such neighbour is enough.
- A node that loses its neighbours keeps their time against its steady clock.
- A node that starts alone goes by its epoch's time, if its clock is before that.

We first meant the remembered time to overrule every leap of the wall clock. But the steady clock stands still while a machine sleeps, so a node that woke would have been slow by its whole sleep, and a slow clock
is the one that loses writes. So a leap ahead is believed while there is nobody to ask. We do not save the correction on disk, since nothing says that a clock is wrong by the same amount after a restart.
