# 770. Stopping the cascade

**Status:** built, from format 11 on.

A claim on a free key fell with the release before it, and that with its claim, and so on. So one late rival that held a lock for a second quarantined every later hold of it. Such a claim now asks only that the key be free at its turn. The writer changed, and the judge did not.

## The options

| Option | Result |
|---|---|
| Judge each claim by the key's last holder alone | New verdicts, and a third set of rules for changes that cross the formats. Not built |
| Name the release with `anyVerdict`, and change nothing else | A first trial, of ten lines. By reading, it has two faults, which are below |
| **Name everything earlier with `anyVerdict`, and follow only releases** | Chosen |

The first fault is that a claim also follows the last renewal of any earlier hold, and so went on falling with that hold's release. Holds with a `ttl` are renewed.
The second is a double grant. With a slow clock, a claim follows each writer's last claim, and may pass all that it follows. That was safe only while it fell with the release. Planted in the chosen design, it leaves two holds standing.

The chosen record is that of a depot which had never heard of the key, but for its turn. Any depot could write such a one before, so it can bring no new way to a double grant.
It is written only if claims made all of the key's documents, and the last was released by a delete. The replay cannot see a plain document come back: with that test left out, the new claim ousts one that its writer had seen.

It needs no format. It waits for format 11 all the same, so that what a writer of format 10 records stays as released. A swarm that still has a depot on 0.4.0 is in format 10, and so has no such record.

## What it gains

| Of 50 holds, of which a brief rival raced the first | Before | After |
|---|--:|--:|
| Quarantined, with or without a `ttl` and renewals | 50 | 1 |
| If the second took the first over, having found it expired | 50 | 2 |

## What it costs

A hold whose predecessor has lost used to sleep under it, and now contends. When two sides have each made 200 holds of one lock in turn, with a renewal and a release, the other side's run takes 1,599 verdicts: four for each hold.
A backlog that comes change by change, and lies before the holds that a depot has, takes that depot's later holds down and up again with each of its own. That is 40,600 verdicts for 200 on each side, before and after. But it used to end with the first that lost for good. Long backlogs come as runs.

## The search for a double grant

A read hides one, by showing the later of two documents. So these ran on a build that panics if two claimed documents ever stand.

| Search | Found |
|---|---|
| 15,000 tales of locks, with deadlines, batches, wrong clocks, retries and epochs, judged by the model | nothing |
| 20,000 mutated tales | no double grant. Three broke other rules, and none of them has a conditional delete |
| 5,000 tales of the usual four kinds | nothing |
| 6,000 tales of locks in which half of the depots write as 0.4.0 does, as a leaf on it would | nothing |

`TestNoLockIsGrantedTwice` and `TestTalesOfLocks` stay in CI. In the first, 99 claims stand at the end though the release before them has fallen. It caught neither planted fault in its 100 histories. `TestAClaimFallsIfTheDocumentBeforeItComesBack` catches both.

## What is left

A claim on a field that was released with `null` still falls with that release. So does a claim on a key after a delete with no condition, with the earlier releases of the deleted holder's writer: its record calls all of those dead.
