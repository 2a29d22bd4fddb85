# An entry that is listed as `lost-claim` turns into `expired` when somebody uses its key again, and an epoch makes that final

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. An entry listed as lost-claim turns into expired, finally, if its document expires and the key is put again before an epoch, so a filter for lost claims misses it.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: C3, a claim that loses to a rival is quarantined as `lost-claim`; Q2, a reason is given only for its cause [docs/promises.md#the-quarantine];
T3, a write whose depot knew the deadline is not quarantined as `expired`.

What a user does: two depots that are out of touch claim the `owner` of a job that has a ttl. They meet in good time, and the later is listed as `lost-claim`.
The job expires, and its key is put again, all within one epoch.

Expected: the entry stays `lost-claim`, as it does if an epoch comes first.
Got: it is `expired`. So `?reason=lost-claim` misses it.

With --control an epoch comes before the key is used again. Shown in 3 runs of 3.

## The cause

internal/crdt/quarantine_gather.go, quarantine.explain, gives Expired to every fallen transaction in an incarnation that ranOut, whatever felled it.

## The fix

From format 10 on, a lost transaction is `expired` only if a takeover may have felled it. A plain write fells none, and a takeover names those that it saw lose (`State.hadLostAlready`).

## What it cost

A takeover has one dot for each writer that had lost there.

## The test

`TestALostClaimKeepsItsReasonWhenItsKeyIsUsedAgain`, in `internal/crdt`. `TestAWriteThatRacedADeadlineIsListedThoughALoserHadSeenIt` had expected the wrong reason. `lab/bugs/testdata/lost-claim-turns-into-expired-when-its-key-is-used-again` stages it on real nodes.
