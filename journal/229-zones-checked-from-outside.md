# Zones are checked from outside, with a lost disk as two steps of the history

**Status:** in use.

**Summary:** `lab/promises` gives Porcupine each zone's whole history, batches included. A lost disk or a take-over is modelled, and not excused. The check catches a planted double grant, and has found none in the product.

## The problem

A zone is linearizable, except that the loss of its home undoes the grants that no other disk had, and forgets `Idempotency-Key`s. Those faults are where a double grant is likeliest.

| Option | Why not |
|---|---|
| Check each term alone | It says nothing of what the next term starts from |
| Check each key alone | A refused batch does not say which condition failed, so any 412 for one would pass |
| **Two more steps: the last moment that outlives the home, and the new term, which starts from it** | The checker places the first. No grant that another disk had may lie between them. A deposed home goes on with a copy of its own |

## What failed

- **A write in doubt as a step that may or may not happen.** With four lost disks, the search did not end in a minute. Now a doubt takes effect only when a request needs it, and the changes' numbers narrow the times. That whole record was then judged in about 10 s.
- **That was still too free.** Another search did not end: a repeat after a lost disk had been granted afresh, as `docs/homes.md` allows. Stricter histories are now searched first, which settles that record within 2 s. The full search remains for any that fail them.
- **Every answer from a deposed home was taken for a late grant.** One was a repeat of a grant made before the cut. The model now goes by where the step is placed.
- **`homeback` demanded that a disk which was put back close its zones.** In seed 2080718 two stayed open. Those nodes seem to have shared nothing since their snapshots, and the record is linearizable with neither loss allowed for.
  The drill now has a neighbour see a write after the snapshot.

## That it can fail

A build in which a replaced disk keeps its zones open was reported as not linearizable in both zones that lost a disk, in 25 s of load (seed 2080422).
`TestTheJudgeCatchesEachFlawInAZone` plants ten flaws in a kept record, among them a second grant of one version.

## Not checked

A copy and its original that both run, two take-overs at once, damaged files at a home, wrong clocks at a home, and Redis. `lab/zonesim` has some of those.
