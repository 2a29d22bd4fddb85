# An expired counter is listed as lapsed, but cannot be retried until an epoch has taken it

**Status:** open

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** the reproduction of another bug, on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: K9. At f4a07a2b only a counter that was never set had to wait until it was final.

A balance is set to 500.0, gets 5 more, and expires. The operator retries the lapsed values before the next epoch.
Expected: it comes back as 505. Got: the entry is refused with `conflict`, and stays listed.

## The cause

new with 97a9db79, the fix of early-retry-of-a-lapsed-counter-counts-increments-twice. keptOf (internal/daemon/lists/restore.go)
refuses any entry with increments until it is final, since a retry does not record which increments its value has in it.

## What was tried

`314cf400` let the retry reset the increments that its total had in it, in the hidden incarnation. That held in 64 variants of renewals, twins and folds. But the Reset outlived its set once the retried document expired or was deleted. The counter was then [quarantined without its increments](retried-lapsed-counter-is-quarantined-without-its-increments.md), or [counted them twice](lapsed-counter-that-is-retried-twice-counts-increments-twice.md). Those are worse than the refusal, so it was undone.
The next try would copy the base and the increments apart, as the retry of a quarantine entry does.

Seven other ways were worked through, and none was built:

- The retry's note could have the sighting, in place of a Reset. But a later set of the retried counter would not inherit that, and would get the old increments.
- The retry could take the hidden document over, as a claim does. A late renewal then lists that document's increments, and a retry of those counts them twice.
- The retry could remove the set and take the increments for good. That counts rightly, but changes the lapsed entry, so the rest of it would be listed again.
- The retry could take the increments for its own set alone, as `editor.takeForGood` does. The quarantine counts every Taken (`State.accountedFor`), so it would again list the counter without them.
- The retry could ask for an epoch, and wait. Any client that may retry could then make the whole swarm fold.
- The retry could renew the hidden document itself, and copy nothing. That counts exactly, but brings back every writer's values for one entry. And an epoch that lacks the renewal undoes it, and lists all later writes as `expired`.
- The retry could fall if the hidden document comes back, as that of a lost claim does. The replay would have to follow plain renewals for that, and the writes that were made on the retried document would be listed.

A new format would have to read the retry's note as part of every later set of that document, and pass it on to the retry of a second lapse.

## The test

`lab/bugs/testdata/lapsed-counter-cannot-be-retried-until-an-epoch` stages it on real nodes.
