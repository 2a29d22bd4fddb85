# A partial leaf with urgent prefixes never serves those keys again, once its certificate's prefixes have changed under them

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use. A partial leaf with --urgent that is enrolled again by the runbook with any other read or write prefix under an urgent one answers 503 joining for its urgent keys for good, even after a restart with no --urgent.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

It follows the runbook, with no fault.

Promises: L12 and PL1 (docs/runbooks/new-ship.md#change-its-prefixes: "the new ones answer joining, and the rest are served";
#change-its-urgent-prefixes: they answer joining "until all its writes have left and come back").

What a user does: a ship has --read ship/ --read order/ --write ship/ --write order/cora/, and runs with --urgent order/. By the
runbook, the operator waits for status --wait, enrolls it again with one more prefix, --write order/spot/, and restarts it.
A second ship loses the prefix port/, which was urgent, from both its certificate and its settings.

Expected: each is current again within seconds.
Got: each is rejoining for good. Every read and write of an urgent key gets 503 joining, and so does any scan that spans one. The
alarm says "Restart it", which does not help. Nor does a start with no --urgent. Only the old prefixes in a certificate do.

## The cause

internal/daemon/urgent/urgent.go, openLane, starts the old lane with the share that it has saved, and retireLane (handOver)
needs that lane to link before it may be deleted. internal/replica/lane.go, upstream.narrow, refuses any lane whose share is not
exactly the certificate's part of it, even if the certificate allows more. So the hand-over is tried for ever.

Seen in 3 runs of 3, at both ships. With --control the certificates change only outside the urgent prefixes.

## The fix

The lane keeps its store, and always starts with a share that the present certificate allows. [Journal 392](../392-a-lane-keeps-its-store.md) has the options and the cost.

## The test

`TestUrgentKeysAreServedUnderANewCertificate` in `e2e`.
`lab/bugs/testdata/urgent-keys-are-shut-for-good-after-a-change-of-prefixes` stages it on real nodes.
