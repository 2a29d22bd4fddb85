# Checking the promises from outside

**Status:** in use, as [`tideline-lab check`](../docs/check.md). The rounds recorded here were of the first design.

**Summary:** the tests were written with the code in view, so they might share its assumptions. This check was written from the documents alone. It records what clients send to real nodes and get back, while those are cut off and killed, and then judges the record.
It broke three promises at once, all because a change could show before one that it built on.

2027-01-04. All runs were on one shared and very busy machine.

## The problem

The simulator and the unit tests were written knowing how the store works, so they may share its assumptions. The promises needed a
check made from the documents alone, on real processes. [Its page](../docs/check.md) says what it holds them to.

## The design

**Record raw HTTP, judge afterwards.** The same judge then serves a local swarm, separate machines and records made by hand, and a
verdict can be questioned without a new run.

**Choose keys so that the right answer is known.** A linearizability checker has no model for this store, and a second implementation
of the merge would need to know what each write had seen. Neither was tried. Instead, most values have one writer, which resends each
write with its `Idempotency-Key` until it is answered. Their states are then known exactly, and any read anywhere is either one of them
or a fault. For races, a conditional delete pins what the delete saw, and a read after each write bounds what the write saw.

**One disk a round.** With two victims, a write that both had shown could rightly vanish. With one, the rule is exact: whatever
another node showed is owed.

## What it found

**Changes applied before those they build on.** Every round ended in the right state, but reads on the way broke three promises.
Of 72 rounds (seeds 60 to 131), 20 failed.

| Seed | What a client saw |
|---|---|
| 44, 32 | One page with a batch on one key and not on another |
| 40, 104 | Its own acknowledged field gone at its own node, with no conflict and no entry, for about half a second |
| 40, 56 | A quarantine entry on a key that had only ever had one writer |
| 2, 24 | A counter at 1,068, which its only writer had never made it; a fourth increment without the first three |

The first sign was the counter, after a restart. No document promised an order, so we took the check to be too strict and wrote an
allowance for it. That was a wrong guess: more seeds showed the same cause breaking written promises. The store was
[fixed](21-holding-back.md), and the allowance removed.

**Two cases that need an operator.** With three voters, one on a new disk and one restarted, compaction was refused for good, and nothing
said why (seed 100). That is the price of [unsure votes](../docs/runbooks/no-quorum.md), and is now an alarm. With both anchor files damaged a node will not start (seed 222),
as [its runbook](../docs/runbooks/lost-disk.md) says. In just these two cases the driver takes the documented step, and then still requires recovery.

## Where the check was wrong

| It expected | Why that was wrong | What it does now |
|---|---|---|
| A node restarted during a cut is stale at once | Cut off in a group, it hears from a companion that has yet to notice | At once if alone, and otherwise within 30 s |
| With writes stopped and clocks equal, nothing changes | A compaction begun earlier may commit only then, and oust a provisional claim | Reads again if the epoch moved during the audit. A claim that is not final may change hands, but must pass every check on claims again |
| The keys written to flush the watches are in the audit before them, and in every watch | They are written later | Leaves them out of those two checks |

## After the fix

214 rounds in a row passed, among them the 120 five-node seeds first tried. They had three, five or seven nodes and 8 to 90 s of load:
562,885 acknowledged writes, 3,680 epochs, 1,089 cuts, 475 kills, 498 pauses, 44 wipes, 43 restores, 43 clones and 84 disks with flipped bits.
The tables of requests and merges passed from their first run. No round was built to outlast the fix's 30 s wait.

## A tie

The tables failed once, on "an edit, then its object replaced". The record shows that the two writes were sent 0.6 ms apart and fell in one millisecond, so neither had the later
timestamp; both replicas showed the same one and listed the other. Finer timestamps would cost about a byte in every six on the wire, to order writes more finely than any two depots'
clocks agree. So the resolution is now documented, and the check waits a millisecond between the two. It allows no outcome that it did not before.

## A second check

The check was then run again, separately from the work on it and on the store, with fresh seeds, on three, five and seven nodes. The tie proved common: on `56aca1c` it failed
4 of 20 runs of the tables, and each record fits two writes in one millisecond. With the wait (`071d4a7`, the same store), all 233 runs passed. So did all 191 rounds
under load on those two commits, with 962,269 acknowledged writes, 1,089 cuts, 548 kills and a harmed disk in each. After the last fixes, on `bda6379`,
all 32 rounds (148,194 acknowledged writes) and all 28 runs of the tables passed. The tables then met no tie; [they now make some on purpose](34-a-third-outside-check.md).
