# Writes that outlive what they built on

**Status:** replaced by [entry 65](65-the-merge.md). Orphans are still listed, but only once an epoch holds them, and there is no gate to give up. Entries [31](31-corners.md) and [35](35-giving-up-on-evidence.md) had already changed parts of this.

**Summary:** an edit could outlive the creation of its document, if the only disk that held the creation was destroyed. Such an edit, an *orphan*, was acknowledged and then hidden for ever, which broke the first promise.
We listed orphans in the quarantine, and made the gate wait for as long as any neighbour was still offering the missing change.

**Background.** Say depot A creates a document, depot B sees that and edits it, and then every copy of A's change is lost. The first merge called the creation a *birth*, and the record of a delete an *End*.
The *gate* ([entry 21](21-holding-back.md)) held B's edit back until the birth came, for at most 20 s. A change's *needs* are the changes that it waits for.

2027-01-04

**The problem.** Two of the limits that we had documented were really broken promises. First, an orphan stayed hidden for ever and was not in the quarantine, and the simulator had been told to excuse that.
Second, the gate gave up after 20 s even while a neighbour was sending what it waited for, although a backlog [takes that long or more](22-on-real-machines.md) on real machines.

## What to do with an orphan

No node can tell a lost change from a late one, so the answer must be right for both. These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Show it, as a document of its own | Half a document is a wrong answer. And without the birth, nobody knows whether it should beat a rival claim |
| Stop making a document's re-creation wait for the delete before it | The new document would lose to the old one, and a fold would make that final before a late delete came |
| List it once an epoch holds it | It would be hidden for up to an hour, or for good without a quorum; and a fold would change what clients see |
| **List it as soon as it is applied** | Chosen. The gate has done the waiting already. The list still follows from the changes that a node holds, and from nothing else |

Listing an orphan took one line of code. Letting an operator discard or retry one took the rest, because each of these went wrong:

- A discard was written as a delete. If the birth then turned up, that would have **deleted the whole document.** An orphan's values are now removed field by field.
- A retry named the lost birth. So it would have waited 20 s in every node's gate, and held up its own node's later writes. A retry or discard now waits only for the values that it settles.
- A retry that arrived ahead of a delete that it followed was hidden, and so was its removal of the quarantine entry. Retried again, it would have **counted twice.** Now only a claim is hidden in that way.
- Reading the code showed an older bug. A retry of a counter repeated what earlier retries had taken from it. If one of those turned out to be void, **its increments were lost:**
  in the test's story, 101 were counted and 10 were nowhere. A retry now names the writers whose increments it takes.

One case stayed wrong, for the same reason as [concurrent sets of a counter](02-merge.md). Two depots each retry a different writer's orphaned increments, unaware of each other. Meanwhile the rest
of the swarm has the birth, and adds both writers' totals into one sum. The two retries can then not be told apart, and the smaller counts twice. [Entry 31](31-corners.md) cured that.

## When to give up

| Option | Why not |
|---|---|
| Wait longer | A destroyed change would then overrun the minute promised for convergence |
| Stop the gate's single timer while any need is on offer | Under load some need always is, so a lost one would hold its writer back for good |
| Wait while any neighbour is behind | One neighbour with a full disk would hold it for good |
| **Keep a timer for each needed writer, from when a neighbour last offered its changes, and stop it while the node catches up** | Chosen. The gate never gives up on a need that is itself waiting in the gate |

In a script where the birth is behind 40 s of backlog, the old gate showed the edit alone about 21 s in; the new one waits.

A node that had just finished a long rejoin waited only 10 s, so as to converge within the promised minute. We had hoped to drop that special case, but the 20 s now started later, so it was needed more than before.
Waiting 10 s everywhere would have shown more half batches in short partitions. The gate's bound of 128 MiB stayed too. To do better, the relay would have to stop fetching what would only wait.

## The simulator

With the excuse gone, 15,000 histories passed in 159 s on 16 cores of a shared machine. **None of them ended with an orphan,** so the weight is on the scripts in
`regress_orphan_test.go`, and on `TestOrphanedIncrementsCountOnce`, which passed 45,000 seeds. A third of the histories used to set the gate's wait to nothing, so as to test the merge out of order. An offer now outlasted any wait, so those histories bypassed the gate instead.
We also narrowed the simulator's excuse for seed 348 ([entry 23](23-long-runs.md)) to values whose own quarantine entry had been dropped. It was used four times.
