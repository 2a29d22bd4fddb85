# Writes that outlive what they built on

2027-01-04

**The problem.** Two limits in [the promises](../docs/promises.md) were really broken promises. An acknowledged edit whose document's creation had been
destroyed stayed hidden for ever, and was not in quarantine; the simulator had an excuse for it. And [the gate](21-holding-back.md) gave up after 20 s even while a
neighbour was sending what it waited for, although a backlog [takes that long or more](22-on-real-machines.md) on real machines.

## What to do with an orphan

No node can tell a lost change from a late one, so the answer must be right for both. These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Show it, as a document of its own | Half a document is a wrong answer, and without the birth nobody knows how it ranks against a claim |
| Stop making a re-creation wait for its delete | It would lose to the life that it follows, and a fold would make that final before a late delete came |
| List it once an epoch holds it | Hidden for up to an hour, or for good without a quorum; and a fold would change what clients see |
| **List it as soon as it is applied** | Chosen. The gate has done the waiting already. The list stays a pure function of the entries and the clock |

Listing took one line. Settling an entry took the rest:

- A discard wrote an End, which would have **deleted the document** when a late birth came. An orphan's values are removed field by field instead.
- A retry names the lost birth, so it would have waited 20 s in every gate, holding up its node's later writes. What settles an entry now needs only the values that it marks.
- A retry that had itself outrun a delete hid its values *and* its discard. Retried again, it would have **counted twice**. Now only a claim waits that way.
- An older bug, found by reading: a retry repeated the readings of earlier retries, for the pool's sake. If one of those proved void, **its increments were lost**
  (101 counted, and 10 nowhere, in the story that tests it). A Take now marks whose tallies it takes.

One case stays wrong, for the reason that [concurrent sets](02-merge.md#counters) do. Two depots retry different writers' increments, unaware of each other, while the rest
of the swarm has the birth and pools both tallies. The two readings cannot be united, so the lesser counts twice. [Entry 31](31-corners.md) removed it.

## When to give up

| Option | Why not |
|---|---|
| Wait longer | A destroyed change would then overrun the minute promised for convergence |
| Stop the gate's one clock while any need is on offer | Under load some need always is, so a lost one would hold its writer back for good |
| Wait while any neighbour is behind | One neighbour with a full disk would hold it for good |
| **Time each needed writer from its last offer, and stop the clock while the node catches up** | Chosen. A need that is itself in the gate is never given up on |

In a script where the birth is behind 40 s of backlog, the old gate showed the edit alone about 21 s in; the new one waits.

We had hoped to drop the shorter wait after a long rejoin. It stays: the 20 s now start later, so the minute needs it more, and 10 s for everyone would tear more
batches in short partitions. The 128 MiB bound stays too. To do better the relay must stop fetching what would only wait.

## The simulator

With the excuse gone, 15,000 histories passed in 159 s on 16 cores of a shared machine. **None of them ended with an orphan,** so the weight is on the scripts in
`regress_orphan_test.go`, and on `TestOrphanedIncrementsCountOnce`, which passed 45,000 seeds. A third of histories used to set the gate's patience to nothing; as an offer now
outlasts any patience, they bypass the gate. The excuse from seed 348 now applies only if the value's own entry was dropped. It was used four times.
