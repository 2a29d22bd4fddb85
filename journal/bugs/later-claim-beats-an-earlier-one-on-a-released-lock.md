# A cut-off depot's claim on a free lock ousts an earlier claim by the connected majority, if that depot had once held and released the lock

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. A cut-off depot that once held and released a lock (both now in an epoch) claims it 5 s after the majority did, and wins by its old claim's time; the majority's claim and bookings are quarantined.

**Found by:** a model testing claims, counters and deadlines on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: C5, "A claim that is already in an epoch beats any that is not. Otherwise the earlier stands" [docs/promises.md#claims]. C12 lets a node's
run of conditional edits count as one claim only "until they are in an epoch" [docs/formats/rules-merge.md#claims], and here an epoch holds the old claim and its release.

What a user does: a depot claims a crane and releases it, and all depots see that. It loses its link. The others commit an epoch. One of them claims
the free crane, and books under it. Five seconds later the cut-off depot claims it too. The link heals.

Expected: the earlier claim stands, and the later is quarantined.
Got: the later stands. The earlier claim and its booking are quarantined as `lost-claim`. It is the same with no epoch.

With --control the old claim and release are another depot's. Shown in 3 runs of 3.

## The cause

internal/crdt/write_change.go, Change.Revise, extends the old transaction past its release, and keeps its time (`c.rec.time = earlier.time`).
The replay gives the part beyond the cut its turn by that old time.

## The fix

From format 10 on, a claim on an absent key, or on a field that has no value or has `null`, starts a transaction of its own (`draft.startsAfresh`). So it has its own time and its own conditions. A release that writes a value, such as `"free"`, cannot be told from a renewal, and still does not end the chain.

## What it cost

A depot that claims and releases one key sends a transaction for each turn, where it sent one in all. A bundle of 20,000 bookings went from 15,073 to 15,016 bytes for one depot.

## The test

`TestAClaimAfterAReleaseHasItsOwnTime`, in `internal/crdt`. `TestALockThatChangesHandsStaysSmallInACache` replaces the case of `TestLongChainsOfEditsStaySmall` that required one transaction. `lab/bugs/testdata/later-claim-beats-an-earlier-one-on-a-released-lock` stages it on real nodes.
