# Carrying a fork's writes over

**Status:** in use.

**Summary:** [a fork](bugs/sole-voter-on-an-old-copy-still-forks.md) cannot always be prevented. `tideline carry-over` now makes each write of the forked side at the kept one, or lists it. It tells whose work a value is by the two sides' clocks, so it needs no copy from before the fork, except for a counter that both have summed.

## The problem

The runbook compared three exports with `awk`. It needed the old copy, and ran that as a node, which dialled the addresses on its roster. It set aside every document that both sides had touched, and so every busy counter, and left conflicts, the quarantine and superseded values behind.

## The options

| Option | Verdict |
|---|---|
| Feed the forked side's changes to the kept one | Its folds have dropped its deletes and summed its increments, so the changes no longer exist |
| Merge the two snapshots in the node, and list the difference as `recovered` | The neatest to use, but it makes a second way for data to enter an epoch, for an event that most swarms never see. And which side is to be kept is the operator's choice |
| Compare three exports, in Go | Needs the old copy, and cannot tell equal increments on both sides from none |
| **Compare two backups, by the names of their values** | Chosen. It only reads files and makes ordinary writes |

Every value names its change. One that the kept side's clock lacks is the forked side's. One that the forked side's clock has, and that it no longer shows, was removed there.

A counter is the exception, since a fold sums totals and keeps only each writer's last change. The forked side's share is exact if either side's new increments are still apart from the shared ones. Otherwise 5 + 3 beside 5 + 2 looks just like 6 + 2 beside 6 + 1, and only a copy from the time of the fork can tell. Without one the value is listed, and never guessed.

If any field of a document is disputed, none is set, since half of a claim is a document that nobody wrote. Its increments are added all the same.

A key's edits and a mark for that key go in one conditional batch, so a second run, or a run that was cut short, repeats nothing. Idempotency keys would not do, as they last ten minutes at one depot.
The command refuses two sides of which one's epoch leads to the other's. Those trade their writes by themselves, and would count the increments twice.

## What random tests found

`TestRandomWritesAreCarriedOverAFork` has each side edit its own keys and both add to the same counters, so nothing may be listed. It caught three wrong guesses, all about removals, which a fold forgets:

- A counter in place of a removed object was taken for an increment of that object. By the same fault, one in place of a removed number would have been added to it.
- A counter that the kept side had started again was taken for one that the forked side had removed.
- One that the forked side had started again was listed, though the kept side showed that it had been removed before they parted.

## Cost

With 300,000 documents of 22 fields, of which the forked side had changed 30,000, a run took 19 s and a second run 17 s, in under 400 MB, on four busy cores. Most of that is copying and reading both sides.
Each key that is carried leaves a mark of about 150 bytes, until the operator deletes them.

## What is left

- What is listed is ordinary documents under `fork/listed/`, which cannot be retried as quarantine entries can.
- The superseded values of a side that runs the release before come only from a running node, and not from a backup.
- A depot that had some of the forked side's increments before the fork's epoch, and joins the kept side after the run, brings them a second time. The runbook says to gather such depots first.
