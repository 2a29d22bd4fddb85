# One plan for a return

**Status:** in use.

**Summary:** package `replica/plan` names a depot's stage from a few facts, and one table says what each stage may send and take. It replaces eight predicates, and changed none of 200 simulated histories.

## The problem

Whether a backlog could move was decided by `epochComesFirst`, `HoldsBackRuns`, `BusyForRuns`, `awaitsNews`, `nearSwap`, two `holdsBack`s and `mayGoEarly`, which ten files combined by hand.
On 600 nodes the uplinks idled for eight seconds, and no node could say what it was waiting for.

## Options

| Option | For and against |
|---|---|
| A state machine, moved on by events | It reads well, but every protocol would have to report every change, and a missed one would hold a backlog for good. Not built |
| A stage worked out once a tick | Cheap. But a frame or a job can change the facts between ticks: spent claims begin to be sifted as a link comes up, before the relay hears of that link. Not built |
| **A pure function, asked afresh for each permit** | Chosen. It has no state to go wrong, and a test tries every combination of facts |

We had planned six stages, and needed thirteen. The old rules held back sending and taking for different reasons, so each of their four combinations needs a name: `trading`, `fetching`, `preparing` and `rebuilding`.
The others share those permits, and only tell an operator more.

Two rules stay outside the table. Whether a large backlog is handed in before the swap depends on its size, so it is a second pure function, `Backlog.Due`.
Whether a returner skips the parent for a homecoming's candidate is a choice of epoch, and is still `Replica.lingers`.

## The check

The hashes of histories 1 to 200 are the same before and after. One difference is deliberate: the hand-in is no longer ticked while spent claims are sifted, when it could read nothing anyway.
